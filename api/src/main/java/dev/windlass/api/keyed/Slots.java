package dev.windlass.api.keyed;

import dev.windlass.api.HeapGate;
import dev.windlass.api.Rows;
import java.util.Arrays;
import java.util.BitSet;

/** A growable list of slots. */
final class Slots {
    private int[] values = new int[16];
    private int size;

    /** Adds rows of zeros, to be filled in by slot. */
    static void addRows(Rows rows, int count) {
        rows.reserve(count);
        for (int added = 0; added < count; added++) {
            rows.add();
        }
    }

    void add(int value) {
        if (size == values.length) {
            values = HeapGate.copyOf(values, size + size / 2);
        }
        values[size++] = value;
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
