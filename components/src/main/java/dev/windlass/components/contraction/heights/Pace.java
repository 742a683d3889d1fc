package dev.windlass.components.contraction.heights;

import dev.windlass.api.Headroom;
import dev.windlass.api.Superstep;

/**
 * How much work a slice of a large removal does in one superstep. It grows with the number of spare supersteps. That regulates itself,
 * since more work makes supersteps longer and so leaves fewer to spare.
 */
enum Pace {
    /**
     * The pace of a removal that is not urgent. Even its minimum is 10 to 30 ms of work in each superstep, so its slice pauses in a
     * pass that has no time to spare.
     */
    STEADY(2, 16),

    /**
     * The pace of an urgent removal, which gets spare time in every window. It then does much at once, since large reads cost less
     * for each account. Without spare time it does almost nothing.
     */
    URGENT(0, 96);

    /** With this many spare supersteps, a slice does exactly the usual amount of work. */
    private static final int USUAL_SPARE = 16;

    /** Without time to spare, a slice still does 1/64 of the usual amount. */
    private static final int LEAST_DIVISOR = 64;

    /** Without time to spare, an urgent slice with a long queue reads in only one of this many supersteps. */
    private static final int RESTING_SUPERSTEPS = 8;

    private final int leastSpare;
    private final int mostSpare;

    Pace(int leastSpare, int mostSpare) {
        this.leastSpare = leastSpare;
        this.mostSpare = mostSpare;
    }

    /** Returns how much work one partition may do in this superstep, given the usual amount for a whole thread. It is never 0. */
    int shareOf(Headroom room, int usualForThread) {
        int byTime = usualForThread * Math.clamp(room.spareSupersteps(), leastSpare, mostSpare) / USUAL_SPARE;
        return Math.ceilDiv(Math.max(byTime, usualForThread / LEAST_DIVISOR), room.partitionsPerThread());
    }

    /**
     * Tells whether an urgent slice with a long queue should skip its reads in this superstep. Reading only a few accounts costs
     * several times as much for each, and would slow every superstep.
     */
    boolean rests(Superstep step) {
        return leastSpare == 0 && step.headroom().spareSupersteps() == 0 && step.number() % RESTING_SUPERSTEPS != 0;
    }
}
