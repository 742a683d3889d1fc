package dev.windlass.engine.sets;

import dev.windlass.api.HeapGate;
import java.util.Arrays;

/**
 * Sorts longs that are not negative, by dealing them into about as many buckets. The JDK would merge sorted stretches, whose comparisons
 * cannot be predicted. One thread at a time uses it.
 */
final class BucketSort {
    private static final int FEW = 24;

    private long[] dealt = {};
    private int[] starts = {};

    void sort(long[] values, int from, int to) {
        if (to - from > FEW) {
            deal(values, from, to);
        }
        insertEach(values, from, to);
    }

    /** Distributes the values over buckets, so that each is out of order only with the few that share its bucket. */
    private void deal(long[] values, int from, int to) {
        long least = Long.MAX_VALUE;
        long most = 0;
        for (int i = from; i < to; i++) {
            least = Math.min(least, values[i]);
            most = Math.max(most, values[i]);
        }
        int bucketBits = Bits.widthOf(to - from - 1);
        int shift = Math.max(0, Bits.widthOf(most - least) - bucketBits - 1);
        if (dealt.length < to - from) {
            starts = HeapGate.newInts(2 << bucketBits);
            dealt = HeapGate.newLongs(1 << bucketBits);
        }
        int fullest = count(values, from, to, least, shift, (int) ((most - least) >>> shift) + 1);
        move(values, from, to, least, shift);
        if (fullest > FEW && shift > 0) {
            dealFullBuckets(values, from, to, least, shift);
        }
    }

    /** Finds where each bucket starts, and returns the size of the fullest. */
    private int count(long[] values, int from, int to, long least, int shift, int buckets) {
        Arrays.fill(starts, 0, buckets, 0);
        for (int i = from; i < to; i++) {
            starts[(int) ((values[i] - least) >>> shift)]++;
        }
        int fullest = 0;
        for (int bucket = 0, start = 0; bucket < buckets; bucket++) {
            int size = starts[bucket];
            starts[bucket] = start;
            start += size;
            fullest = Math.max(fullest, size);
        }
        return fullest;
    }

    private void move(long[] values, int from, int to, long least, int shift) {
        for (int i = from; i < to; i++) {
            dealt[starts[(int) ((values[i] - least) >>> shift)]++] = values[i];
        }
        System.arraycopy(dealt, 0, values, from, to - from);
    }

    private void dealFullBuckets(long[] values, int from, int to, long least, int shift) {
        for (int start = from, end; start < to; start = end) {
            long bucket = (values[start] - least) >>> shift;
            for (end = start + 1; end < to && (values[end] - least) >>> shift == bucket; ) {
                end++;
            }
            if (end - start > FEW) {
                deal(values, start, end);
            }
        }
    }

    private static void insertEach(long[] values, int from, int to) {
        for (int next = from + 1; next < to; next++) {
            long value = values[next];
            if (values[next - 1] > value) {
                int place = next;
                do {
                    values[place] = values[place - 1];
                    place--;
                } while (place > from && values[place - 1] > value);
                values[place] = value;
            }
        }
    }
}
