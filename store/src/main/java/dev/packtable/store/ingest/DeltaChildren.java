package dev.packtable.store.ingest;

import dev.packtable.store.ObjectId;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.support.MemoryBudget;
import dev.packtable.store.support.MemoryBudget.Item;
import dev.packtable.store.support.ScratchSpace;
import java.nio.IntBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;

/** The deltas of a pack, by base, as linked lists. One thread adds; then any thread may take. */
final class DeltaChildren {
    private static final int NONE = -1;

    private final MemoryBudget.Reservation reservation;
    private final IntBuffer lastByEntry;
    private final Map<ObjectId, Integer> lastById = new ConcurrentHashMap<>();
    private final IntBuffer previousSibling;

    DeltaChildren(SpooledPack pack, int entryCount) {
        ScratchSpace scratch = pack.getScratch();
        reservation = pack.getReservation();
        lastByEntry = scratch.allocateInts(entryCount, _ -> NONE);
        previousSibling = scratch.allocateInts(entryCount);
    }

    void addByEntry(int base, int delta) {
        previousSibling.put(delta, lastByEntry.get(base));
        lastByEntry.put(base, delta);
    }

    void addById(ObjectId baseId, int delta) {
        int sibling = Objects.requireNonNullElse(lastById.put(baseId, delta), NONE);
        previousSibling.put(delta, sibling);
    }

    /** Passes the deltas against an object to {@code visitor}. If two objects have one ID, only one gets its deltas. */
    void takeChildren(int baseKey, ObjectId baseId, IntConsumer visitor) {
        if (baseKey >= 0) {
            visitList(lastByEntry.get(baseKey), visitor);
        }
        visitList(Objects.requireNonNullElse(lastById.remove(baseId), NONE), visitor);
    }

    /** Returns the IDs whose deltas nobody has taken, and reserves the memory to look them up. */
    List<ObjectId> listMissingBases() {
        reservation.growTo(Item.EXTERNAL_REFERENCE, lastById.size());
        return List.copyOf(lastById.keySet());
    }

    private void visitList(int last, IntConsumer visitor) {
        for (int delta = last; delta != NONE; delta = previousSibling.get(delta)) {
            visitor.accept(delta);
        }
    }
}
