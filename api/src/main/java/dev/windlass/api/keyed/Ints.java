package dev.windlass.api.keyed;

import java.util.Arrays;
import java.util.BitSet;

/** A growable list of slots. */
final class Ints {
    private int[] values = new int[16];
    private int size;

    void add(int value) {
        if (size == values.length) {
            values = Arrays.copyOf(values, size + size / 2);
        }
        values[size++] = value;
    }

    int get(int index) {
        return values[index];
    }

    int size() {
        return size;
    }

    /** Returns each value once, in ascending order. All are below {@code limit}. */
    int[] sortedDistinct(int limit) {
        if (size < limit / 512) {
            return Arrays.stream(values, 0, size).sorted().distinct().toArray();
        }
        BitSet present = new BitSet(limit);
        for (int index = 0; index < size; index++) {
            present.set(values[index]);
        }
        return present.stream().toArray();
    }
}
