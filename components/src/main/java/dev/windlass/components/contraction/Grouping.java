package dev.windlass.components.contraction;

import dev.windlass.api.KeyedRows;
import java.util.function.IntToLongFunction;

/** Sorts the numbers from 0 up to a count into groups, by a key. */
final class Grouping {
    static final int END = -1;

    /** Each key, and the first number in its group plus one. */
    private final KeyedRows groups = new KeyedRows(2);

    private final int[] next;

    Grouping(int count, IntToLongFunction keys) {
        next = new int[count];
        groups.reserve(count / 2);
        for (int number = count - 1; number >= 0; number--) {
            int group = groups.insert(keys.applyAsLong(number));
            next[number] = first(group);
            groups.set(group, 1, number + 1L);
        }
    }

    int groups() {
        return groups.size();
    }

    long key(int group) {
        return groups.get(group, 0);
    }

    int first(int group) {
        return (int) groups.get(group, 1) - 1;
    }

    /** Returns the next number in the same group, or {@link #END}. */
    int next(int number) {
        return next[number];
    }
}
