package dev.windlass.engine.sets;

import dev.windlass.api.HeapGate;
import java.util.Arrays;

/** Sorts longs that are not negative, without a branch that depends on them. The JDK's sort mispredicts about every other comparison. */
final class RankSort {
    private static final int MAX_DIGIT_BITS = 11;
    /** Fewer do not pay for a radix sort's counters. */
    private static final int LEAST_FOR_RADIX = 1_024;
    /** Merging so many ascending stretches costs about as much as a radix sort. */
    private static final int MAX_STRETCHES = 128;

    private final int[] ends = new int[MAX_STRETCHES + 1];
    private long[] spare = {};

    /** The lowest {@code orderedBits} need only be sorted in so far as longs that differ in nothing else keep their order. */
    void sort(long[] ranks, int from, int to, int orderedBits) {
        if (spare.length < to) {
            spare = HeapGate.newLongs(ranks.length);
        }
        int stretches = findStretches(ranks, from, to);
        if (stretches <= MAX_STRETCHES) {
            merge(ranks, from, 0, stretches, ranks, spare);
        } else if (to - from < LEAST_FOR_RADIX) {
            Arrays.sort(ranks, from, to);
        } else {
            sortByDigits(ranks, from, to, orderedBits);
        }
    }

    private int findStretches(long[] ranks, int from, int to) {
        int count = 0;
        for (int at = from + 1; at < to && count < MAX_STRETCHES; at++) {
            if (ranks[at] < ranks[at - 1]) {
                ends[count++] = at;
            }
        }
        ends[count] = to;
        return count + 1;
    }

    /** Merges some stretches into {@code target}. It halves their longs and not their number, so a long one is merged only once or twice. */
    private void merge(long[] ranks, int from, int firstStretch, int endStretch, long[] target, long[] other) {
        int to = ends[endStretch - 1];
        if (endStretch - firstStretch == 1) {
            System.arraycopy(ranks, from, target, from, to - from);
            return;
        }
        int split = firstStretch + 1;
        while (split < endStretch - 1 && ends[split - 1] + ends[split] < from + to) {
            split++;
        }
        merge(ranks, from, firstStretch, split, /* target= */ other, /* other= */ target);
        merge(ranks, ends[split - 1], split, endStretch, /* target= */ other, /* other= */ target);
        mergeTwo(other, from, ends[split - 1], to, target);
    }

    /** Each step waits for the load before it, so it works from both ends at once. */
    private static void mergeTwo(long[] in, int from, int middle, int to, long[] out) {
        int left = from;
        int right = middle;
        int lastLeft = middle - 1;
        int lastRight = to - 1;
        int next = from;
        for (int last = to - 1; left < lastLeft && right < lastRight; next++, last--) {
            long difference = in[right] - in[left];
            long isLess = difference >> (Long.SIZE - 1);
            out[next] = in[left] + (difference & isLess);
            right -= (int) isLess;
            left += 1 + (int) isLess;
            difference = in[lastRight] - in[lastLeft];
            isLess = difference >> (Long.SIZE - 1);
            out[last] = in[lastRight] - (difference & isLess);
            lastLeft += (int) isLess;
            lastRight -= 1 + (int) isLess;
        }
        while (left <= lastLeft && right <= lastRight) {
            out[next++] = in[right] < in[left] ? in[right++] : in[left++];
        }
        System.arraycopy(in, left, out, next, lastLeft + 1 - left);
        System.arraycopy(in, right, out, next, lastRight + 1 - right);
    }

    private void sortByDigits(long[] ranks, int from, int to, int orderedBits) {
        long anyBits = 0;
        for (int at = from; at < to; at++) {
            anyBits |= ranks[at];
        }
        int width = Math.max(1, Bits.widthOf(anyBits) - orderedBits);
        int digitBits = Math.ceilDiv(width, 2 * Math.ceilDiv(width, 2 * MAX_DIGIT_BITS));
        int[] places = new int[1 << digitBits];
        for (int shift = orderedBits; shift < orderedBits + width; shift += 2 * digitBits) {
            sortByDigit(ranks, spare, from, to, shift, places);
            sortByDigit(spare, ranks, from, to, Math.min(Long.SIZE - 1, shift + digitBits), places);
        }
    }

    private static void sortByDigit(long[] in, long[] out, int from, int to, int shift, int[] places) {
        int mask = places.length - 1;
        Arrays.fill(places, 0);
        for (int at = from; at < to; at++) {
            places[(int) (in[at] >>> shift) & mask]++;
        }
        for (int digit = 0, place = from; digit < places.length; digit++) {
            place += places[digit];
            places[digit] = place - places[digit];
        }
        for (int at = from; at < to; at++) {
            out[places[(int) (in[at] >>> shift) & mask]++] = in[at];
        }
    }
}
