package dev.windlass.components.contraction;

import dev.windlass.api.Superstep;

/**
 * What one partition remembers of the load that recent passes have put on the solver, to guess the next one's. A wrong guess costs
 * time, and no result depends on it.
 */
final class SolverLoad {
    /** After a pass that was too large for the solver, this many further passes are expected to be large too. */
    private static final int PASSES_AFTER_BULK = 4;

    /**
     * The heap reckoned for each of the solver's edges until a pass has shown it. That is about what a link of two new accounts takes
     * with its messages. Where accounts have several new links each, it is less than half of that.
     */
    private static final int FIRST_HEAP_BYTES_PER_EDGE = 1_000;

    /** The least that is reckoned for an edge, whatever the last passes' took, since the next may bring more accounts. */
    private static final int LEAST_HEAP_BYTES_PER_EDGE = 350;

    /** Plan to fill only this share of the solver's heap, since the next windows may have more edges than the last ones had. */
    private static final double PLANNED_SHARE_OF_ROOM = 0.9;

    private static final int GROWTH = 4;

    private final Recent heapBytesPerEdge = new Recent();
    private final Recent edgesPerWindow = new Recent();
    private long room;
    private int bulkAhead;
    private boolean wasBulk;
    private int mostToTry = Integer.MAX_VALUE;

    /** Passes that {@linkplain Course#savesSupersteps save supersteps} have other bounds and sizes than the rest, and so a record of their own. */
    static SolverLoad of(Superstep step) {
        Both both = step.memo(Both.class, Both::new);
        return Course.savesSupersteps(step) ? both.savingSupersteps : both.otherwise;
    }

    /** Returns for how many more passes too many edges are expected. */
    int bulkAhead() {
        return bulkAhead;
    }

    /**
     * Notes that a pass has begun, with room for so many edges. {@code agreedBulkAhead} is the most of all partitions, which might
     * otherwise never try the solver in the same pass.
     */
    void noteStart(long roomForEdges, int agreedBulkAhead) {
        room = roomForEdges;
        bulkAhead = Math.max(0, agreedBulkAhead - 1);
    }

    /**
     * Notes a pass that was too large for the solver. Unless that {@code isSure}, it may only have seemed so because its edges were
     * not weeded. That must not prolong the expectation, or one large pass would make all later ones seem large.
     */
    void noteBulk(boolean isSure) {
        wasBulk = true;
        if (isSure) {
            bulkAhead = PASSES_AFTER_BULK;
        }
    }

    /**
     * Notes how many later windows all partitions allow to share a pass. It {@code hasWasted} work if some have looked up many links
     * of further windows. The next pass then tries only one more, until that succeeds.
     */
    void noteSharing(int agreed, boolean hasWasted) {
        if (hasWasted) {
            mostToTry = agreed + 1;
        } else if (agreed >= mostToTry) {
            mostToTry = GROWTH * agreed;
        }
    }

    /** Notes a pass in which the solver takes all edges of so many windows. */
    void noteWhole(int windows) {
        wasBulk = false;
        edgesPerWindow.begin(windows);
    }

    void noteHandedOver(long edges) {
        edgesPerWindow.add(edges);
    }

    /** Notes, in the solver's partition, how much heap it has needed. */
    void noteSolved(int edges, long heapBytes) {
        heapBytesPerEdge.begin(edges);
        heapBytesPerEdge.add(heapBytes);
    }

    /** Returns how many edges fit into so much of the solver's heap. */
    long edgesIn(long heapBytes) {
        double perEdge = heapBytesPerEdge.isKnown() ? heapBytesPerEdge.ratio() : FIRST_HEAP_BYTES_PER_EDGE;
        return (long) (heapBytes / Math.max(LEAST_HEAP_BYTES_PER_EDGE, perEdge));
    }

    /**
     * Returns how many later windows the solver is likely to have room for. The links of any more would be looked up only to be
     * dropped, in pass after pass, so that a cluster that is behind would get ever slower.
     */
    int laterWindowsThatFit() {
        if (wasBulk) {
            return 0;
        }
        return edgesPerWindow.isKnown()
                ? (int) Math.clamp(PLANNED_SHARE_OF_ROOM * room / Math.max(1, edgesPerWindow.ratio()) - 1, 0, mostToTry)
                : mostToTry;
    }

    /** A ratio of two sums, in which each pass counts twice as much as the one before. So a small pass hardly changes it. */
    private static final class Recent {
        private double amount;
        private double count;

        void begin(long countOfPass) {
            amount /= 2;
            count = count / 2 + countOfPass;
        }

        void add(long moreAmount) {
            amount += moreAmount;
        }

        boolean isKnown() {
            return count > 0;
        }

        double ratio() {
            return amount / count;
        }
    }

    private static final class Both {
        final SolverLoad savingSupersteps = new SolverLoad();
        final SolverLoad otherwise = new SolverLoad();
    }
}
