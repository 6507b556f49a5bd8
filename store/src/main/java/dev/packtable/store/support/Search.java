package dev.packtable.store.support;

import java.util.function.IntPredicate;

/** Binary search over anything that has indexes. */
public final class Search {
    private Search() {}

    /** Returns the lowest index for which the monotonic {@code predicate} holds, or {@code count} if there is none. */
    public static int findFirst(int count, IntPredicate predicate) {
        int low = 0;
        int high = count;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (predicate.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
