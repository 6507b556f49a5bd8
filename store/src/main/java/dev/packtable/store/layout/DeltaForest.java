package dev.packtable.store.layout;

import dev.packtable.store.support.ScratchSpace;
import java.nio.IntBuffer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/** Orders entries so that each delta follows its base closely. */
public final class DeltaForest {
    private static final int NONE = -1;

    private DeltaForest() {}

    /** Returns the selected entries below {@code count} in depth-first preorder. An entry with a negative base key is a root. */
    public static IntBuffer computePreorder(
            ScratchSpace scratch, int count, IntUnaryOperator baseKeys, IntPredicate isSelected) {
        IntBuffer lastChild = scratch.allocateInts(count + 1, _ -> NONE);
        IntBuffer previousSibling = scratch.allocateInts(count);
        for (int entry = 0; entry < count; entry++) {
            int base = baseKeys.applyAsInt(entry);
            int parent = base < 0 ? count : base;
            previousSibling.put(entry, lastChild.get(parent));
            lastChild.put(parent, entry);
        }
        IntBuffer order = scratch.allocateInts(count);
        IntBuffer stack = scratch.allocateInts(count + 1).put(0, count);
        int visitedCount = 0;
        for (int stackSize = 1; stackSize > 0; ) {
            int parent = stack.get(--stackSize);
            if (parent != count) {
                visitedCount++;
                if (isSelected.test(parent)) {
                    order.put(parent);
                }
            }
            for (int child = lastChild.get(parent); child != NONE; child = previousSibling.get(child)) {
                stack.put(stackSize++, child);
            }
        }
        if (visitedCount != count) {
            throw new IllegalStateException((count - visitedCount) + " entries depend on a delta cycle");
        }
        return order.flip();
    }
}
