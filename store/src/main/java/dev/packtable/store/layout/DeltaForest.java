package dev.packtable.store.layout;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** Orders entries so that each delta follows its base closely. */
public final class DeltaForest {
    private static final int NONE = -1;

    private DeltaForest() {}

    /** Returns the entries below {@code count} in depth-first preorder. An entry with a negative base key is a root. */
    public static int[] computePreorder(int count, IntUnaryOperator baseKeys) {
        int[] lastChild = new int[count + 1];
        int[] previousSibling = new int[count];
        Arrays.fill(lastChild, NONE);
        for (int entry = 0; entry < count; entry++) {
            int base = baseKeys.applyAsInt(entry);
            int parent = base < 0 ? count : base;
            previousSibling[entry] = lastChild[parent];
            lastChild[parent] = entry;
        }
        IntArrayList order = new IntArrayList(count);
        IntArrayList stack = IntArrayList.of(count);
        while (!stack.isEmpty()) {
            int parent = stack.popInt();
            if (parent != count) {
                order.add(parent);
            }
            for (int child = lastChild[parent]; child != NONE; child = previousSibling[child]) {
                stack.push(child);
            }
        }
        if (order.size() != count) {
            throw new IllegalStateException((count - order.size()) + " entries depend on a delta cycle");
        }
        return order.elements();
    }
}
