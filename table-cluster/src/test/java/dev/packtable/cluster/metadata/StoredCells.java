package dev.packtable.cluster.metadata;

import dev.packtable.cluster.storage.StoreReader;
import java.util.concurrent.atomic.AtomicLong;

/** Reads the cells of all groups from a Raft store, without their summaries. */
public final class StoredCells {
    private static final int KIND_OFFSET = 1 + Integer.BYTES;

    private StoredCells() {}

    public static long sumSizeBytes(StoreReader store) {
        byte cellKind = new StateKeys(1).ofFirstCell()[KIND_OFFSET];
        AtomicLong sizeBytes = new AtomicLong();
        store.scan(new byte[] {StateKeys.PREFIX}, new byte[] {StateKeys.PREFIX + 1}, (key, value) -> {
            if (key[KIND_OFFSET] == cellKind) {
                sizeBytes.addAndGet(
                        MetadataState.getSizeBytes(StateKeys.decodeCell(StateKeys.decodeCellKey(key), value)));
            }
            return true;
        });
        return sizeBytes.get();
    }
}
