package dev.windlass.components.contraction.heights;

import dev.windlass.api.Headroom;

/** How much a slice of a large removal does in one superstep. More work makes supersteps longer and so leaves fewer to spare, which regulates it. */
final class Pace {
    private static final int SPARE_FOR_FULL_PACE = 16;

    /** A pass with fewer to spare is taken to have so many. That is 10 to 30 ms of work in each superstep. */
    private static final int LEAST_SPARE = 2;

    private Pace() {}

    /** Returns one partition's share of the most that a thread may do. It is never 0. */
    static int ofSlice(Headroom room, int mostForThread) {
        return Math.ceilDiv(
                mostForThread * Math.clamp(room.spareSupersteps(), LEAST_SPARE, SPARE_FOR_FULL_PACE),
                SPARE_FOR_FULL_PACE * room.partitionsPerThread());
    }
}
