package dev.packtable.store.ingest;

import dev.packtable.store.ProgressListener;
import dev.packtable.store.PushRequest;
import dev.packtable.store.RequestContext;
import dev.packtable.store.format.PackHeader;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.pool.NumberAllocator;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Backoff;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.MemoryBudget;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs pushes: {@link PackIngester} once, and then one {@link PushAttempt} per snapshot of the pool, until one meets no
 * conflict. An attempt runs {@link PushValidator}, {@link SegmentStager} and {@link PushCommitter}. Thread-safe.
 */
public final class PushProcessor {
    private static final int MAX_CACHED_TIP_COUNT = 32;

    private final StoreRuntime runtime;
    private final MemoryBudget memory;
    private final long maxPackBytes;
    private final SegmentStager stager;

    public PushProcessor(StoreRuntime runtime, MemoryBudget memory, long maxPackBytes) {
        this(runtime, memory, maxPackBytes, new SegmentStager(new NumberAllocator(), /* needsCollisionCheck= */ true));
    }

    private PushProcessor(StoreRuntime runtime, MemoryBudget memory, long maxPackBytes, SegmentStager stager) {
        this.runtime = runtime;
        this.memory = memory;
        this.maxPackBytes = maxPackBytes;
        this.stager = stager;
    }

    /** Returns a processor of packs that were read from another pool, and so need no collision detection and may have any size or defect. */
    public PushProcessor forStoredPacks() {
        return new PushProcessor(
                runtime, memory, Long.MAX_VALUE, new SegmentStager(stager.numbers(), /* needsCollisionCheck= */ false));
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
        PackHeader header = input == null ? PackHeader.of(0) : PackHeader.read(input);
        PushDefects defects = new PushDefects(selectTolerance(request), state);
        ScopedValue.CallableOp<PushOutcome, IOException> task = () -> {
            try (SpooledPack pack = new SpooledPack(state.getPool(), memory, header.objectCount())) {
                RepositoryState current = input == null
                        ? state
                        : new PackIngester(pack, maxPackBytes, defects, progress).ingest(state, header, input);
                PushSnapshot snapshot = source.getId().equals(state.getId())
                        ? new PushSnapshot(current, null)
                        : new PushSnapshot(current, source).refresh();
                return runAttempts(snapshot, request, PackIndex.build(pack), defects, progress);
            }
        };
        return runtime.exceeds(Threshold.INLINE_PUSH_OBJECT_COUNT, header.objectCount())
                ? RequestContext.callOnPlatformThread(task)
                : task.call();
    }

    private PushDefects.Tolerance selectTolerance(PushRequest request) {
        boolean isStoredPack = !stager.needsCollisionCheck();
        if (isStoredPack) {
            return PushDefects.Tolerance.ALL;
        }
        return request.isImport() ? PushDefects.Tolerance.IMPORTABLE : PushDefects.Tolerance.NONE;
    }

    private PushOutcome runAttempts(
            PushSnapshot firstSnapshot,
            PushRequest request,
            PackIndex packIndex,
            PushDefects defects,
            ProgressListener progress) {
        cacheOldTips(firstSnapshot.state(), request);
        PushSnapshot snapshot = firstSnapshot;
        var retry = PushAttempt.Retry.fromStart(new CommandSet(request), /* isFirst= */ true);
        for (Backoff backoff = new Backoff(runtime, "the push");
                ;
                backoff.awaitRetry(), snapshot = snapshot.refresh()) {
            packIndex.getPack().setPool(snapshot.getPool());
            switch (new PushAttempt(snapshot, packIndex, defects, request.subject(), stager, progress).run(retry)) {
                case PushAttempt.Finished finished -> {
                    defects.listWarnings().forEach(progress::onWarning);
                    return finished.outcome();
                }
                case PushAttempt.Retry next -> retry = next;
            }
        }
    }

    /** An old tip is usually a parent of the pushed commits, and its ref has its number. */
    private static void cacheOldTips(RepositoryState state, PushRequest request) {
        Pool pool = state.getPool();
        request.commands().stream()
                .limit(MAX_CACHED_TIP_COUNT)
                .flatMap(command -> state.getRefs().find(command.name()).stream())
                .forEach(ref -> pool.getIndex().addToCache(pool.getId(), ref.getId(), ref.getTarget()));
    }
}
