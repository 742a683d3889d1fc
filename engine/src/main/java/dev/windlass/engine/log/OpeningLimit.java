package dev.windlass.engine.log;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.fiber.Signal;
import java.util.function.Supplier;

/**
 * Bounds how many journals one node takes over at once. Each takes several writes to the metadata. If the voters get more than they
 * can serve within a time-out, the calls are repeated while they are still queued, and none succeeds.
 */
public final class OpeningLimit {
    /**
     * The most journals that one node opens at once, since sealing each one's last ledger holds some entries in memory.
     */
    private static final int MOST_ON_ONE_NODE = 64;

    private final int inCluster;
    private final Signal changed;
    private int limit;
    private boolean awaitsTurn;
    private int running;
    private int waiting;
    private int waitingUrgently;

    /** {@code inCluster} is the bound for all nodes together. */
    public OpeningLimit(Fibers fibers, int inCluster) {
        this.inCluster = inCluster;
        this.limit = Math.min(inCluster, MOST_ON_ONE_NODE);
        this.changed = new Signal(fibers);
    }

    /**
     * Takes this node's share of the bound. The share does not grow while journals of an earlier plan are waiting, since other
     * nodes have those too.
     *
     * @param nodes how many nodes are about to open journals
     * @param rank this node's place among those. If the bound leaves it no share, it waits for its {@linkplain #takeTurn turn}.
     */
    public void shareWith(int nodes, int rank) {
        boolean idle = running + waiting == 0;
        int share = Math.clamp(inCluster / nodes, 1, MOST_ON_ONE_NODE);
        limit = idle ? share : Math.min(limit, share);
        awaitsTurn = rank >= inCluster || (awaitsTurn && !idle);
    }

    /**
     * Lets this node start opening journals. The coordinator allows that once few enough other nodes are still opening
     * theirs.
     */
    public void takeTurn() {
        awaitsTurn = false;
        changed.raise();
    }

    /** Runs a step within the limit. Urgent ones go before all others. */
    <T> T call(boolean urgent, Supplier<T> step) {
        waiting++;
        waitingUrgently += urgent ? 1 : 0;
        try {
            changed.await(() -> !awaitsTurn && running < limit && (urgent || waitingUrgently == 0));
            running++;
        } finally {
            waiting--;
            waitingUrgently -= urgent ? 1 : 0;
            changed.raise();
        }
        try {
            return step.get();
        } finally {
            running--;
            changed.raise();
        }
    }
}
