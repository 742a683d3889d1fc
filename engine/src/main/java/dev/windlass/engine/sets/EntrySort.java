package dev.windlass.engine.sets;

import dev.windlass.api.HeapGate;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Sorts entries by dealing them into about as many buckets as there are entries, by key and then by value. Keys are mostly spread
 * evenly, so one round leaves almost nothing to compare. That is also quicker than a merge, whose comparisons cannot be predicted.
 */
final class EntrySort {
    private static final int FEW = 24;
    private static final int MAX_BUCKET_BITS = 17;

    private Entries entries = new Entries();
    private int[] order = {};
    private int[] spare = {};

    /** Returns the numbers of the entries in their order, in an array that may be longer and is used again by the next call. */
    int[] orderOf(Entries unsorted) {
        entries = unsorted;
        if (order.length < entries.size) {
            order = HeapGate.newInts(entries.keys.length);
            spare = HeapGate.newInts(entries.keys.length);
        }
        for (int i = 0; i < entries.size; i++) {
            order[i] = i;
        }
        if (entries.size > FEW) {
            deal(0, entries.size);
        }
        insertEach();
        return order;
    }

    /** Leaves each entry of a range at most a {@link #FEW} places from its own. */
    private void deal(int from, int to) {
        if (!dealBy(entries.keys, from, to) && !dealBy(entries.values, from, to)) {
            sortByText(from, to);
        }
    }

    /** Does nothing and returns false if the column is the same in the whole range. */
    private boolean dealBy(long[] column, int from, int to) {
        long least = Long.MAX_VALUE;
        long most = Long.MIN_VALUE;
        for (int rank = from; rank < to; rank++) {
            least = Math.min(least, column[order[rank]]);
            most = Math.max(most, column[order[rank]]);
        }
        if (least == most) {
            return false;
        }
        int bucketBits = Math.min(MAX_BUCKET_BITS, Bits.widthOf(to - from) + 1);
        int shift = Math.max(0, Bits.widthOf(most - least) - bucketBits);
        int[] starts = new int[(int) ((most - least) >>> shift) + 2];
        for (int rank = from; rank < to; rank++) {
            starts[(int) ((column[order[rank]] - least) >>> shift) + 1]++;
        }
        int largest = 0;
        starts[0] = from;
        for (int bucket = 1; bucket < starts.length; bucket++) {
            largest = Math.max(largest, starts[bucket]);
            starts[bucket] += starts[bucket - 1];
        }
        for (int rank = from; rank < to; rank++) {
            spare[starts[(int) ((column[order[rank]] - least) >>> shift)]++] = order[rank];
        }
        System.arraycopy(spare, from, order, from, to - from);
        if (largest > FEW) {
            dealLarge(from, starts);
        }
        return true;
    }

    private void dealLarge(int from, int[] bucketEnds) {
        int start = from;
        for (int end : bucketEnds) {
            if (end - start > FEW) {
                deal(start, end);
            }
            start = end;
        }
    }

    private void sortByText(int from, int to) {
        byte[][] texts = entries.texts;
        int[] sorted = IntStream.range(from, to)
                .mapToObj(rank -> order[rank])
                .sorted((left, right) -> Arrays.compareUnsigned(texts[left], texts[right]))
                .mapToInt(Integer::intValue)
                .toArray();
        System.arraycopy(sorted, 0, order, from, sorted.length);
    }

    private void insertEach() {
        for (int rank = 1; rank < entries.size; rank++) {
            int entry = order[rank];
            int place = rank;
            for (; place > 0 && entries.compare(order[place - 1], entries, entry) > 0; place--) {
                order[place] = order[place - 1];
            }
            order[place] = entry;
        }
    }
}
