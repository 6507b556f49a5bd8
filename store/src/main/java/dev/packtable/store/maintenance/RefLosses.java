package dev.packtable.store.maintenance;

import dev.packtable.store.ObjectId;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.RefLogRecord;
import dev.packtable.store.proto.RetentionRecord;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RepositoryState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** The old IDs in the ref log of one state, from the newest back to a sequence or a time. Not thread-safe. */
public final class RefLosses {
    /** A ref lost {@code id} at the storage time {@code epochMillis}. */
    public record Loss(ObjectId id, long epochMillis, long sequence) {}

    /** A loss whose object is live. */
    public record Target(Loss loss, NumberedObject object) {}

    /** Consecutive expired records of this size end a stream. */
    private static final int MAX_DELAYED_RECORD_BYTES = 16 << 10;

    private final RepositoryState state;
    private final long afterSequence;
    private final long afterEpochMillis;
    private final long minEpochMillis;

    /** The expired records since the last retained one, the newest first. */
    private final List<RefLogRecord> expiredRecords = new ArrayList<>();

    RefLosses(RepositoryState state, long afterSequence, long afterEpochMillis) {
        this(state, afterSequence, afterEpochMillis, /* minEpochMillis= */ 0);
    }

    /** Streams the records that {@code folded} lacks, which committed after the losses of its buckets. */
    RefLosses(RepositoryState state, RetentionRecord folded, long afterEpochMillis) {
        this(
                state,
                folded.getFoldedSequence(),
                afterEpochMillis,
                folded.getBucketsCount() == 0
                        ? 0
                        : folded.getBucketsList().getLast().getEndEpochMillis());
    }

    private RefLosses(RepositoryState state, long afterSequence, long afterEpochMillis, long minEpochMillis) {
        this.state = state;
        this.afterSequence = afterSequence;
        this.afterEpochMillis = afterEpochMillis;
        this.minEpochMillis = minEpochMillis;
    }

    /** Holds one page of the log at a time, and {@link #expiredRecords}. */
    Stream<Loss> streamLosses() {
        long endSequence = RefLog.getEndSequence(state);
        return RefLog.read(state)
                .streamRecordsReversed(afterSequence)
                .filter(record -> record.getSequence() <= endSequence)
                .takeWhile(_ -> expiredRecords.stream()
                                .mapToInt(RefLogRecord::getSerializedSize)
                                .sum()
                        < MAX_DELAYED_RECORD_BYTES)
                .flatMap(this::visitRecord);
    }

    /** Like {@link #streamLosses}, with one index lookup for each batch. */
    public Stream<List<Target>> streamTargets(int batchSize) {
        ObjectLoader loader = state.getLoader();
        return streamLosses().gather(Gatherers.windowFixed(batchSize)).map(losses -> {
            Map<ObjectId, NumberedObject> objects =
                    loader.findNumbers(losses.stream().map(Loss::id).distinct().toList(), loader::isLive);
            return losses.stream()
                    .flatMap(loss -> Stream.ofNullable(objects.get(loss.id())).map(object -> new Target(loss, object)))
                    .toList();
        });
    }

    /** Returns the sequence of the expired record at which a stream has ended, or 0. */
    long getExpiredSequence() {
        return expiredRecords.isEmpty() ? 0 : expiredRecords.getFirst().getSequence();
    }

    /**
     * A record has the time at which its push was prepared. If it seems expired but follows a retained one, its write was delayed, and it
     * gets the time of that one.
     */
    private Stream<Loss> visitRecord(RefLogRecord record) {
        expiredRecords.add(record);
        long epochMillis = Math.max(minEpochMillis, record.getEpochMillis() + record.getStorageOffsetMillis());
        // A record from before cluster version 4 has no storage time.
        if (!record.hasStorageOffsetMillis() || epochMillis <= afterEpochMillis) {
            return Stream.empty();
        }
        List<RefLogRecord> records = List.copyOf(expiredRecords);
        expiredRecords.clear();
        return records.stream()
                .flatMap(retained -> RefLog.decodeUpdates(retained.getUpdatesList()).stream()
                        .filter(update -> !update.isCreate())
                        .map(update -> new Loss(update.oldId(), epochMillis, retained.getSequence())));
    }
}
