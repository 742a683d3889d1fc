package dev.windlass.components.contraction;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Finish;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;

/**
 * The latest time of any link that an earlier pass over this window has taken. A later link cannot displace a stored hook. So
 * its edge goes from an attached account straight to the parent, and no hook is read from the disk. Most live traffic is later.
 */
final class Horizon {
    static final Aggregate LATEST_TIME = Aggregate.max("latest-time");

    private static final int TIME = 1;

    /** The latest time in this pass, once all partitions have told theirs. */
    private final Rows latestOfPass;

    Horizon(LoopContext context) {
        latestOfPass = context.rows("latest-time", 1);
    }

    static long of(LoopPhase phase) {
        Table table = table(phase);
        return table.size() == 0 ? Long.MIN_VALUE : table.get(0, TIME);
    }

    /** For the superstep after the entry, in which partitions contribute to {@link #LATEST_TIME}. */
    void learn(Superstep step) {
        latestOfPass.add(step.aggregated(LATEST_TIME));
    }

    /** Returns the next pass's horizon. */
    long next(LoopPhase phase) {
        return latestOfPass.isEmpty() ? of(phase) : Math.max(of(phase), latestOfPass.get(0, 0));
    }

    void finish(Finish finish) {
        long next = next(finish);
        if (next > of(finish)) {
            Table table = table(finish);
            table.set(table.insert(0), TIME, next);
        }
    }

    private static Table table(LoopPhase phase) {
        return phase.windowTable("horizon", TIME + 1);
    }
}
