package dev.packtable.store.maintenance;

import static dev.packtable.store.maintenance.LostData.tryRead;

import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolTransaction;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.refs.SettingsChanges;
import dev.packtable.table.RepairReport;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Decides what becomes of the source of a detach, whose pointer retains its settings, refs, ref log and objects. A copy that
 * is only on a quorum can be lost in a tablet recovery, which would lose all history from before the detach. Thread-safe.
 */
public record RetainedSources(StoreServices services) {
    private static final int CHUNK_BATCH_SIZE = 16;
    private static final int REF_BATCH_SIZE = 1000;

    /** Discards what {@code pointer} retains if no recovery can lose the copy. Returns whether it now retains nothing. */
    public boolean tryRelease(RepositoryState pointer) {
        if (!pointer.getRecord().hasRetainedSource()) {
            return true;
        }
        long copyVersion = pointer.getRecord().getRetainedSource().getCopyVersion();
        // A recovery invalidates the other results, so it is checked last.
        return RepositoryState.read(services, getCopyId(pointer)).stream()
                        .allMatch(copy -> areChunksOnAllReplicas(copy)
                                && services.metadata()
                                        .isOnAllReplicas(copy.getId().pool(), copyVersion))
                && tryDiscard(pointer);
    }

    /** Like {@link #tryRelease} for all pointers of {@code pool}, whichever replicas have their copies. */
    void discardAll(PoolId pool) {
        new PoolMembers(services, pool)
                .readAllWithRetainedSources()
                .filter(RepositoryState::hasMoved)
                .forEach(this::discardSource);
    }

    /** The sweep rewrites the record of {@code pointer} when it cancels another detach of that member. */
    private void discardSource(RepositoryState pointer) {
        PoolTransaction.run(
                services.runtime(),
                "discarding the source of a detach",
                transaction -> (transaction.isRetry()
                                ? RepositoryState.read(services, pointer.getId())
                                : Optional.of(pointer))
                        .filter(current -> current.getRecord().hasRetainedSource() && !wasRecovered(current)).stream()
                                .allMatch(RepositoryState::tryDiscardRetainedSource));
    }

    /** After a recovery, only salvage can tell whether the source is needed. */
    private boolean tryDiscard(RepositoryState pointer) {
        return !wasRecovered(pointer) && pointer.tryDiscardRetainedSource();
    }

    /** If a recovery has damaged the copy, makes the source {@code id} a repository again. Returns whether it did. */
    public boolean restoreIfCopyIsLost(MemberId id) {
        return PoolTransaction.call(services.runtime(), "undoing a detach", _ -> {
            RepositoryState pointer = RepositoryState.read(services, id)
                    .filter(state -> state.getRecord().hasRetainedSource())
                    .filter(this::wasRecovered)
                    .orElse(null);
            if (pointer == null) {
                return Optional.of(false);
            }
            if (!isCopyLost(pointer)) {
                pointer.tryDiscardRetainedSource();
                return Optional.of(false);
            }
            // The copy may have had stricter settings, or have been deleted.
            RepositoryRecord record = RepositoryState.restrictSettings(pointer.getRecord().toBuilder()
                    .clearMovedTo()
                    .clearRetainedSource()
                    .build());
            return SettingsChanges.addChange(pointer.startWrite(), pointer, record)
                            .tryCommit()
                    ? Optional.of(true)
                    : Optional.empty();
        });
    }

    /** Without a recovery of its metadata, an absent copy was deleted or detached again. */
    private boolean isCopyLost(RepositoryState pointer) {
        return findCopy(pointer)
                .map(copy -> !tryRead(() -> isComplete(copy, pointer)).orElse(false))
                .orElseGet(() -> wasMetadataRecovered(pointer));
    }

    private Optional<RepositoryState> findCopy(RepositoryState pointer) {
        return RepositoryState.read(services, getCopyId(pointer))
                .flatMap(copy -> copy.hasMoved() ? findCopy(copy) : Optional.of(copy));
    }

    /** Compares the refs too, since salvage may already have removed the lost history from {@code copy}. */
    private boolean isComplete(RepositoryState copy, RepositoryState pointer) {
        return copy.getCreatedAs().equals(pointer.getCreatedAs())
                && repairChunks(copy).allMatch(report -> report.lostKeys().isEmpty())
                && pointer.getRefs()
                        .listAll()
                        .gather(Gatherers.windowFixed(REF_BATCH_SIZE))
                        .allMatch(refs -> containsRefs(copy, refs));
    }

    private static boolean containsRefs(RepositoryState copy, List<RefEntry> refs) {
        var ids = refs.stream().map(RefEntry::getId).distinct().toList();
        return refs.stream().allMatch(ref -> copy.getRefs().find(ref.name()).isPresent())
                && copy.findReachable(ids).size() == ids.size();
    }

    private boolean areChunksOnAllReplicas(RepositoryState copy) {
        return tryRead(() -> repairChunks(copy)
                        .allMatch(report -> report.lostKeys().isEmpty()
                                && report.unverifiedNodeIds().isEmpty()))
                .orElse(false);
    }

    /** Repairs each batch only when the stream reaches it. */
    private Stream<RepairReport> repairChunks(RepositoryState copy) {
        ObjectLoader loader = copy.getLoader();
        return Stream.concat(
                        loader.getManifest().getSegments().stream()
                                .flatMap(entry -> loader.getSegment(entry).listAllKeys().stream()),
                        Stream.concat(
                                        PoolCell.REPOSITORY.listReferences(copy.getRecord()),
                                        RefLog.read(copy).listStoredValues().stream())
                                .flatMap(value -> ChunkAddress.listKeys(ChunkAddress.listParts(value)).stream()))
                .gather(Gatherers.windowFixed(CHUNK_BATCH_SIZE))
                .map(services.chunks()::repair);
    }

    private boolean wasMetadataRecovered(RepositoryState pointer) {
        return services.metadata()
                .wasRecoveredSince(
                        getCopyId(pointer).pool(),
                        pointer.getRecord().getRetainedSource().getCopyVersion());
    }

    private boolean wasRecovered(RepositoryState pointer) {
        return wasMetadataRecovered(pointer)
                || services.chunks().getGeneration()
                        > pointer.getRecord().getRetainedSource().getChunkGeneration();
    }

    private static MemberId getCopyId(RepositoryState pointer) {
        return MemberId.parse(pointer.getRecord().getMovedTo());
    }
}
