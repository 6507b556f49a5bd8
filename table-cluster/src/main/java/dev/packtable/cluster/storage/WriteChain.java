package dev.packtable.cluster.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Detects a gap in a store's writes. RocksDB opens without an error after it has lost the end of its manifest, or an older
 * write-ahead log, and then holds the newest writes but not all earlier ones. Not thread-safe.
 *
 * <p>Each write puts a marker and deletes that of the previous write. A gap loses one such delete, so two markers remain.
 * A gap that includes the first marker of the chain loses the start record, which each marker refers to.
 */
final class WriteChain {
    private static final byte[] START_KEY = {0, 0, 0};
    private static final byte[] MARKER_PREFIX = {0, 0, 1};
    private static final byte[] MARKER_END_KEY = {0, 0, 2};

    private record Marker(long sequence, long startSequence) {}

    private final FlushableStore store;
    private final List<Marker> markers = new ArrayList<>();
    private long startSequence;

    WriteChain(FlushableStore store) {
        this.store = store;
        byte[] start = store.get(START_KEY);
        startSequence = start == null ? -1 : ByteBuffer.wrap(start).getLong();
        store.scan(
                MARKER_PREFIX,
                MARKER_END_KEY,
                (key, value) -> markers.add(new Marker(
                        ByteBuffer.wrap(key).getLong(MARKER_PREFIX.length),
                        ByteBuffer.wrap(value).getLong())));
    }

    boolean hasGap() {
        return markers.size() > 1 || markers.stream().anyMatch(marker -> marker.startSequence() > startSequence);
    }

    /**
     * Starts a new chain unless this one is intact and ends at {@code storedSequence}. Releases up to 0.2.0 write no
     * markers. The start record is flushed after their writes, so a manifest that loses those loses it too.
     */
    void resumeAt(long storedSequence) {
        if (hasGap() || markers.isEmpty() || markers.getFirst().sequence() != storedSequence) {
            startSequence = storedSequence;
            store.writeAndFlush(addMarker(new Batch().put(START_KEY, encodeSequence(startSequence)), startSequence));
        }
    }

    /** Adds the marker of {@code sequence} to {@code batch}, which must be the store's next write. */
    Batch addMarker(Batch batch, long sequence) {
        markers.forEach(marker -> batch.delete(toMarkerKey(marker.sequence())));
        batch.put(toMarkerKey(sequence), encodeSequence(startSequence));
        markers.clear();
        markers.add(new Marker(sequence, startSequence));
        return batch;
    }

    private static byte[] toMarkerKey(long sequence) {
        return ByteBuffer.allocate(MARKER_PREFIX.length + Long.BYTES)
                .put(MARKER_PREFIX)
                .putLong(sequence)
                .array();
    }

    private static byte[] encodeSequence(long sequence) {
        return ByteBuffer.allocate(Long.BYTES).putLong(sequence).array();
    }
}
