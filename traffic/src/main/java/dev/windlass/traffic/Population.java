package dev.windlass.traffic;

import static dev.windlass.traffic.Scramble.below;
import static dev.windlass.traffic.Scramble.draw;

/**
 * Who deals with whom, which never changes. Accounts are numbered by age and lie in cells of 16. A cell is cut into
 * rings of 2, 4, 8 or 16. Every other cell holds shoppers, who also pay merchants and so end up in the giant. The
 * merchants and shared devices are the oldest shoppers.
 */
record Population(long seed) {
    static final int CELL_ACCOUNTS = 16;

    private static final int[] RING_SIZES = {2, 2, 2, 4, 4, 4, 8, 16};
    private static final int ACCOUNTS_PER_MERCHANT = 128;

    int ringSize(long account) {
        return RING_SIZES[(int) below(draw(seed, ~(account / CELL_ACCOUNTS)), RING_SIZES.length)];
    }

    /** Returns one of the two members of its ring that an account deals with. So few partners make many repeats. */
    long partner(long account, long bits) {
        return account ^ (1 + below(habit(account, bits), ringSize(account) - 1));
    }

    /** Returns one of a shopper's two merchants. The k-th oldest merchant has about 1/k of the first one's custom. */
    long merchant(long shopper, long bits) {
        long habit = Scramble.apply(habit(shopper, bits));
        int octaves = Long.SIZE - Long.numberOfLeadingZeros(shopper / ACCOUNTS_PER_MERCHANT);
        long octaveStart = 1L << below(habit, octaves);
        long rank = octaveStart - 1 + (habit & (octaveStart - 1));
        return rank / CELL_ACCOUNTS * 2 * CELL_ACCOUNTS + rank % CELL_ACCOUNTS;
    }

    /** Returns the account itself if it is a shopper, and otherwise its match in the cell before. */
    static long shopperNear(long account) {
        return account & ~CELL_ACCOUNTS;
    }

    private long habit(long account, long bits) {
        return draw(seed, 2 * account + (bits & 1));
    }
}
