package dev.packtable.store.repository;

import dev.packtable.store.ProgressListener;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.ingest.PushProcessor;
import dev.packtable.store.maintenance.Maintenance;
import dev.packtable.store.maintenance.PoolMembers;
import dev.packtable.store.maintenance.RetainedSources;
import dev.packtable.store.pack.TrailerCache;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolSnapshot;
import dev.packtable.store.pool.PoolTransaction;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.proto.RetainedSource;
import dev.packtable.store.refs.EventMarks;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.refs.SettingsChanges;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.MemoryBudget;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a repository into a pool of its own. It copies the repository, and then one write replaces the old record with a
 * pointer to the copy, on the condition that no ref has changed. Pushes during the copy are copied in further rounds.
 *
 * <p>Until the outcome is resolved, the new pool has a marker that names the source. If the front end dies, the sweep
 * finds the marker, and either completes the move or deletes the copy. The pointer {@linkplain RetainedSources retains the
 * source} until every replica has the copy.
 */
record Detacher(
        StoreServices services,
        StoreRuntime runtime,
        MemoryBudget memory,
        PushProcessor pushes,
        TrailerCache trailers,
        NameRegistry names,
        IdRegistry ids,
        Maintenance maintenance) {
    private static final Logger LOG = LoggerFactory.getLogger(Detacher.class);

    static Optional<VersionedCell> readMarker(StoreServices services, PoolId pool) {
        return services.metadata()
                .read(pool, PoolCell.DETACH_SOURCE.createQuery())
                .find(PoolCell.DETACH_SOURCE);
    }

    /** Returns the new pool. */
    PoolId detach(RepositoryState source, ProgressListener progress) {
        services.metadata().checkSchema(source.getId().pool());
        MemberId copyId = MemberId.createFirst(runtime);
        services.announceToSweep(copyId.pool());
        maintenance.runWithLease(copyId.pool(), () -> {
            try {
                moveRepository(source, copyId, progress);
            } finally {
                tryResolveOutcome(copyId.pool());
            }
        });
        foldLosses(copyId);
        return copyId.pool();
    }

    /** Until the next GC did this, a restore would search the whole retention period of the ref log. */
    private void foldLosses(MemberId copyId) {
        try {
            maintenance.getRetention().foldIfDue(copyId);
        } catch (UnavailableException | UnknownOutcomeException e) {
            LOG.debug("the next GC records the retained history of {}", copyId, e);
        }
    }

    /** Finishes the detaches into and out of {@code pool} whose front ends have died. */
    void resolveIfInterrupted(PoolId pool) {
        if (readMarker(services, pool).isPresent() && !maintenance.isLeased(pool)) {
            tryResolveOutcome(pool);
        }
        // While the copy has its marker, the pointer is the only proof that the move took effect.
        new PoolMembers(services, pool)
                .readIds(record -> !record.getMovedTo().isEmpty())
                .flatMap(id -> RepositoryState.read(services, id).stream())
                .filter(pointer -> readMarker(
                                services,
                                MemberId.parse(pointer.getRecord().getMovedTo()).pool())
                        .isEmpty())
                .forEach(this::removePointer);
    }

    private void moveRepository(RepositoryState source, MemberId copyId, ProgressListener progress) {
        long chunkGeneration = services.chunks().getGeneration();
        RepositoryRecord.Builder unrestricted = RepositoryRecord.newBuilder()
                .setName(source.getRecord().getName())
                .setDefaultBranch(source.getRecord().getDefaultBranch())
                .setAllowForcePush(true);
        if (source.getRecord().hasRetentionSeconds()) {
            unrestricted.setRetentionSeconds(source.getRecord().getRetentionSeconds());
        }
        List<Mutation> cells =
                new ArrayList<>(PoolSnapshot.listInitialCells(source.getLoader().getObjectFormat()));
        cells.add(PoolCell.REPOSITORY.createPut(unrestricted.build(), copyId.member()));
        cells.add(new Mutation.Put(
                PoolCell.DETACH_SOURCE.getKey(), source.getId().toBytes().concat(copyId.toBytes())));
        var creation = (WriteResult.Applied) services.metadata().write(copyId.pool(), List.of(), cells);
        Condition unfenced = new Condition.VersionEquals(PoolCell.DETACH_SOURCE.getKey(), creation.version());
        RepositoryCopier copier = new RepositoryCopier(
                services,
                new RefCopier(
                        services,
                        source,
                        () -> checkGeneration(readCopy(copyId), creation.version()),
                        pushes.forStoredPacks(),
                        trailers,
                        memory.getMaxRefCount(),
                        progress),
                new LostHistoryCopier(maintenance.getRetention(), runtime),
                memory.getMaxRefCount());
        PoolTransaction.run(runtime, "detaching", transaction -> {
            if (transaction.isRetry()) {
                runtime.recordPath(RarePath.DETACH_COPIES_AGAIN);
            }
            RepositoryState current =
                    transaction.isRetry() ? checkGeneration(source.refresh(), getPoolVersion(source)) : source;
            return copier.tryCopy(current) && tryMove(current, copyId, chunkGeneration, unfenced, copier, transaction);
        });
    }

    private boolean tryMove(
            RepositoryState source,
            MemberId copyId,
            long chunkGeneration,
            Condition unfenced,
            RepositoryCopier copier,
            PoolTransaction transaction) {
        RepositoryState copy = copier.getCopy();
        RepositoryRecord record = source.getRecord().toBuilder()
                .setCreatedAs(source.getCreatedAs())
                .setSharedRefs(copy.getRecord().getSharedRefs())
                .setPrivateRefs(copy.getRecord().getPrivateRefs())
                .setSequenceOffset(source.getRecord().getSequenceOffset() + getPoolVersion(source))
                .build();
        PoolWrite completion = copy.replaceRecord(copy.startWrite(), record);
        maintenance.getRetention().copyRetention(completion, source, copyId);
        Deleter.addExpiryTimer(completion::add, copyId, record);
        boolean isCopied = SettingsChanges.copyChanges(completion, source, copyId)
                .require(unfenced)
                .add(Mutation.deleteRange(PoolCell.REF_LOG.getRange()))
                .add(Mutation.deleteRange(PoolCell.LARGE_REF_LOG.getRange()))
                .put(
                        PoolCell.REF_LOG_ARCHIVE.getKey(copyId.member()),
                        copier.getLogArchive().toByteString())
                .tryCommit();
        if (!isCopied) {
            // The sweep can delete the pages that the archive cell does not name.
            copier.discardLog();
        }
        if (isCopied && transaction.tryCommitPausingPushes(createMove(source, copy, chunkGeneration), source.getId())) {
            RequestCancellation.recordCommit();
            return true;
        }
        // The next round pushes into the copy, which must not refuse that because of the source's settings.
        Mutation removeRestrictions = PoolCell.REPOSITORY.createPut(
                copy.getRecord().toBuilder().clearDefaultBranch().build(), copyId.member());
        if (!services.metadata()
                .write(copyId.pool(), List.of(unfenced), List.of(removeRestrictions))
                .isApplied()) {
            throw createFencedError();
        }
        return false;
    }

    /** {@code copy} is the state that the write which completed the copy has replaced. */
    private PoolWrite createMove(RepositoryState source, RepositoryState copy, long chunkGeneration) {
        // The sweep would never find the pointer in a pool without chunks.
        boolean isRetained = !copy.getLoader().getManifest().getSegments().isEmpty();
        RepositoryRecord.Builder pointer = isRetained
                ? source.getRecord().toBuilder()
                        .setRetainedSource(RetainedSource.newBuilder()
                                .setCopyVersion(checkGeneration(readCopy(copy.getId()), getPoolVersion(copy))
                                        .getRecordVersion())
                                .setChunkGeneration(chunkGeneration))
                : RepositoryRecord.newBuilder().setName(source.getRecord().getName());
        PoolWrite move = source.replaceRecord(
                        isRetained ? source.startWrite() : source.startMove(),
                        pointer.setMovedTo(copy.getId().toBytes()).build())
                .requireNoneNewer(PoolCell.REF.getRange(source.getId().member()));
        EventMarks.markDetach(move, source, copy.getId());
        return move;
    }

    /**
     * Returns {@code state}, unless its tablet was recovered since {@code poolVersion}. A detach builds on its earlier writes to the copy,
     * and on the object numbers and log records that it has read from the source. A recovery can undo either.
     */
    private static RepositoryState checkGeneration(RepositoryState state, long poolVersion) {
        if (MetadataTable.getGeneration(getPoolVersion(state)) != MetadataTable.getGeneration(poolVersion)) {
            throw new UnavailableException(
                    "the tablet of pool " + state.getId().pool() + " was recovered during the detach");
        }
        return state;
    }

    private static long getPoolVersion(RepositoryState state) {
        return state.getLoader().getManifest().getVersion();
    }

    private void tryResolveOutcome(PoolId copyPool) {
        try {
            readMarker(services, copyPool).ifPresent(this::resolveOutcome);
        } catch (UnavailableException | UnknownOutcomeException e) {
            LOG.info("the sweep will resolve the detach into pool {}: {}", copyPool, e.getMessage());
        }
    }

    /**
     * Completes the move if the pointer is written, and otherwise deletes the copy. A paused front end may still try to
     * write the pointer. Rewriting the marker stops its later rounds, and rewriting the source's record its current one.
     */
    private void resolveOutcome(VersionedCell marker) {
        MemberId sourceId = MemberId.parse(marker.value());
        MemberId copyId =
                MemberId.parse(marker.value().substring(sourceId.toBytes().size()));
        PoolId copyPool = copyId.pool();
        Mutation rewriteMarker = new Mutation.Put(marker.key(), marker.value());
        if (!(services.metadata().write(copyPool, List.of(Condition.requireUnchanged(marker)), List.of(rewriteMarker))
                instanceof WriteResult.Applied fence)) {
            return;
        }
        Optional<RepositoryState> source = RepositoryState.read(services, sourceId);
        Optional<RepositoryState> pointer =
                source.filter(state -> state.getRecord().getMovedTo().equals(copyId.toBytes()));
        if (pointer.isPresent() || isInUse(copyId)) {
            services.metadata().write(copyPool, List.of(), List.of(Mutation.deleteKey(marker.key())));
            pointer.ifPresent(this::removePointer);
        } else if (source.stream()
                .allMatch(state -> state.replaceRecord(state.startWrite(), state.getRecord())
                        .tryCommit())) {
            services.metadata()
                    .write(
                            copyPool,
                            List.of(new Condition.VersionEquals(marker.key(), fence.version())),
                            List.of(Mutation.deleteRange(KeyRange.ALL)));
        }
    }

    /** A copy without a pointer can be in use if the table has lost the deletion of its marker. */
    private boolean isInUse(MemberId copyId) {
        return new PoolMembers(services, copyId.pool()).readIds().anyMatch(member -> !member.equals(copyId))
                || RepositoryState.read(services, copyId)
                        .filter(copy -> copy.hasMoved() || names.isNamed(copy))
                        .isPresent();
    }

    /** Points the name straight to the copy. Until that is done, readers follow the pointer. */
    private void removePointer(RepositoryState pointer) {
        MemberId sourceId = pointer.getId();
        if (names.tryRedirect(pointer.getSettings().name())
                && ids.tryRedirect(pointer)
                && new RetainedSources(services).tryRelease(pointer)) {
            services.metadata()
                    .write(
                            sourceId.pool(),
                            List.of(),
                            List.of(Mutation.deleteKey(PoolCell.REPOSITORY.getKey(sourceId.member()))));
        }
    }

    private RepositoryState readCopy(MemberId copyId) {
        return RepositoryState.read(services.withoutEvents(), copyId).orElseThrow(Detacher::createFencedError);
    }

    private static UnavailableException createFencedError() {
        return new UnavailableException("the detach lost its lease, and the sweep has cancelled it");
    }
}
