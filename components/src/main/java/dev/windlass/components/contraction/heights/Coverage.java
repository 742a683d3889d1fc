package dev.windlass.components.contraction.heights;

/**
 * How much of a ring its tree has reached, as one partition estimates it from its own accounts. It decides whether ends without a height wait for
 * more of the {@link Flood}, or search blindly until they meet it.
 *
 * <p>In a well connected ring such a search sees about {@code ringSize / flooded} accounts. So flood and searches together cost least when the flood
 * has reached about the square root of {@code ends * ringSize}, and no removal has to wait for a whole giant. In other rings the searches get too long,
 * and then wait until the flood has doubled. It never changes a result.
 *
 * @param flooded the accounts in the tree. It is 0 for a small tree, whose accounts are not counted.
 * @param ends the ends of all rings that are not yet known to be firm
 */
record Coverage(long ringSize, long flooded, long ends) {
    /** An account costs a search about so many times what it costs a flood, whose work also serves later removals. */
    private static final int COST_OF_VISIT = 16;

    /** The longest of many searches in a random graph reaches ten times the average, and by then knows of several times as many. */
    private static final int SPREAD_OF_VISITS = 64;

    /** Tells whether blind searches now cost less than further flooding would save them. */
    boolean isEnough() {
        return flooded > 0 && (double) flooded * flooded >= (double) COST_OF_VISIT * ends * ringSize;
    }

    /** Returns how many accounts a blind search may see before it waits for the flood, or 0 if that has to grow first. */
    long blindVisits() {
        return isEnough() ? SPREAD_OF_VISITS * usualVisits() : 0;
    }

    /** Returns how many accounts a blind search sees on average before it meets the tree, or 0 if that is not known. */
    long usualVisits() {
        return flooded == 0 ? 0 : Math.ceilDiv(ringSize, flooded);
    }

    /** Returns how far the flood has to get before a search that stops now is tried again. */
    long nextGoal() {
        return (isEnough() ? 2 * flooded : flooded) + 1;
    }

    boolean hasReached(long goal) {
        return flooded >= goal && isEnough();
    }
}
