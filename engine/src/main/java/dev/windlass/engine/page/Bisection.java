package dev.windlass.engine.page;

import java.util.function.IntPredicate;

/** Searches anything that is numbered and sorted. */
public final class Bisection {
    private Bisection() {}

    /** Returns the first number below {@code size} that passes a test, which all later ones do too, or else the size. */
    public static int first(int size, IntPredicate test) {
        int low = 0;
        int high = size;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (test.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
