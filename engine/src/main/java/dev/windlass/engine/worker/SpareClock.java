package dev.windlass.engine.worker;

import dev.windlass.engine.protocol.Batch;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.SpareTime;

/**
 * Counts down one window's {@link SpareTime} on this node, and tells the job how many supersteps are left of it.
 *
 * <p>All nodes give the same answer for the first superstep. Later each goes by its own clock and by its own news of the windows, and
 * the barrier ends the pass once no partition votes to go on.
 */
final class SpareClock {
    /** A closed window gets its spare time on top of the supersteps that its input usually takes. */
    private static final int USUAL_SUPERSTEPS = 5;

    private final NodeContext node;
    private final Batch batch;
    private final boolean hasTime;
    private final int uncounted;
    private long countedFrom;
    private long lastBeganAt;
    private int superstep = -1;
    private int left;

    /** Starts the clock of the window at {@code index} in a batch. */
    SpareClock(NodeContext node, Batch batch, int index) {
        this.node = node;
        this.batch = batch;
        boolean isOvertime = batch.spareTime().kind() == SpareTime.Kind.OVERTIME;
        hasTime = isOvertime || index == 0 || index == batch.windows().length - 1;
        uncounted = !isOvertime && batch.windows()[index] <= batch.lastDue() ? USUAL_SUPERSTEPS : 0;
        countedFrom = node.fibers().now();
        lastBeganAt = countedFrom;
    }

    /** Returns how many supersteps may follow the one that begins now. All of the node's threads get the same answer. */
    synchronized int superstepsAfter(int beginning) {
        if (beginning != superstep) {
            superstep = beginning;
            left = hasTime ? count() : 0;
        }
        return left;
    }

    private int count() {
        long now = node.fibers().now();
        long lastMillis = now - lastBeganAt;
        lastBeganAt = now;
        if (superstep <= uncounted) {
            countedFrom = now;
        }
        if (superstep > 0 && hasToYield()) {
            return 0;
        }
        // The superstep that begins will probably take as long as the last one did.
        return batch.spareTime().superstepsAfter(superstep <= uncounted ? 0 : now + lastMillis - countedFrom);
    }

    private boolean hasToYield() {
        return batch.spareTime().kind() == SpareTime.Kind.YIELDING
                && batch.lastDue() > 0
                && node.view().progress().firstOpen() - 1 > batch.lastDue();
    }
}
