package dev.packtable.store.ingest;

import dev.packtable.store.ProgressListener;
import dev.packtable.store.PushRequest;
import dev.packtable.store.RequestCpu;
import dev.packtable.store.format.PackHeader;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.pool.NumberAllocator;
import dev.packtable.store.pool.PoolTransaction;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.MemoryBudget;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Runs pushes: {@link PackIngester} once, and then one {@link PushAttempt} per snapshot of the pool, until one meets no
 * conflict. An attempt runs {@link PushValidator}, {@link SegmentStager} and {@link PushCommitter}. In a busy pool,
 * {@link PushBatcher} replaces the writes of the last two. Thread-safe.
 */
public final class PushProcessor {

    private final StoreServices services;

    private final StoreRuntime runtime;
    private final MemoryBudget memory;
    private final long maxPackBytes;
    private final SegmentStager stager;
    private final PushBatcher batcher;
    private final UnaryOperator<RepositoryState> refresher;

    /** {@code refresher} reads the current state of a repository, which a detach may have moved to another pool. */
    public PushProcessor(
            StoreServices services,
            StoreRuntime runtime,
            MemoryBudget memory,
            long maxPackBytes,
            UnaryOperator<RepositoryState> refresher) {
        this(
                services,
                runtime,
                memory,
                maxPackBytes,
                refresher,
                new SegmentStager(
                        services, new NumberAllocator(services), new CommitPacer(services), /* isStoredPack= */ false));
    }

    private PushProcessor(
            StoreServices services,
            StoreRuntime runtime,
            MemoryBudget memory,
            long maxPackBytes,
            UnaryOperator<RepositoryState> refresher,
            SegmentStager stager) {
        this.services = services;
        this.refresher = refresher;
        this.runtime = runtime;
        this.memory = memory;
        this.maxPackBytes = maxPackBytes;
        this.stager = stager;
        batcher = new PushBatcher(services, stager.pacer());
    }

    /** Returns a processor of packs that were read from another pool, and so need no collision detection and may have any size or defect. */
    public PushProcessor forStoredPacks() {
        return new PushProcessor(
                services,
                runtime,
                memory,
                Long.MAX_VALUE,
                RepositoryState::refresh,
                new SegmentStager(services, stager.numbers(), stager.pacer(), /* isStoredPack= */ true));
    }

    /**
     * Stores {@code input}, a pack, if there is one, and updates the refs of {@code state}.
     *
     * @param source a member of the same pool whose objects the push may rely on too, or {@code state} itself
     */
    public PushOutcome push(
            RepositoryState state,
            RepositoryState source,
            PushRequest request,
            @Nullable InputStream input,
            ProgressListener progress)
            throws IOException {
        return push(state, source, request, input, progress, _ -> Optional.of(new RoaringBitmap()));
    }

    /** Like the other overload. For the state of each attempt, {@code restoredFinder} returns the retained objects that it may rely on, or empty if that state is stale. */
    public PushOutcome push(
            RepositoryState state,
            RepositoryState source,
            PushRequest request,
            @Nullable InputStream input,
            ProgressListener progress,
            Function<RepositoryState, Optional<RoaringBitmap>> restoredFinder)
            throws IOException {
        PackHeader header = input == null ? PackHeader.of(0) : PackHeader.read(input);
        PushDefects defects = new PushDefects(selectTolerance(request), state);
        ScopedValue.CallableOp<PushOutcome, IOException> task = () -> {
            try (var _ = batcher.admitPush(state.getId().pool(), header.objectCount());
                    SpooledPack pack = new SpooledPack(services, state.getLoader(), memory, header.objectCount())) {
                ThinBases bases = new ThinBases(pack);
                RepositoryState current = input == null
                        ? state
                        : new PackIngester(
                                        services,
                                        stager.numbers(),
                                        pack,
                                        bases,
                                        maxPackBytes,
                                        defects,
                                        refresher,
                                        progress)
                                .ingest(state, header, input);
                PackIndex packIndex = PackIndex.build(pack);
                bases.preferPackEntries(packIndex);
                PushSnapshot snapshot = source.getId().equals(state.getId())
                        ? new PushSnapshot(current, null)
                        : new PushSnapshot(current, source).refresh(refresher, request.policy());
                return runAttempts(snapshot, request, packIndex, bases, defects, progress, restoredFinder);
            }
        };
        return runtime.exceeds(Threshold.INLINE_PUSH_OBJECT_COUNT, header.objectCount())
                ? RequestCpu.callOnPlatformThread(task)
                : task.call();
    }

    private PushDefects.Tolerance selectTolerance(PushRequest request) {
        if (stager.isStoredPack()) {
            return PushDefects.Tolerance.ALL;
        }
        return request.isImport() ? PushDefects.Tolerance.IMPORTABLE : PushDefects.Tolerance.NONE;
    }

    private PushOutcome runAttempts(
            PushSnapshot firstSnapshot,
            PushRequest request,
            PackIndex packIndex,
            ThinBases bases,
            PushDefects defects,
            ProgressListener progress,
            Function<RepositoryState, Optional<RoaringBitmap>> restoredFinder) {
        var lastSnapshot = new AtomicReference<>(firstSnapshot);
        var retry = new AtomicReference<>(PushAttempt.Retry.createFirst(new CommandSet(request)));
        return PoolTransaction.call(runtime, "the push", transaction -> {
            PushSnapshot previous = lastSnapshot.get();
            PushSnapshot snapshot = transaction.isRetry() ? previous.refresh(refresher, request.policy()) : previous;
            lastSnapshot.set(snapshot);
            if (!snapshot.getLoader().getPoolId().equals(previous.getLoader().getPoolId())) {
                // The staged chunks and numbers belong to the pool that the repository has left.
                runtime.recordPath(RarePath.PUSH_FOLLOWS_DETACH);
                retry.set(PushAttempt.Retry.fromStart(retry.get().commands()));
            }
            packIndex.getPack().setPool(snapshot.getLoader());
            defects.setState(snapshot.state());
            Optional<RoaringBitmap> restored = restoredFinder.apply(snapshot.state());
            if (restored.isEmpty()) {
                return Optional.empty();
            }
            switch (new PushAttempt(
                            services,
                            snapshot.withRestored(restored.get()),
                            packIndex,
                            bases,
                            defects,
                            request,
                            stager,
                            batcher,
                            transaction,
                            progress)
                    .run(retry.get())) {
                case PushAttempt.Finished finished -> {
                    defects.listWarnings().forEach(progress::onWarning);
                    return Optional.of(finished.outcome());
                }
                case PushAttempt.Retry next -> retry.set(next);
            }
            return Optional.empty();
        });
    }
}
