package dev.packtable.store.support;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.LongBuffer;

/** A hash map of fixed capacity from {@code int} keys to array indexes. Threads may read at once while none writes. */
public final class ScratchIntMap {
    /** A slot is 0, or has a key in its high half and that key's index plus 1 in its low half. */
    private final LongBuffer slots;

    public ScratchIntMap(ScratchSpace scratch, int capacity) {
        slots = scratch.allocateLongs(HashCommon.arraySize(capacity, Hash.DEFAULT_LOAD_FACTOR));
    }

    public void put(int key, int index) {
        slots.put(findSlot(key), ((long) key << Integer.SIZE) | (index + 1));
    }

    public int getOrDefault(int key, int defaultValue) {
        long slot = slots.get(findSlot(key));
        return slot == 0 ? defaultValue : (int) slot - 1;
    }

    private int findSlot(int key) {
        int mask = slots.limit() - 1;
        int slot = HashCommon.murmurHash3(key) & mask;
        while (slots.get(slot) != 0 && (int) (slots.get(slot) >>> Integer.SIZE) != key) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }
}
