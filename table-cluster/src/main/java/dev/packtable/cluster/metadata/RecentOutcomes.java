package dev.packtable.cluster.metadata;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.MetadataSnapshotChunk;
import dev.packtable.cluster.proto.WriteOutcome;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.StorageException;
import dev.packtable.cluster.storage.StoreReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The outcomes of the writes that a client may still retry. All are on the heap, and a checkpoint stores what has changed. Not thread-safe. */
final class RecentOutcomes {
    static final int MAX_OUTCOME_COUNT = 32_768;

    private final StateKeys keys;

    /** In the order of their versions. */
    private final SequencedMap<ByteString, WriteOutcome> outcomesById = new LinkedHashMap<>();

    private Batch deletions = new Batch();
    private long checkpointVersion;

    RecentOutcomes(StoreReader store, StateKeys keys, long checkpointVersion) {
        this.keys = keys;
        this.checkpointVersion = checkpointVersion;
        readStored(store, keys).forEach(entry -> outcomesById.put(entry.getIdempotencyId(), entry.getOutcome()));
    }

    static List<MetadataSnapshotChunk.RecordedOutcome> readStored(StoreReader store, StateKeys keys) {
        List<MetadataSnapshotChunk.RecordedOutcome> stored = new ArrayList<>();
        store.scan(
                keys.ofOutcome(0),
                keys.ofOutcome(Long.MAX_VALUE),
                (_, value) -> stored.add(
                        StorageException.parseOrThrow(MetadataSnapshotChunk.RecordedOutcome.parser(), value)));
        return stored;
    }

    static void putStored(Batch batch, StateKeys keys, MetadataSnapshotChunk.RecordedOutcome entry) {
        batch.put(keys.ofOutcome(entry.getOutcome().getVersion()), entry.toByteArray());
    }

    @Nullable
    WriteOutcome findOutcome(ByteString idempotencyId) {
        return outcomesById.get(idempotencyId);
    }

    /** Returns the version of the outcome that was dropped to make room, or 0. */
    long add(ByteString idempotencyId, WriteOutcome outcome) {
        outcomesById.put(idempotencyId, outcome);
        if (outcomesById.size() <= MAX_OUTCOME_COUNT) {
            return 0;
        }
        Map.Entry<ByteString, WriteOutcome> oldest = requireNonNull(outcomesById.firstEntry());
        remove(oldest.getKey());
        return oldest.getValue().getVersion();
    }

    void remove(ByteString idempotencyId) {
        WriteOutcome removed = outcomesById.remove(idempotencyId);
        if (removed != null && removed.getVersion() <= checkpointVersion) {
            deletions.delete(keys.ofOutcome(removed.getVersion()));
        }
    }

    /** Adds the changes since the last call to {@code batch}. {@code version} is the state's current one. */
    void writeChanges(Batch batch, long version) {
        batch.addAll(deletions);
        deletions = new Batch();
        for (Map.Entry<ByteString, WriteOutcome> entry : outcomesById.reversed().entrySet()) {
            if (entry.getValue().getVersion() <= checkpointVersion) {
                break;
            }
            putStored(
                    batch,
                    keys,
                    MetadataSnapshotChunk.RecordedOutcome.newBuilder()
                            .setIdempotencyId(entry.getKey())
                            .setOutcome(entry.getValue())
                            .build());
        }
        checkpointVersion = version;
    }
}
