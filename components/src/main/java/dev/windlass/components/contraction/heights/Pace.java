package dev.windlass.components.contraction.heights;

import dev.windlass.api.Headroom;

/** How much a slice of a large removal does in one superstep. More work makes supersteps longer and so leaves fewer to spare, which regulates it. */
enum Pace {
    /** Even the least is 10 to 30 ms of work in each superstep, so such a slice pauses in a pass that has no time. */
    STEADY(2, 16),

    /** It has time in every window, and does much at once then, since large reads cost less for each account. Otherwise it does next to nothing. */
    URGENT(0, 96);

    /** The usual amount is for so many spare supersteps. */
    private static final int USUAL_SPARE = 16;

    /** Without time to spare, it still does this part of the usual amount. */
    private static final int LEAST_DIVISOR = 64;

    private final int leastSpare;
    private final int mostSpare;

    Pace(int leastSpare, int mostSpare) {
        this.leastSpare = leastSpare;
        this.mostSpare = mostSpare;
    }

    /** Returns one partition's share of a thread's work, given the usual amount of that. It is never 0. */
    int shareOf(Headroom room, int usualForThread) {
        int byTime = usualForThread * Math.clamp(room.spareSupersteps(), leastSpare, mostSpare) / USUAL_SPARE;
        return Math.ceilDiv(Math.max(byTime, usualForThread / LEAST_DIVISOR), room.partitionsPerThread());
    }
}
