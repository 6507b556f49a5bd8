package dev.packtable.store.maintenance;

import static dev.packtable.store.maintenance.LostData.tryRead;

import com.google.protobuf.ByteString;
import dev.packtable.store.ObjectId;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolCells;
import dev.packtable.store.pool.PoolTransaction;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.QueueCells;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.proto.RetentionRecord;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.Condition;
import dev.packtable.table.Mutation;
import dev.packtable.table.StorageTime;
import dev.packtable.table.VersionedCell;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Keeps the history that refs have lost from GC, until its retention period ends. Thread-safe.
 *
 * <p>The ref log is the record of what is retained. A push that drops history only puts the cell {@link PoolCell#UNFOLDED_LOSS}.
 * GC then folds the new records of that log into {@link RetentionBuckets}, so it reads each record once.
 */
public record HistoryRetention(StoreServices services, Duration defaultPeriod) {
    public long getPeriodMillis(RepositoryRecord record) {
        return getPeriodMillis(record.hasRetentionSeconds(), record.getRetentionSeconds());
    }

    private long getPeriodMillis(boolean isOverridden, long overrideSeconds) {
        return isOverridden ? TimeUnit.SECONDS.toMillis(overrideSeconds) : defaultPeriod.toMillis();
    }

    /** Makes the next GC read the ref log and the retention period of {@code member}. */
    public static PoolWrite requestFold(PoolWrite write, MemberId member) {
        listFoldRequest(member).forEach(write::add);
        return write;
    }

    private static List<Mutation> listFoldRequest(MemberId member) {
        return List.of(
                PoolCell.UNFOLDED_LOSS.createPut(ByteString.EMPTY, member.member()),
                PoolCell.GARBAGE.createPut(ByteString.EMPTY));
    }

    /**
     * Adds to {@code retained} what the members of the pool had lost before this call, and retain. The flags are read first, since a
     * concurrent fold turns a flag into buckets.
     *
     * @param markedVersion buckets omit what their member reached, so newer ones than this are marked together with that
     */
    void markRetained(ObjectLoader loader, RoaringBitmap retained, long markedVersion) {
        PoolMembers members = new PoolMembers(services, loader.getPoolId());
        long startVersion = loader.getManifest().getVersion();
        Set<MemberId> folded = new HashSet<>();
        members.readCells(PoolCell.UNFOLDED_LOSS)
                .map(flag -> parseMember(loader.getPoolId(), flag))
                .forEach(id -> {
                    foldLosses(id, retained, startVersion);
                    folded.add(id);
                });
        members.readCells(PoolCell.RETENTION).forEach(cell -> {
            MemberId id = parseMember(loader.getPoolId(), cell);
            RetentionRecord record = PoolCell.RETENTION.decode(cell);
            if (record.getBucketsCount() > 0
                    && !folded.contains(id)
                    && (cell.version() > markedVersion
                            || services.metadata().estimateTime().hasReached(getDueMillis(record))
                            || tryRead(() -> addObjects(loader, record, retained))
                                    .isEmpty())) {
                foldLosses(id, retained, startVersion);
            }
        });
    }

    private static RoaringBitmap addObjects(ObjectLoader loader, RetentionRecord record, RoaringBitmap retained) {
        record.getBucketsList().forEach(bucket -> retained.or(loader.readBitmap(bucket.getObjects())));
        return retained;
    }

    public void foldIfDue(MemberId id) {
        if (readCells(id).find(PoolCell.UNFOLDED_LOSS, id.member()).isPresent()) {
            foldLosses(id, new RoaringBitmap(), /* gcStartVersion= */ 0);
        }
    }

    /**
     * Brings the buckets of {@code id} up to date, and adds their objects and all that those reach to {@code retained}.
     *
     * @param gcStartVersion the version of the pool whose objects the calling GC can remove
     */
    private void foldLosses(MemberId id, RoaringBitmap retained, long gcStartVersion) {
        PoolTransaction.run(
                services.runtime(), "recording retained history", _ -> tryFold(id, retained, gcStartVersion));
    }

    /** The cell is read before the state, so that it is never ahead of that. */
    private boolean tryFold(MemberId id, RoaringBitmap retained, long gcStartVersion) {
        PoolCells read = readCells(id);
        VersionedCell cell = read.find(PoolCell.RETENTION, id.member()).orElse(null);
        RepositoryState state = RepositoryState.readWithDeleted(services, id).orElse(null);
        if (state == null) {
            return true;
        }
        long periodMillis = getPeriodMillis(state.getRecord());
        if (cell == null && periodMillis == 0) {
            services.metadata().write(id.pool(), List.of(), List.of(createFlagDeletion(state)));
            return true;
        }
        if (cell == null) {
            // The record of a busy member changes during a fold. Its removal deletes this cell, on which the fold is
            // conditional.
            return state.startWrite()
                            .require(Condition.requireAbsent(PoolCell.RETENTION.getKey(id.member())))
                            .add(PoolCell.RETENTION.createPut(RetentionRecord.getDefaultInstance(), id.member()))
                            .tryCommit()
                    && tryFold(id, retained, gcStartVersion);
        }
        StorageTime time = services.metadata().readTime();
        RetentionRecord previous = PoolCell.RETENTION.decode(cell);
        RetentionRecord next = new RetentionBuckets(services, state, time, periodMillis).advance(previous);
        if (periodMillis > 0 && IndexRebuild.isDue(services.index(), state.getLoader())) {
            IndexRebuild.rebuildIndex(services, state.getLoader());
            return false;
        }
        PoolWrite write = state.startPoolWrite()
                .require(Condition.requireUnchanged(cell))
                .add(PoolCell.RETENTION.createPut(next, id.member()))
                .add(createFlagDeletion(state));
        // A GC that has outlasted its lease can expire a bucket whose objects it does not know, and no timer would
        // collect those.
        if (cell.version() > gcStartVersion
                && previous.getBucketsCount() > 0
                && time.hasReached(getDueMillis(previous))) {
            write.add(PoolCell.GARBAGE.createPut(ByteString.EMPTY));
        }
        if (next.getBucketsCount() > 0) {
            services.runtime().recordPath(RarePath.HISTORY_RETAINED);
            write.add(QueueCells.createTimer(getDueMillis(next), id));
        }
        if (!write.tryCommit()) {
            return false;
        }
        if (next.getBucketsCount() > 0) {
            addObjects(state.getLoader(), next, retained).or(state.getReachable());
        }
        return true;
    }

    /** Handles a timer of {@code state}: it queues a GC if a bucket has expired, and otherwise sets a timer for the oldest. */
    public void checkExpiry(RepositoryState state, StorageTime time) {
        MemberId id = state.getId();
        readCells(id)
                .find(PoolCell.RETENTION, id.member())
                .filter(cell -> PoolCell.RETENTION.decode(cell).getBucketsCount() > 0)
                .ifPresent(cell -> {
                    long dueMillis = getDueMillis(PoolCell.RETENTION.decode(cell));
                    List<Mutation> mutations = time.hasReached(dueMillis)
                            ? listFoldRequest(id)
                            : List.of(QueueCells.createTimer(dueMillis, id));
                    // A fold that fails this write sets its own timer.
                    services.metadata().write(id.pool(), List.of(Condition.requireUnchanged(cell)), mutations);
                });
    }

    /** Returns what those of {@code ids} reach that the refs of {@code state} have lost within the retention period. It is all live. */
    public RoaringBitmap findRestorable(RepositoryState state, Set<ObjectId> ids) {
        ObjectLoader loader = state.getLoader();
        Map<ObjectId, NumberedObject> pending =
                new HashMap<>(loader.findNumbers(ids, number -> loader.isLive(number) && !state.isReachable(number)));
        long periodMillis = getPeriodMillis(state.getRecord());
        if (pending.isEmpty() || periodMillis == 0 || !services.metadata().isEnabled(ClusterVersion.V4)) {
            return new RoaringBitmap();
        }
        RetentionRecord record = readRecord(state.getId());
        long afterMillis = services.metadata().estimateTime().earliestMillis() - periodMillis;
        List<NumberedObject> targets = new ArrayList<>();
        for (RetentionRecord.Bucket bucket : record.getBucketsList().reversed()) {
            if (!pending.isEmpty() && bucket.getEndEpochMillis() > afterMillis) {
                RoaringBitmap oldTargets = loader.readBitmap(bucket.getOldTargets());
                pending.values().removeIf(object -> oldTargets.contains(object.number()) && targets.add(object));
            }
        }
        if (!pending.isEmpty()) {
            new RefLosses(state, record, afterMillis)
                    .streamLosses()
                    .flatMap(loss -> Stream.ofNullable(pending.remove(loss.id())))
                    .limit(pending.size())
                    .forEach(targets::add);
        }
        return computeLiveClosure(state, targets);
    }

    /** Returns what {@code targets} reach beyond the refs of {@code state}, or nothing if GC has removed a part of that. */
    public static RoaringBitmap computeLiveClosure(RepositoryState state, List<NumberedObject> targets) {
        RoaringBitmap closure = state.getReachable().clone();
        RetentionBuckets.addReachable(state.getLoader(), closure, targets);
        closure.andNot(state.getReachable());
        try {
            state.getLoader().checkLive(closure);
            return closure;
        } catch (DanglingReferenceException _) {
            return new RoaringBitmap();
        }
    }

    /** Returns the retained losses of {@code state} after {@code afterSequence}, for a detach. */
    public Stream<List<RefLosses.Target>> streamTargets(RepositoryState state, long afterSequence, int maxBatchSize) {
        long periodMillis = getPeriodMillis(state.getRecord());
        if (periodMillis == 0 || !hasRetainedHistory(readCells(state.getId()), state.getId())) {
            return Stream.empty();
        }
        return new RefLosses(
                        state,
                        Math.max(afterSequence, readRecord(state.getId()).getEndedSequence()),
                        services.metadata().readTime().earliestMillis() - periodMillis)
                .streamTargets(Math.min(maxBatchSize, services.runtime().getThreshold(Threshold.RETENTION_BATCH_SIZE)));
    }

    /** Makes {@code write}, which gives {@code copyId} the ref log of {@code source}, restart the retention from that log. */
    public PoolWrite copyRetention(PoolWrite write, RepositoryState source, MemberId copyId) {
        if (!services.metadata().isEnabled(ClusterVersion.V4)) {
            return write;
        }
        long endedSequence = readRecord(source.getId()).getEndedSequence();
        RetentionRecord record = RetentionRecord.newBuilder()
                .setEndedSequence(endedSequence)
                .setFoldedSequence(endedSequence)
                .build();
        write.add(PoolCell.RETENTION.createPut(record, copyId.member()));
        return hasRetainedHistory(readCells(source.getId()), source.getId()) ? requestFold(write, copyId) : write;
    }

    /** Ends the retention of all that the members of {@code pool} have lost so far. */
    public void endAll(PoolId pool) {
        PoolMembers members = new PoolMembers(services, pool);
        members.readCells(PoolCell.UNFOLDED_LOSS).forEach(flag -> endRetention(parseMember(pool, flag)));
        members.readCells(PoolCell.RETENTION)
                .filter(cell -> PoolCell.RETENTION.decode(cell).getBucketsCount() > 0)
                .forEach(cell -> endRetention(parseMember(pool, cell)));
    }

    /** Ends the retention of all that {@code id} has lost so far. */
    public void endRetention(MemberId id) {
        PoolTransaction.run(services.runtime(), "ending the retention", _ -> {
            PoolCells read = readCells(id);
            return !hasRetainedHistory(read, id)
                    || RepositoryState.readWithDeleted(services, id).stream().allMatch(state -> {
                        long endSequence = RefLog.getEndSequence(state);
                        RetentionRecord ended = RetentionRecord.newBuilder()
                                .setEndedSequence(endSequence)
                                .setFoldedSequence(endSequence)
                                .build();
                        return state.startWrite()
                                .requireNoneNewer(PoolCell.RETENTION.getRange(id.member()))
                                .add(PoolCell.RETENTION.createPut(ended, id.member()))
                                .add(createFlagDeletion(state))
                                .add(PoolCell.GARBAGE.createPut(ByteString.EMPTY))
                                .tryCommit();
                    });
        });
    }

    private static boolean hasRetainedHistory(PoolCells read, MemberId id) {
        return read.find(PoolCell.UNFOLDED_LOSS, id.member()).isPresent()
                || parseRecord(read, id).getBucketsCount() > 0;
    }

    private long getDueMillis(RetentionRecord record) {
        return record.getBuckets(0).getEndEpochMillis()
                + getPeriodMillis(record.hasRetentionSeconds(), record.getRetentionSeconds());
    }

    private static Mutation createFlagDeletion(RepositoryState state) {
        return new Mutation.Delete(
                PoolCell.UNFOLDED_LOSS.getRange(state.getId().member()),
                state.getLoader().getManifest().getVersion());
    }

    private RetentionRecord readRecord(MemberId id) {
        return parseRecord(readCells(id), id);
    }

    private static RetentionRecord parseRecord(PoolCells read, MemberId id) {
        return read.find(PoolCell.RETENTION, id.member())
                .map(PoolCell.RETENTION::decode)
                .orElse(RetentionRecord.getDefaultInstance());
    }

    private PoolCells readCells(MemberId id) {
        return services.metadata()
                .read(
                        id.pool(),
                        PoolCell.UNFOLDED_LOSS.createQuery(id.member()),
                        PoolCell.RETENTION.createQuery(id.member()));
    }

    private static MemberId parseMember(PoolId pool, VersionedCell cell) {
        return new MemberId(pool, PoolCell.parseMember(cell.key()));
    }
}
