package dev.packtable.store.ingest;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import org.eclipse.jgit.lib.ObjectId;

/** The deltas of a pack, by base, as linked lists. One thread adds; then any thread may take. */
final class DeltaChildren {
    private static final int NONE = -1;

    private final IntList lastByEntry = new IntArrayList();
    private final Map<ObjectId, Integer> lastById = new ConcurrentHashMap<>();
    private final IntList previousSibling = new IntArrayList();

    void addEntry() {
        lastByEntry.add(NONE);
        previousSibling.add(NONE);
    }

    void addByEntry(int base, int delta) {
        previousSibling.set(delta, lastByEntry.set(base, delta));
    }

    void addById(ObjectId baseId, int delta) {
        int sibling = Objects.requireNonNullElse(lastById.put(baseId, delta), NONE);
        previousSibling.set(delta, sibling);
    }

    /** Passes the deltas against an object to {@code visitor}. If two objects have one ID, only one gets its deltas. */
    void takeChildren(int baseKey, ObjectId baseId, IntConsumer visitor) {
        if (baseKey >= 0) {
            visitList(lastByEntry.getInt(baseKey), visitor);
        }
        visitList(Objects.requireNonNullElse(lastById.remove(baseId), NONE), visitor);
    }

    /** Returns the IDs whose deltas nobody has taken. */
    List<ObjectId> listMissingBases() {
        return List.copyOf(lastById.keySet());
    }

    private void visitList(int last, IntConsumer visitor) {
        for (int delta = last; delta != NONE; delta = previousSibling.getInt(delta)) {
            visitor.accept(delta);
        }
    }
}
