package dev.windlass.components.contraction.heights;

import dev.windlass.api.Headroom;
import dev.windlass.api.Superstep;

/**
 * How much work a slice of a large removal does in one superstep. It grows with the number of spare supersteps. That regulates itself,
 * since more work makes supersteps longer and so leaves fewer to spare.
 */
enum Pace {
    /**
     * The pace of a removal that is not urgent. Even at its slowest it does 10 to 30 ms of work in each superstep, so
     * the removal pauses altogether in a pass that has no time to spare.
     */
    STEADY(2, 16),

    /**
     * The pace of an urgent removal, which gets spare time in every window. It then does much at once, since large reads cost less
     * for each account. Without spare time it does almost nothing.
     */
    URGENT(0, 96);

    /**
     * When the pass has this many supersteps to spare, a large removal does exactly the usual amount of work in one.
     * The amount is proportional to the spare supersteps.
     */
    private static final int USUAL_SPARE = 16;

    /** Without time to spare, a large removal still does 1/64 of its usual work in a superstep. */
    private static final int LEAST_DIVISOR = 64;

    /**
     * Without time to spare, an urgent removal that has many accounts to explore reads their links in only one of this
     * many supersteps.
     */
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
     * Tells whether an urgent removal that has many accounts to explore should skip its reads in this superstep.
     * Reading only a few accounts costs several times as much for each, and would slow every superstep.
     */
    boolean rests(Superstep step) {
        return leastSpare == 0 && step.headroom().spareSupersteps() == 0 && step.number() % RESTING_SUPERSTEPS != 0;
    }
}
