package dev.packtable.store.maintenance;

import dev.packtable.store.ObjectId;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.RefLogRecord;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RepositoryState;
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

    private final RepositoryState state;
    private final long afterSequence;
    private final long afterEpochMillis;
    private long expiredSequence;

    RefLosses(RepositoryState state, long afterSequence, long afterEpochMillis) {
        this.state = state;
        this.afterSequence = afterSequence;
        this.afterEpochMillis = afterEpochMillis;
    }

    /** Holds one page of the log at a time. */
    Stream<Loss> streamLosses() {
        long endSequence = RefLog.getEndSequence(state);
        return RefLog.read(state)
                .streamRecordsReversed(afterSequence)
                .filter(record -> record.getSequence() <= endSequence)
                .takeWhile(this::isRetained)
                .flatMap(record -> RefLog.decodeUpdates(record.getUpdatesList()).stream()
                        .filter(update -> !update.isCreate())
                        .map(update -> new Loss(update.oldId(), getStorageMillis(record), record.getSequence())));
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
        return expiredSequence;
    }

    /** A record from before cluster version 4 has no storage time. */
    private boolean isRetained(RefLogRecord record) {
        if (record.hasStorageOffsetMillis() && getStorageMillis(record) > afterEpochMillis) {
            return true;
        }
        expiredSequence = record.getSequence();
        return false;
    }

    private static long getStorageMillis(RefLogRecord record) {
        return record.getEpochMillis() + record.getStorageOffsetMillis();
    }
}
