package dev.windlass.components.contraction.store;

import java.util.function.IntPredicate;

/** Binary searches over the rows of an archive. All rows after one that matches must match too. */
public final class RowSearch {
    private RowSearch() {}

    /** Returns the first row from {@code from} that matches, or else {@code to}. */
    public static int firstMatch(int from, int to, IntPredicate matches) {
        int low = from;
        int high = to;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (matches.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Like {@link #firstMatch}, but reads fewer blocks if the match is near the start. */
    public static int firstMatchNear(int from, int to, IntPredicate matches) {
        long reach = 1;
        while (from + reach < to && !matches.test((int) (from + reach))) {
            reach *= 2;
        }
        return firstMatch((int) (from + reach / 2), (int) Math.min(to, from + reach), matches);
    }
}
