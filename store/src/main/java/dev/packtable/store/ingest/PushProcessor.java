package dev.packtable.store.ingest;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.R_HEADS;

import com.google.protobuf.ByteString;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.PushRequest;
import dev.packtable.store.RefCommand;
import dev.packtable.store.format.PackHeader;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.maintenance.IndexRebuild;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RefTransaction;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.support.Backoff;
import dev.packtable.store.support.Tasks;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Runs one push. Not thread-safe.
 *
 * <p>One conditional write publishes the new segment, updates the refs and appends to the ref log. After a conflict it
 * repeats only what the conflicting write invalidated, which is usually nothing but that write.
 */
public final class PushProcessor {
    private static final Duration MAX_STATE_AGE = Duration.ofSeconds(1);

    /** A larger push computes for too long to run on the caller's virtual thread. */
    private static final int MAX_INLINE_OBJECT_COUNT = 500;

    private static final int MAX_CACHED_TIP_COUNT = 32;

    private final PushRequest request;
    private final ProgressListener progress;
    private final CommandSet commands;
    private final RefTransaction refTransaction = new RefTransaction();
    private final Set<String> nonFastForwardRefs = new HashSet<>();
    private RepositoryState state;
    private boolean needsCollisionCheck = true;

    /** The repository whose objects the push may rely on, if not the one that it updates. */
    private @Nullable RepositoryState source;

    public PushProcessor(RepositoryState state, PushRequest request, ProgressListener progress) {
        this.state = state;
        this.request = request;
        this.progress = progress;
        commands = new CommandSet(request);
    }

    public PushOutcome pushPack(InputStream input) throws IOException {
        PackHeader header = PackHeader.read(input);
        return header.objectCount() <= MAX_INLINE_OBJECT_COUNT
                ? ingestPack(header, input)
                : Tasks.callOnPlatformThread(() -> ingestPack(header, input));
    }

    /** Pushes a pack that was read from another pool, so its objects have already passed collision detection. */
    public PushOutcome pushStoredPack(InputStream input) throws IOException {
        needsCollisionCheck = false;
        return pushPack(input);
    }

    private PushOutcome ingestPack(PackHeader header, InputStream input) throws IOException {
        long startNanos = System.nanoTime();
        try (SpooledPack pack = new SpooledPack(state.getPool(), header.objectCount())) {
            long maxPackBytes = state.getPool().getContext().options().maxPackBytes();
            DeltaChildren deltas = PackScanner.scanEntries(header, input, pack, maxPackBytes);
            if (System.nanoTime() - startNanos > MAX_STATE_AGE.toNanos()) {
                // A slow upload can outlast the segments that the state names.
                refreshState(pack);
            }
            rebuildIndexIfDue(pack);
            new DeltaResolver(state, pack, deltas, progress).resolveAll();
            return applyCommands(new PackIndex(pack));
        }
    }

    /** Updates refs to objects that {@code objectSource}, a member of the same pool, reaches. */
    public PushOutcome pushRefs(RepositoryState objectSource) {
        try (SpooledPack emptyPack = new SpooledPack(state.getPool(), 0)) {
            if (!objectSource.getId().equals(state.getId())) {
                source = objectSource;
                refreshState(emptyPack);
            }
            return applyCommands(new PackIndex(emptyPack));
        }
    }

    private PushOutcome applyCommands(PackIndex packIndex) {
        cacheOldTips();
        PreparedObjects prepared = null;
        for (Backoff backoff = new Backoff("the push"); ; backoff.awaitRetry(), refreshState(packIndex.getPack())) {
            commands.checkAgainst(state);
            rejectNonFastForwards();
            if (!commands.getPending().isEmpty() && (prepared == null || !prepared.isPublishable(state.getPool()))) {
                prepared = prepareObjects(packIndex, prepared == null);
            }
            if (prepared == null || commands.getPending().isEmpty()) {
                return new PushOutcome(commands.getResults(), null, false);
            }
            // The push's own index write may be how this front end learns of a recovery.
            if (rebuildIndexIfDue(packIndex.getPack())) {
                prepared = null;
            } else if (tryPublish(prepared)) {
                return new PushOutcome(commands.getResults(), state, hasDroppedHistory());
            }
        }
    }

    /** An old tip is usually a parent of the pushed commits, and its ref has its number. */
    private void cacheOldTips() {
        Pool pool = state.getPool();
        commands.getPending().stream()
                .limit(MAX_CACHED_TIP_COUNT)
                .flatMap(command -> state.getRefs().find(command.name()).stream())
                .forEach(ref -> pool.getContext().index().addToCache(pool.getId(), ref.getId(), ref.getTarget()));
    }

    /** Returns whether the index needed a rebuild, in which case earlier lookups may have missed objects. */
    private boolean rebuildIndexIfDue(SpooledPack pack) {
        boolean isDue = IndexRebuild.isDue(state.getPool());
        if (isDue) {
            IndexRebuild.rebuildIndex(state.getPool());
            refreshState(pack);
        }
        return isDue;
    }

    private void refreshState(SpooledPack pack) {
        state = state.refresh();
        // The source is read second, so the write's condition on the epoch covers it too.
        source = source == null ? null : refreshSource(source);
        pack.setPool(state.getPool());
    }

    /** The client may have been allowed to read the source only because it was public. */
    private static RepositoryState refreshSource(RepositoryState staleSource) {
        RepositoryState current = staleSource.refresh();
        if (staleSource.getRecord().getIsPublic() && !current.getRecord().getIsPublic()) {
            throw new UnavailableException(
                    "repository " + current.getRecord().getName() + " became private during the request");
        }
        return current;
    }

    /**
     * Checks and stores the objects that the acceptable commands need. Returns null if there are no such commands.
     *
     * <p>Most small pushes have no duplicate, and storing a segment reads its index rows anyway, so they try without a lookup first.
     */
    private @Nullable PreparedObjects prepareObjects(PackIndex packIndex, boolean isFirstAttempt) {
        // A resent tip is a duplicate, and under a new number it would fail the fast-forward check.
        boolean hasOldTip = commands.getPending().stream()
                .anyMatch(command -> packIndex.findEntry(command.oldId()) != PackIndex.NOT_FOUND);
        if (isFirstAttempt && !hasOldTip && PoolMatch.isLikelyAllNew(state.getPool(), packIndex.getPack())) {
            PreparedObjects prepared = storeObjects(packIndex, PoolMatch.assumeAllNew(packIndex));
            if (prepared == null
                    || prepared.segment().stream().noneMatch(segment -> segment.hasDuplicates(state.getPool()))) {
                return prepared;
            }
        }
        return storeObjects(packIndex, PoolMatch.compute(state.getPool(), packIndex));
    }

    private @Nullable PreparedObjects storeObjects(PackIndex packIndex, PoolMatch match) {
        RepositoryState visible = Objects.requireNonNullElse(source, state);
        // Counts of new objects would tell the client which of its objects a sibling fork has.
        ProgressListener progress =
                state.getPool().getManifest().getSegments().isEmpty() ? this.progress : ProgressListener.NONE;

        PushedHistory history = new PushedHistory(visible, packIndex, match, listTipIds(), progress);
        commands.rejectIf(
                command -> !command.isDelete() && !history.isConnected(history.getTipHandle(command.newId())),
                "missing necessary objects");
        commands.rejectIf(
                command -> !command.isDelete()
                        && command.name().startsWith(R_HEADS)
                        && history.getReferences().getType(history.getTipHandle(command.newId())) != OBJ_COMMIT,
                "a branch must point to a commit");
        while (!commands.getPending().isEmpty()) {
            int pendingCount = commands.getPending().size();
            NumberedHistory numbered = new NumberedHistory(visible, packIndex.getPack(), match, history, listTipIds());
            recordNonFastForwards(numbered);
            rejectNonFastForwards();
            commands.applyPolicy();
            if (commands.getPending().size() < request.commands().size()) {
                // A creation can depend on a rejected deletion.
                commands.checkAgainst(state);
            }
            // Otherwise number again, so that nothing is stored that only a rejected command needs.
            if (commands.getPending().size() == pendingCount) {
                return new PreparedObjects(
                        numbered,
                        numbered.createSegmentContent()
                                .map(content -> new PendingSegment(
                                        state.getPool(), packIndex, numbered, content, needsCollisionCheck, progress)));
            }
        }
        return null;
    }

    /** Returns the new IDs, that of the default branch first. Without it, {@code master} is the likely default. */
    private List<ObjectId> listTipIds() {
        List<String> preferredNames =
                List.of(R_HEADS + Constants.MASTER, state.getSettings().getHeadTarget());
        return commands.getPending().stream()
                .filter(command -> !command.isDelete())
                .sorted(Comparator.comparingInt(command -> -preferredNames.indexOf(command.name())))
                .map(RefCommand::newId)
                .toList();
    }

    private void recordNonFastForwards(NumberedHistory numbered) {
        for (RefCommand command : commands.getPending()) {
            state.getRefs()
                    .find(command.name())
                    .filter(old -> !command.isDelete()
                            && !numbered.isReachableFrom(
                                    command.newId(), old.record().getNumber()))
                    .ifPresent(old -> nonFastForwardRefs.add(old.name()));
        }
    }

    private void rejectNonFastForwards() {
        if (!state.getRecord().getAllowForcePush()) {
            commands.rejectIf(command -> nonFastForwardRefs.contains(command.name()), "non-fast-forward");
        }
    }

    private boolean hasDroppedHistory() {
        return commands.getPending().stream()
                .anyMatch(command -> command.isDelete() || nonFastForwardRefs.contains(command.name()));
    }

    private boolean tryPublish(PreparedObjects prepared) {
        List<RefEntry> updates = commands.getPending().stream()
                .map(command -> command.isDelete()
                        ? RefEntry.ofDeletion(command.name())
                        : new RefEntry(command.name(), prepared.history().createRefRecord(command.newId())))
                .toList();
        PoolWrite write = state.startWrite().rescue(prepared.history()::computeReachable);
        refTransaction.addTo(write, state, updates, prepared.history().getGraph());
        RefLog.append(write, state, commands.getPending(), request.subject());
        prepared.segment().ifPresent(segment -> segment.addTo(write, state.getPool()));
        if (hasDroppedHistory()) {
            write.put(PoolCell.GARBAGE.getKey(), ByteString.EMPTY);
        }
        if (!write.tryCommit()) {
            return false;
        }
        prepared.segment().ifPresent(segment -> segment.onPublished(state.getPool()));
        return true;
    }

    private record PreparedObjects(NumberedHistory history, Optional<PendingSegment> segment) {
        boolean isPublishable(Pool pool) {
            RoaringBitmap dead = pool.getDead();
            return (dead.isEmpty() || !RoaringBitmap.intersects(dead, history.computeReachable()))
                    && segment.stream()
                            .allMatch(pending -> !RoaringBitmap.intersects(dead, pending.getExternalBases())
                                    && pending.isPublishable(pool));
        }
    }
}
