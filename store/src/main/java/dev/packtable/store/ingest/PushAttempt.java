package dev.packtable.store.ingest;

import static java.util.Objects.requireNonNullElseGet;

import dev.packtable.store.ProgressListener;
import dev.packtable.store.PushRequest;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.maintenance.IndexRebuild;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolTransaction;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.refs.RefOverlay;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.refs.StagedRefs;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.table.ClusterVersion;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** One attempt to apply a parsed push to one snapshot. Only its {@link Retry} passes anything on to the next. */
record PushAttempt(
        StoreServices services,
        PushSnapshot snapshot,
        PackIndex packIndex,
        ThinBases bases,
        PushDefects defects,
        PushRequest request,
        SegmentStager stager,
        PushBatcher batcher,
        PoolTransaction transaction,
        ProgressListener listener) {
    private static final int MAX_CACHED_TIP_COUNT = 32;

    sealed interface Result {}

    record Finished(PushOutcome outcome) implements Result {}

    /**
     * Where an attempt starts.
     *
     * @param staged the stored work of an earlier attempt, which is checked again before it is used
     * @param refs the ref layer that was stored for {@code staged}
     * @param voidNumbers numbers of earlier attempts that no write can publish; null if the new objects must not join a batch
     */
    record Retry(
            CommandSet commands,
            boolean isFirst,
            @Nullable StagedPush staged,
            @Nullable StagedRefs refs,
            @Nullable RoaringBitmap voidNumbers)
            implements Result {
        static Retry createFirst(CommandSet commands) {
            return new Retry(commands, /* isFirst= */ true, null, null, new RoaringBitmap());
        }

        static Retry fromStart(CommandSet commands) {
            return fromStaged(commands, null, null);
        }

        static Retry fromStaged(CommandSet commands, @Nullable StagedPush staged, @Nullable StagedRefs refs) {
            return new Retry(commands, /* isFirst= */ false, staged, refs, null);
        }
    }

    Result run(Retry retry) {
        CommandSet commands = new CommandSet(retry.commands());
        try {
            return applyCommands(commands, retry);
        } catch (StaleSnapshotException | QuarantineWriter.ConflictException _) {
            return Retry.fromStart(commands);
        }
    }

    private Result applyCommands(CommandSet commands, Retry retry) {
        RepositoryState state = snapshot.state();
        ObjectLoader loader = snapshot.getLoader();
        commands.checkAgainst(state);
        cacheOldTips(commands);
        StagedPush earlier = retry.staged();
        if (earlier != null) {
            commands.rejectNonFastForwards(state, earlier.nonFastForwardRefs());
            new SizeLimit(services, state, packIndex.getPack()).check(commands, earlier);
            if (commands.getPending().equals(earlier.commands()) && earlier.isPublishable(loader)) {
                services.runtime().recordPath(RarePath.PUSH_REUSES_STAGED_WORK);
                return earlier.newObjects().isEmpty() && isBatchable(earlier, retry)
                        ? batcher.tryRunAlone(loader.getSnapshot(), () -> commit(commands, earlier, retry.refs()))
                                .orElseGet(() -> commitInBatch(commands, earlier, retry, /* assumesAllNew= */ false))
                        : commit(commands, earlier, retry.refs());
            }
            services.runtime().recordPath(RarePath.PUSH_DISCARDS_STAGED_WORK);
        }
        if (!bases.tryBind(state)) {
            commands.rejectIf(_ -> true, "missing necessary objects");
        }
        if (commands.getPending().isEmpty()) {
            return new Finished(new PushOutcome(commands.getResults(), null, false));
        }
        // Most small pushes have no duplicate, and staging reads the index rows anyway, so they try without a lookup.
        DuplicatePredictor predictor = new DuplicatePredictor(state, packIndex.getPack());
        boolean assumesAllNew =
                retry.isFirst() && !hasOldTip(commands) && !SizeLimit.isSet(state) && predictor.isLikelyAllNew();
        PoolMatch match = assumesAllNew
                ? PoolMatch.assumeAllNew(packIndex)
                : predictor.recordLookup(PoolMatch.compute(services, loader, packIndex));
        // Counts of new objects would tell the client which of its objects a sibling fork has.
        ProgressListener progress = loader.getManifest().getSegments().isEmpty() ? listener : ProgressListener.NONE;
        PushValidator validator = new PushValidator(services, snapshot, packIndex, match, commands);
        PushedHistory history = validator.computeHistory(bases, defects, progress);
        // Git takes the empty tree to exist in every repository, so some clients never store or send it.
        if (validator.hasUnconnectedTip(history) && packIndex.tryAddEmptyTree()) {
            return run(new Retry(commands, retry.isFirst(), null, null, retry.voidNumbers()));
        }
        ValidatedPush validated = validator.validate(history, defects);
        if (validated.commands().isEmpty()) {
            return new Finished(new PushOutcome(commands.getResults(), null, false));
        }
        StagedPush numbered = stager.assignNumbers(validated);
        if (!isBatchable(numbered, retry)) {
            return storeAndCommit(commands, numbered, progress);
        }
        return batcher.tryRunAlone(loader.getSnapshot(), () -> storeAndCommit(commands, numbered, progress))
                .orElseGet(() -> commitInBatch(commands, numbered, retry, assumesAllNew));
    }

    /** Any other retry would find the index cells of its earlier attempt, and so be excluded from a batch. */
    private boolean isBatchable(StagedPush push, Retry retry) {
        return !stager.isStoredPack()
                && request.parts().isEmpty()
                && services.metadata().isEnabled(ClusterVersion.V4)
                && RefOverlay.canHold(services.runtime(), push.updates())
                && push.newObjects()
                        .map(objects -> retry.voidNumbers() != null && objects.isBatchable())
                        .orElse(true);
    }

    private Result commitInBatch(CommandSet commands, StagedPush push, Retry retry, boolean assumesAllNew) {
        push.newObjects().ifPresent(NewObjects::checkForCollisionAttacks);
        PoolWrite write = new PushCommitter(services, snapshot.state(), push, request).createWrite(/* refs= */ null);
        BatchedPush batched = new BatchedPush(
                snapshot.getLoader(),
                write,
                push.newObjects(),
                requireNonNullElseGet(retry.voidNumbers(), RoaringBitmap::new));
        if (!batched.voidNumbers.isEmpty()) {
            services.runtime().recordPath(RarePath.PUSH_JOINS_SECOND_BATCH);
        }
        commands.checkAccess();
        RequestCancellation.checkCancelled();
        return switch (batcher.commitInBatch(batched)) {
            case COMMITTED -> finishCommitted(commands, push);
            case CONFLICT -> {
                services.runtime().recordPath(RarePath.PUSH_CONFLICT_IN_BATCH);
                yield Retry.fromStaged(commands, push.withoutObjects(), null);
            }
            // A cell that remains after a lookup is of an unpublished writer, which only a lone push can fence.
            case EXCLUDED -> assumesAllNew ? createBatchableRetry(commands, batched) : Retry.fromStart(commands);
            case BATCH_CONFLICT -> createBatchableRetry(commands, batched);
        };
    }

    private static Retry createBatchableRetry(CommandSet commands, BatchedPush unpublished) {
        RoaringBitmap voidNumbers = unpublished.voidNumbers.clone();
        unpublished.objects.forEach(object -> voidNumbers.add(object.number()));
        return new Retry(commands, /* isFirst= */ false, null, null, voidNumbers);
    }

    private Result finishCommitted(CommandSet commands, StagedPush push) {
        push.newObjects().ifPresent(objects -> objects.addToCaches(snapshot.getLoader()));
        return new Finished(new PushOutcome(commands.getResults(), snapshot.state(), push.hasDroppedHistory()));
    }

    private Result storeAndCommit(CommandSet commands, StagedPush numbered, ProgressListener progress) {
        ObjectLoader loader = snapshot.getLoader();
        StagedPush staged = stager.storeObjects(numbered, loader, progress);
        return staged.segment().stream().anyMatch(segment -> segment.hasDuplicates(loader))
                ? Retry.fromStart(commands)
                : commit(commands, staged, null);
    }

    /** An old tip is usually a parent of the pushed commits, and its ref has its number. */
    private void cacheOldTips(CommandSet commands) {
        ObjectLoader loader = snapshot.getLoader();
        commands.getPending().stream()
                .limit(MAX_CACHED_TIP_COUNT)
                .flatMap(command -> snapshot.state().getRefsLazily().find(command.name()).stream())
                .forEach(ref -> loader.cacheNumber(ref.getId(), ref.getTarget()));
    }

    /** A resent tip is a duplicate, and under a new number it would fail the fast-forward check. */
    private boolean hasOldTip(CommandSet commands) {
        return commands.getPending().stream()
                .anyMatch(command -> packIndex.findEntry(command.oldId()) != PackIndex.NOT_FOUND);
    }

    private Result commit(CommandSet commands, StagedPush staged, @Nullable StagedRefs earlierRefs) {
        // The push's own index write may be how this front end learns of a recovery.
        if (IndexRebuild.isDue(services.index(), snapshot.getLoader())) {
            IndexRebuild.rebuildIndex(services, snapshot.getLoader());
            return Retry.fromStart(commands);
        }
        PushCommitter committer = new PushCommitter(services, snapshot.state(), staged, request);
        StagedRefs refs = committer.stageRefs(earlierRefs);
        commands.checkAccess();
        return committer.tryCommit(refs, transaction)
                ? finishCommitted(commands, staged)
                : Retry.fromStaged(commands, staged, refs);
    }
}
