package dev.windlass.engine.sets;

import dev.windlass.api.HeapGate;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sorts entries by sorting one long for each: as many leading bits of its key and value as fit, and then its number. Entries that tie
 * are sorted again by themselves.
 */
final class EntrySort {
    private static final int FEW = 8;
    private static final long LOW_HALF = 0xffff_ffffL;

    private final BucketSort buckets = new BucketSort();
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
        numberBits = Bits.widthOf(Math.max(0, entries.size - 1));
        if (entries.size <= FEW) {
            for (int i = 0; i < entries.size; i++) {
                order[i] = i;
            }
            insertEach(0, entries.size);
        } else {
            sortByRanks(0, entries.size, entries.keys, entries.values, null);
        }
        return order;
    }

    /** The range of some longs, for each half by itself, since an address has few bits in each. */
    private record Spread(long leastHigh, long leastLow, int lowBits, int bits) {
        static Spread of(long[] values, int count) {
            long leastHigh = Long.MAX_VALUE;
            long mostHigh = Long.MIN_VALUE;
            long leastLow = Long.MAX_VALUE;
            long mostLow = 0;
            for (int i = 0; i < count; i++) {
                long high = values[i] >> Integer.SIZE;
                long low = values[i] & LOW_HALF;
                leastHigh = Math.min(leastHigh, high);
                mostHigh = Math.max(mostHigh, high);
                leastLow = Math.min(leastLow, low);
                mostLow = Math.max(mostLow, low);
            }
            int lowBits = Bits.widthOf(mostLow - leastLow);
            return new Spread(leastHigh, leastLow, lowBits, lowBits + Bits.widthOf(mostHigh - leastHigh));
        }

        /** Returns an unsigned number of {@link #bits} bits, in the same order. */
        long narrow(long value) {
            return ((value >> Integer.SIZE) - leastHigh) << lowBits | ((value & LOW_HALF) - leastLow);
        }
    }

    private void sort(int from, int to) {
        if (to - from <= FEW) {
            insertEach(from, to);
            return;
        }
        int[] numbers = Arrays.copyOfRange(order, from, to);
        long[] keys = HeapGate.newLongs(numbers.length);
        long[] values = HeapGate.newLongs(numbers.length);
        for (int i = 0; i < numbers.length; i++) {
            keys[i] = entries.keys[numbers[i]];
            values[i] = entries.values[numbers[i]];
        }
        sortByRanks(from, to, keys, values, numbers);
    }

    /**
     * Sorts a range of entries. The three arrays describe them from index 0 on. If {@code numbers} is null, each
     * entry's number is its index.
     */
    private void sortByRanks(int from, int to, long[] keys, long[] values, int @Nullable [] numbers) {
        Spread ofKeys = Spread.of(keys, to - from);
        Spread ofValues = Spread.of(values, to - from);
        rank(from, to, keys, ofKeys, values, ofValues);
        buckets.sort(ranks, from, to);
        listNumbers(from, to, numbers);
        int bits = ofKeys.bits + ofValues.bits;
        if (bits == 0 && entries.texts.size() > 1) {
            sortByText(from, to);
        } else if (bits > room() || (entries.texts.size() > 1 && doTiesDifferInText(from, to))) {
            sortTies(from, to);
        }
    }

    private void rank(int from, int to, long[] keys, Spread ofKeys, long[] values, Spread ofValues) {
        int keyCut = Math.max(0, ofKeys.bits - room());
        int valueBits = Math.clamp(room() - ofKeys.bits, 0, ofValues.bits);
        int valueCut = ofValues.bits - valueBits;
        long valueMask = (1L << valueBits) - 1;
        for (int i = 0; i < to - from; i++) {
            long key = ofKeys.narrow(keys[i]) >>> keyCut;
            long value = ofValues.narrow(values[i]) >>> valueCut & valueMask;
            ranks[from + i] = (key << valueBits | value) << numberBits | i;
        }
    }

    private void listNumbers(int from, int to, int @Nullable [] numbers) {
        int mask = (1 << numberBits) - 1;
        for (int place = from; place < to; place++) {
            order[place] = (int) ranks[place] & mask;
        }
        for (int place = from; numbers != null && place < to; place++) {
            order[place] = numbers[order[place]];
        }
    }

    private int room() {
        return Long.SIZE - 1 - numberBits;
    }

    /**
     * Tells whether any entries that tie have different texts. Ties are mostly repeats, which come at random, so it
     * does not branch on them.
     */
    private boolean doTiesDifferInText(int from, int to) {
        int[] texts = entries.textNumbers;
        long differences = 0;
        for (int place = from + 1, before = texts[order[from]]; place < to; place++) {
            int text = texts[order[place]];
            long tie = (((ranks[place] ^ ranks[place - 1]) >>> numberBits) - 1) >> (Long.SIZE - 1);
            differences |= tie & (text ^ before);
            before = text;
        }
        return differences != 0;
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
