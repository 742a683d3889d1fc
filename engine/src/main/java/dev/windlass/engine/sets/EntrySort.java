package dev.windlass.engine.sets;

import dev.windlass.api.HeapGate;
import java.util.Arrays;

/**
 * Sorts entries by sorting one long for each: as many leading bits of its key and value as fit, and then its number. The JDK sorts longs
 * with vector instructions, which beats a merge, whose comparisons cannot be predicted. Entries that tie are sorted again by themselves.
 */
final class EntrySort {
    private static final int FEW = 8;

    private Entries entries = new Entries(new Texts());
    private long[] ranks = {};
    private int[] order = {};
    private int numberBits;

    /** Returns the numbers of the entries in their order, in an array that may be longer and is used again by the next call. */
    int[] orderOf(Entries unsorted) {
        entries = unsorted;
        if (order.length < entries.size) {
            order = HeapGate.newInts(entries.keys.length);
            ranks = HeapGate.newLongs(entries.keys.length);
        }
        numberBits = Bits.widthOf(entries.size);
        for (int i = 0; i < entries.size; i++) {
            order[i] = i;
        }
        sort(0, entries.size);
        return order;
    }

    private void sort(int from, int to) {
        if (to - from <= FEW) {
            insertEach(from, to);
        } else if (rank(from, to)) {
            Arrays.sort(ranks, from, to);
            for (int place = from; place < to; place++) {
                order[place] = (int) (ranks[place] & ((1L << numberBits) - 1));
            }
            sortTies(from, to);
        } else {
            sortByText(from, to);
        }
    }

    /** Gives each entry of a range its long, unless all have the same key and value. */
    private boolean rank(int from, int to) {
        long leastKey = Long.MAX_VALUE;
        long mostKey = Long.MIN_VALUE;
        long leastValue = Long.MAX_VALUE;
        long mostValue = Long.MIN_VALUE;
        for (int place = from; place < to; place++) {
            leastKey = Math.min(leastKey, entries.keys[order[place]]);
            mostKey = Math.max(mostKey, entries.keys[order[place]]);
            leastValue = Math.min(leastValue, entries.values[order[place]]);
            mostValue = Math.max(mostValue, entries.values[order[place]]);
        }
        int room = Long.SIZE - 1 - numberBits;
        int keyWidth = Bits.widthOf(mostKey - leastKey);
        int valueWidth = Bits.widthOf(mostValue - leastValue);
        int keyCut = Math.max(0, keyWidth - room);
        int valueBits = Math.clamp(room - keyWidth, 0, valueWidth);
        long valueMask = (1L << valueBits) - 1;
        for (int place = from; place < to; place++) {
            int i = order[place];
            long key = (entries.keys[i] - leastKey) >>> keyCut;
            long value = (entries.values[i] - leastValue) >>> (valueWidth - valueBits) & valueMask;
            ranks[place] = (key << valueBits | value) << numberBits | i;
        }
        return keyWidth + valueWidth > 0;
    }

    private void sortTies(int from, int to) {
        for (int start = from, end; start < to; start = end) {
            long prefix = ranks[start] >>> numberBits;
            for (end = start + 1; end < to && ranks[end] >>> numberBits == prefix; ) {
                end++;
            }
            if (end - start > 1) {
                sort(start, end);
            }
        }
    }

    private void sortByText(int from, int to) {
        int[] sorted = Arrays.stream(order, from, to)
                .boxed()
                .sorted((left, right) -> entries.compare(left, entries, right))
                .mapToInt(Integer::intValue)
                .toArray();
        System.arraycopy(sorted, 0, order, from, sorted.length);
    }

    private void insertEach(int from, int to) {
        for (int next = from + 1; next < to; next++) {
            int entry = order[next];
            int place = next;
            for (; place > from && entries.compare(order[place - 1], entries, entry) > 0; place--) {
                order[place] = order[place - 1];
            }
            order[place] = entry;
        }
    }
}
