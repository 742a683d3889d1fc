package dev.windlass.components.contraction;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Finish;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.components.contraction.store.Joins;
import dev.windlass.components.contraction.store.RowSearch;
import java.util.Arrays;

/**
 * A pass's <em>horizon</em> is the latest time of any link that it or an earlier pass over the window has taken. An account is joined to its
 * parent by the horizon of the pass that stored its hook. So a later edge goes straight to the parent, and no hook is read from the disk. Most
 * traffic is later than all but the last few passes.
 */
final class Horizon {
    static final Aggregate LATEST_TIME = Aggregate.max("latest-time");

    // The table has a row for each pass that had input or stored hooks here: its horizon, and the row of the Joins
    // after its last.
    private static final int TIME = 1;
    private static final int HOOKS_END = 2;

    /** The latest time in this pass, once all partitions have told theirs. */
    private final Rows latestOfPass;

    Horizon(LoopContext context) {
        latestOfPass = context.rows("latest-time", 1);
    }

    /** The horizons of the earlier passes. */
    static final class Earlier {
        private final int firstHookOfWindow;
        private final long[] times;
        private final long[] hooksEnds;
        private final long latestTime;
        private final long lastHooksEnd;

        Earlier(LoopPhase phase) {
            Table table = table(phase);
            firstHookOfWindow = Joins.firstOfWindow(phase);
            times = new long[table.size()];
            hooksEnds = new long[table.size()];
            Arrays.setAll(times, pass -> table.get(pass, TIME));
            Arrays.setAll(hooksEnds, pass -> table.get(pass, HOOKS_END));
            latestTime = last(table, TIME, Long.MIN_VALUE);
            lastHooksEnd = last(table, HOOKS_END, 0);
        }

        /** Tells whether a time is after {@link #joinedBy}. In a load in the order of time it is after all passes, which is quick to see. */
        boolean isJoinedBefore(int hook, long time) {
            return (time > latestTime && hook < lastHooksEnd) || time > joinedBy(hook);
        }

        /** Returns a time by which the account with that hook was joined to its parent. */
        long joinedBy(int hook) {
            if (hook < firstHookOfWindow) {
                return Long.MIN_VALUE;
            }
            int pass = RowSearch.firstMatch(0, times.length, other -> hooksEnds[other] > hook);
            return pass < times.length ? times[pass] : Long.MAX_VALUE;
        }
    }

    /** For the entry. Only the partitions that had a part in the earlier passes know their horizon. */
    static void recall(Superstep step) {
        step.contribute(LATEST_TIME, last(table(step), TIME, Long.MIN_VALUE));
    }

    /** For the superstep after the entry, in which partitions contribute to {@link #LATEST_TIME}. */
    void learn(Superstep step) {
        latestOfPass.add(step.aggregated(LATEST_TIME));
    }

    /** Returns this pass's horizon. */
    long next(LoopPhase phase) {
        long last = last(table(phase), TIME, Long.MIN_VALUE);
        return latestOfPass.isEmpty() ? last : Math.max(last, latestOfPass.get(0, 0));
    }

    /** Comes after the pass has stored its hooks. A partition that had no part in it is left with nothing to log. */
    void finish(Finish finish) {
        Table table = table(finish);
        boolean hadPart =
                !finish.input().isEmpty() || Joins.next(finish) != last(table, HOOKS_END, Joins.firstOfWindow(finish));
        if (hadPart && !latestOfPass.isEmpty()) {
            note(finish, next(finish));
        }
    }

    /** Stores a pass's horizon, after its hooks. The latest time of its edges will do, in all partitions together. */
    static void note(Finish finish, long horizon) {
        Table table = table(finish);
        table.setPair(table.insert(table.size()), TIME, horizon, Joins.next(finish));
    }

    private static long last(Table table, int field, long otherwise) {
        return table.size() == 0 ? otherwise : table.get(table.size() - 1, field);
    }

    private static Table table(LoopPhase phase) {
        return phase.windowTable("horizons", HOOKS_END + 1);
    }
}
