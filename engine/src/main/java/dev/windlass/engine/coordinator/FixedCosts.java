package dev.windlass.engine.coordinator;

/**
 * How long a short pass waits for its barriers and syncs, however little input it has.
 *
 * <p>The latest passes show how much that varies. But much of a large pass's waiting is for its messages, and for the node with the
 * most work. So their times are scaled down until their mean is that of a pass of quiet supersteps.
 */
final class FixedCosts {
    /** With the order to run it, its sync and its reports, a short pass takes about as long as this many quiet supersteps. */
    private static final int QUIET_SUPERSTEPS = 10;

    private final RecentTimes waits = new RecentTimes();
    private final RecentTimes quietSupersteps = new RecentTimes();

    void notePass(long waitedMillis) {
        waits.add(waitedMillis);
    }

    /** Notes the time of a pass's superstep with the fewest messages. */
    void noteQuietSuperstep(long millis) {
        quietSupersteps.add(millis);
    }

    long typicalMillis() {
        return fixedPartOf(waits.typicalMillis());
    }

    /** Returns a time that few passes exceed. */
    long highMillis() {
        return fixedPartOf(waits.highMillis());
    }

    private long fixedPartOf(long waitedMillis) {
        double share = QUIET_SUPERSTEPS * quietSupersteps.meanMillis() / Math.max(1, waits.meanMillis());
        return Math.round(waitedMillis * Math.min(1, share));
    }
}
