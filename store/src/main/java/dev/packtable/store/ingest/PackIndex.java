package dev.packtable.store.ingest;

import dev.packtable.store.format.ContentReader;
import dev.packtable.store.index.ObjectIndex;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.runtime.Parallel;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import org.eclipse.jgit.lib.ObjectId;

/** Finds the entries of a resolved pack by object ID. Immutable. It holds entry indexes only, at 8 to 16 bytes each. */
final class PackIndex {
    static final int NOT_FOUND = -1;

    private final SpooledPack pack;
    private final int[] slots;
    private final BitSet distinctEntries = new BitSet();
    private final int hashSeed;

    private PackIndex(SpooledPack pack) {
        this.pack = pack;
        hashSeed = pack.getRuntime().getRandom().nextInt();
        slots = new int[HashCommon.arraySize(pack.getEntryCount() + 1, 0.5f)];
        Arrays.fill(slots, NOT_FOUND);
    }

    static PackIndex build(SpooledPack pack) {
        PackIndex index = new PackIndex(pack);
        index.addEntries();
        return index;
    }

    private void addEntries() {
        ContentReader reader = pack.createReader();
        for (int entry = 0; entry < pack.getEntryCount(); entry++) {
            int slot = findSlot(pack.getId(entry));
            int first = slots[slot];
            if (first == NOT_FOUND) {
                slots[slot] = entry;
                distinctEntries.set(entry);
            } else if (pack.getType(first) != pack.getType(entry)
                    || !reader.read(first).equals(reader.read(entry))) {
                throw DuplicateChecker.createCollisionError(pack.getId(entry));
            }
        }
    }

    SpooledPack getPack() {
        return pack;
    }

    /** Returns the first entry with {@code id}, or {@link #NOT_FOUND}. */
    int findEntry(ObjectId id) {
        return slots[findSlot(id)];
    }

    /** Returns the first entry of each ID. */
    BitSet getDistinctEntries() {
        return (BitSet) distinctEntries.clone();
    }

    /** Passes {@code entries} and their IDs to {@code task} in parallel batches. Each batch covers a narrow range of IDs. */
    void forEachIdBatch(BitSet entries, BiConsumer<int[], List<ObjectId>> task) {
        long[] sortKeys = entries.stream()
                .mapToLong(entry -> ((long) pack.getIdPrefix(entry) << Integer.SIZE) | entry)
                .toArray();
        Arrays.parallelSort(sortKeys);
        Parallel.forEachBatch(pack.getRuntime(), sortKeys.length, ObjectIndex.BATCH_SIZE, (start, end) -> {
            int[] batch = Arrays.stream(sortKeys, start, end)
                    .mapToInt(key -> (int) key)
                    .toArray();
            task.accept(batch, Arrays.stream(batch).mapToObj(pack::getId).toList());
        });
    }

    private int findSlot(ObjectId id) {
        int slot = HashCommon.murmurHash3(id.hashCode() ^ hashSeed) & (slots.length - 1);
        while (slots[slot] != NOT_FOUND && !pack.hasId(slots[slot], id)) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }
}
