package dev.packtable.store.maintenance;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.ChunkPointer;
import dev.packtable.store.proto.RetentionRecord;
import dev.packtable.store.proto.RetentionRecord.Bucket;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.DataLossException;
import dev.packtable.table.StorageTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.LoggerFactory;

/**
 * Computes the next {@link RetentionRecord} of one member: it drops the expired buckets, and folds the newer records of the ref log
 * into buckets. Not thread-safe. It holds four bitmaps, and one batch of the log.
 *
 * <p>A bucket omits what the refs or a newer bucket reach. Those objects are lost later, and so expire later. A gap in the log
 * would break that, so it drops every older bucket.
 */
final class RetentionBuckets {
    private final StoreServices services;
    private final RepositoryState state;
    private final ObjectLoader loader;
    private final StorageTime time;
    private final long periodMillis;
    private final long windowMillis;
    private final ChunkWriter writer;

    /** The oldest first. */
    private final Deque<Bucket> newBuckets = new ArrayDeque<>();

    private final List<NumberedObject> pendingTargets = new ArrayList<>();
    private RoaringBitmap closure = new RoaringBitmap();
    private RoaringBitmap newerClosure = new RoaringBitmap();
    private RoaringBitmap oldTargets = new RoaringBitmap();
    private Bucket.@Nullable Builder current;

    RetentionBuckets(StoreServices services, RepositoryState state, StorageTime time, long periodMillis) {
        this.services = services;
        this.state = state;
        this.time = time;
        this.periodMillis = periodMillis;
        loader = state.getLoader();
        windowMillis = Math.max(1, periodMillis / services.runtime().getThreshold(Threshold.RETENTION_BUCKET_COUNT));
        writer = services.chunks()
                .createReservedSpaceWriter(
                        loader.getSnapshot().createWriteId(services.runtime().getRandom()));
    }

    /** Adds what {@code targets} reach to {@code closure}, without the targets whose history GC has removed in part. */
    static void addReachable(ObjectLoader loader, RoaringBitmap closure, Collection<NumberedObject> targets) {
        try {
            loader.runRelocating(current -> new Graph(current).addReachable(closure, targets));
        } catch (DanglingReferenceException _) {
            if (targets.size() > 1) {
                targets.forEach(target -> addReachable(loader, closure, List.of(target)));
            }
        }
    }

    /** The bitmaps of the result are durable. */
    RetentionRecord advance(RetentionRecord stored) {
        long endSequence = RefLog.getEndSequence(state);
        RetentionRecord.Builder next =
                RetentionRecord.newBuilder().setEndedSequence(endSequence).setFoldedSequence(endSequence);
        if (state.getRecord().hasRetentionSeconds()) {
            next.setRetentionSeconds(state.getRecord().getRetentionSeconds());
        }
        try {
            return periodMillis == 0 ? next.build() : addBuckets(next.clone(), stored);
        } catch (DataLossException e) {
            LoggerFactory.getLogger(RetentionBuckets.class)
                    .error(
                            "the retention of {} ends, because data is lost; run verify",
                            state.getRecord().getName(),
                            e);
            return next.build();
        }
    }

    private RetentionRecord addBuckets(RetentionRecord.Builder next, RetentionRecord stored) {
        RefLosses losses = new RefLosses(state, stored, time.earliestMillis() - periodMillis);
        closure = state.getReachable().clone();
        losses.streamTargets(services.runtime().getThreshold(Threshold.RETENTION_BATCH_SIZE))
                .forEach(targets -> {
                    targets.forEach(this::addTarget);
                    walkPendingTargets();
                });
        next.setEndedSequence(Math.max(stored.getEndedSequence(), losses.getExpiredSequence()));
        Deque<Bucket> kept = new ArrayDeque<>(losses.getExpiredSequence() == 0 ? stored.getBucketsList() : List.of());
        while (!kept.isEmpty() && time.hasReached(kept.getFirst().getEndEpochMillis() + periodMillis)) {
            next.setEndedSequence(kept.removeFirst().getLastSequence());
        }
        // A lost bitmap must end the retention here, since GC cannot mark from it.
        kept.forEach(bucket -> loader.readBitmap(bucket.getObjects()));
        if (current != null) {
            boolean isSameWindow = !kept.isEmpty()
                    && getWindow(kept.getLast().getEndEpochMillis()) >= getWindow(current.getEndEpochMillis());
            finishBucket(current, isSameWindow ? kept.removeLast() : Bucket.getDefaultInstance());
        }
        writer.flush();
        return next.addAllBuckets(kept).addAllBuckets(newBuckets).build();
    }

    private void addTarget(RefLosses.Target target) {
        // While a node is down, the time of a record can come from a clock that is ahead.
        long epochMillis = time.isConfirmed()
                ? Math.min(target.loss().epochMillis(), time.latestMillis())
                : target.loss().epochMillis();
        if (current == null || getWindow(epochMillis) < getWindow(current.getEndEpochMillis())) {
            if (current != null) {
                finishBucket(current, Bucket.getDefaultInstance());
            }
            current = Bucket.newBuilder().setLastSequence(target.loss().sequence());
            newerClosure = closure.clone();
            oldTargets = new RoaringBitmap();
        }
        current.setEndEpochMillis(Math.max(current.getEndEpochMillis(), epochMillis));
        oldTargets.add(target.object().number());
        pendingTargets.add(target.object());
    }

    private void walkPendingTargets() {
        addReachable(loader, closure, pendingTargets);
        pendingTargets.clear();
    }

    /** Stores {@code bucket}, together with the content of {@code absorbed}. */
    private void finishBucket(Bucket.Builder bucket, Bucket absorbed) {
        walkPendingTargets();
        RoaringBitmap objects = RoaringBitmap.andNot(closure, newerClosure);
        objects.or(loader.readBitmap(absorbed.getObjects()));
        oldTargets.or(loader.readBitmap(absorbed.getOldTargets()));
        newBuckets.addFirst(bucket.setEndEpochMillis(Math.max(bucket.getEndEpochMillis(), absorbed.getEndEpochMillis()))
                .setObjects(writeBitmap(objects))
                .setOldTargets(writeBitmap(oldTargets))
                .build());
    }

    private long getWindow(long epochMillis) {
        return epochMillis / windowMillis;
    }

    /** A small bitmap is embedded, so that GC reads no chunk for most forks. */
    private StoredValue writeBitmap(RoaringBitmap numbers) {
        ByteString content = Codecs.encodeBitmap(numbers);
        return services.runtime().exceeds(Threshold.INLINE_BUCKET_OBJECT_COUNT, numbers.getCardinality())
                ? writer.writeValue(content)
                : StoredValue.newBuilder()
                        .addParts(ChunkPointer.newBuilder()
                                .setInlineContent(content)
                                .setSize(content.size()))
                        .build();
    }
}
