package dev.windlass.components.contraction.heights;

/**
 * One partition's estimate of how much of a ring the {@link Flood} has given heights so far. It decides whether {@link Ends} without
 * a height wait for the flood to grow, or search <em>blindly</em>, in all directions, until they meet an account that has one.
 *
 * <p>In a well connected ring a blind search sees about {@code ringSize / flooded} accounts. So flood and searches together cost
 * least when the flood has reached about the square root of {@code ends * ringSize}, and no removal waits for a huge ring to be
 * flooded completely. In other rings the searches get too long, and then wait until the flood has doubled. The estimate affects
 * speed, and never a result.
 *
 * @param flooded the number of accounts in the ring's tree. It is 0 for a small tree, whose accounts are not counted.
 * @param ends the number of ends, in all rings, that are not yet known to be still connected
 */
record Coverage(long ringSize, long flooded, long ends) {
    /**
     * Visiting an account in a search costs about this many times as much as visiting it in a flood, whose work also serves later
     * removals.
     */
    private static final int COST_OF_VISIT = 16;

    /**
     * A search from an account without a height may see this many times the accounts of an average one. In a random
     * graph the longest of many searches reaches ten times the average, and has by then heard of several times as many
     * accounts as it has reached.
     */
    private static final int SPREAD_OF_VISITS = 64;

    /**
     * Tells whether the flood has got far enough: growing it further would cost more than it would save the searches
     * from accounts that have no height yet.
     */
    boolean isEnough() {
        return flooded > 0 && (double) flooded * flooded >= (double) COST_OF_VISIT * ends * ringSize;
    }

    /**
     * Returns how many accounts a search from an account without a height may see before it stops to wait for the
     * flood, or 0 if the flood must grow first.
     */
    long blindVisits() {
        return isEnough() ? SPREAD_OF_VISITS * usualVisits() : 0;
    }

    /**
     * Returns how many accounts a search from an account without a height sees on average before it meets the tree, or 0 if that is
     * not known.
     */
    long usualVisits() {
        return flooded == 0 ? 0 : Math.ceilDiv(ringSize, flooded);
    }

    /** Returns how many accounts the flood must have reached before a search that stops now is tried again. */
    long nextGoal() {
        return (isEnough() ? 2 * flooded : flooded) + 1;
    }

    boolean hasReached(long goal) {
        return flooded >= goal && isEnough();
    }
}
