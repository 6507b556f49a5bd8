package dev.packtable.store.ingest;

import dev.packtable.store.ObjectId;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.index.ObjectIndex;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.runtime.Parallel;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Finds the entries of a resolved pack by object ID. Thread-safe. It holds entry indexes only, in scratch space. */
final class PackIndex {
    static final int NOT_FOUND = -1;

    private final SpooledPack pack;
    private final IntBuffer slots;
    private final BitSet distinctEntries = new BitSet();
    private boolean hasAddedEmptyTree;
    private final int hashSeed;

    private PackIndex(SpooledPack pack) {
        this.pack = pack;
        hashSeed = pack.getRuntime().getRandom().nextInt();
        slots = pack.getScratch().allocateInts(HashCommon.arraySize(pack.getEntryCount() + 1, 0.5f), _ -> NOT_FOUND);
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
            int first = slots.get(slot);
            if (first == NOT_FOUND) {
                slots.put(slot, entry);
                distinctEntries.set(entry);
            } else if (pack.getType(first) != pack.getType(entry)
                    || !reader.read(first).equals(reader.read(entry))) {
                throw DuplicateChecker.createCollisionError(pack.getId(entry));
            }
        }
    }

    /** Adds the empty tree, or returns false if the pack has it. No other call may overlap this one. */
    boolean tryAddEmptyTree() {
        if (findEntry(pack.getObjectFormat().getEmptyTreeId()) != NOT_FOUND) {
            return false;
        }
        int entry = pack.getEntryCount();
        pack.addEmptyTree();
        slots.put(findSlot(pack.getId(entry)), entry);
        distinctEntries.set(entry);
        hasAddedEmptyTree = true;
        return true;
    }

    SpooledPack getPack() {
        return pack;
    }

    /** Returns the first entry with {@code id}, or {@link #NOT_FOUND}. */
    int findEntry(ObjectId id) {
        return slots.get(findSlot(id));
    }

    /** Returns the first entry of each ID. */
    BitSet getDistinctEntries() {
        return (BitSet) distinctEntries.clone();
    }

    /** Like {@link #getDistinctEntries}, without an entry that {@link #tryAddEmptyTree} has added. */
    BitSet getSentEntries() {
        return distinctEntries.get(0, pack.getEntryCount() - (hasAddedEmptyTree ? 1 : 0));
    }

    /** Passes {@code entries} and their IDs to {@code task} in parallel batches. Each batch covers a narrow range of IDs. */
    void forEachIdBatch(BitSet entries, BiConsumer<int[], List<ObjectId>> task) {
        LongBuffer sortKeys = pack.getScratch().allocateLongs(entries.cardinality());
        entries.stream().forEach(entry -> sortKeys.put(((long) pack.getIdPrefix(entry) << Integer.SIZE) | entry));
        pack.getScratch().sortLongs(sortKeys);
        Parallel.forEachBatch(pack.getRuntime(), sortKeys.limit(), ObjectIndex.BATCH_SIZE, (start, end) -> {
            int[] batch =
                    IntStream.range(start, end).map(i -> (int) sortKeys.get(i)).toArray();
            task.accept(batch, Arrays.stream(batch).mapToObj(pack::getId).toList());
        });
    }

    private int findSlot(ObjectId id) {
        int slot = HashCommon.murmurHash3(id.hashCode() ^ hashSeed) & (slots.limit() - 1);
        while (slots.get(slot) != NOT_FOUND && !pack.hasId(slots.get(slot), id)) {
            slot = (slot + 1) & (slots.limit() - 1);
        }
        return slot;
    }
}
