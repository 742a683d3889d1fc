package dev.windlass.components.contraction.split;

import dev.windlass.api.LoopContext;
import dev.windlass.api.Superstep;

/**
 * How much of a pass retractions may take in each partition, counted in entries of the link store. It never changes a result. Short
 * windows and small heaps get less than the most.
 *
 * @param smallRing a ring below this size is joined anew as a whole
 * @param firstHeat how far a search goes before a bypass will do, which makes paths slower to read
 */
public record Effort(int smallRing, int firstHeat, int mostForRepair, int mostForSlice) {
    public static final Effort DEFAULT = new Effort(16, 300, 1 << 20, 1 << 17);

    /** What a root's children tell of its rank is right for this size, so no ring shrinks below it. */
    public static final int LEAST_SMALL_RING = 8;

    /** Finding an account's set costs about as much as testing this many of its links. */
    static final int ENTRIES_PER_ACCOUNT = 8;

    private static final int HEAP_BYTES_PER_ENTRY = 128;

    /** All removed links are tested at once, and each then takes the heap of this many. */
    static final int ENTRIES_PER_REMOVED_LINK = 4;

    /** With eight partitions on a node, a slice in each window takes about a tenth of a core. */
    private static final int SLICE_ENTRIES_PER_MILLI = 32;

    private static final int LEAST_SLICE_MILLIS = 32;
    private static final int SLOWER_WHEN_BEHIND = 4;

    /** A repair that is given up costs a rebuild, so it may be worth some short windows. */
    private static final int LEAST_REPAIR_MILLIS = 4_000;

    public Effort {
        if (smallRing < LEAST_SMALL_RING) {
            throw new IllegalArgumentException("A small ring has at least " + LEAST_SMALL_RING + " accounts");
        }
    }

    int forRepair(Superstep step, LoopContext context) {
        return within(mostForRepair, Math.max(LEAST_REPAIR_MILLIS, context.windowMillis()), step);
    }

    int forSlice(Superstep step, LoopContext context) {
        return within(
                mostForSlice,
                Math.max(
                        LEAST_SLICE_MILLIS,
                        context.windowMillis() / (step.headroom().isBehind() ? SLOWER_WHEN_BEHIND : 1)),
                step);
    }

    private static int within(int most, long millis, Superstep step) {
        return Math.clamp(
                Math.min(millis * SLICE_ENTRIES_PER_MILLI, step.headroom().heapBytes() / HEAP_BYTES_PER_ENTRY),
                1,
                most);
    }
}
