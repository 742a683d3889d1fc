package dev.windlass.engine.log;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.fiber.Signal;
import java.util.function.Supplier;

/**
 * Bounds how many journals one node takes over at once. Each takes several writes to the metadata. If the voters get more than they
 * can serve within a time-out, the calls are repeated while they are still queued, and none succeeds.
 */
public final class OpeningLimit {
    /** Each seal holds some entries in memory. */
    private static final int MOST_ON_ONE_NODE = 64;

    private final int limit;
    private final Signal changed;
    private int running;
    private int waitingUrgently;

    /** {@code share} is this node's part of the bound for all nodes together. */
    public OpeningLimit(Fibers fibers, int share) {
        this.limit = Math.clamp(share, 1, MOST_ON_ONE_NODE);
        this.changed = new Signal(fibers);
    }

    /** Runs a step within the limit. Urgent ones go before all others. */
    <T> T call(boolean urgent, Supplier<T> step) {
        waitingUrgently += urgent ? 1 : 0;
        try {
            changed.await(() -> running < limit && (urgent || waitingUrgently == 0));
            running++;
        } finally {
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
