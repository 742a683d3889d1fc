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
 * A pass's <em>horizon</em> is the latest time of any link that it or an earlier pass over the window has taken. An
 * account is joined to its parent by the horizon of the pass that stored its hook. So a later edge goes straight to the
 * parent, and no hook is read from the disk. Most links are later than the horizons of all but the last few passes.
 */
final class Horizon {
    static final Aggregate LATEST_TIME = Aggregate.max("latest-time");

    // The table has a row for each pass that had input or stored hooks here: its horizon, and the row of Joins that
    // follows the pass's last hook.
    private static final int TIME = 1;
    private static final int HOOKS_END = 2;

    /** One row with the latest time of any link in this pass, once all partitions have reported theirs. */
    private final Rows latestOfPass;

    Horizon(LoopContext context) {
        latestOfPass = context.rows("latest-time", 1);
    }

    /** A copy of the horizons of this window's earlier passes, for quick look-ups. */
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

        /**
         * Tells whether the account with a given hook is known to have been joined to its parent before {@code time}.
         * The first test is a short cut for links that arrive in the order of their times, and so are later than all
         * earlier passes.
         */
        boolean isJoinedBefore(int hook, long time) {
            return (time > latestTime && hook < lastHooksEnd) || time > joinedBy(hook);
        }

        /** Returns a time by which the account whose hook is in that row of {@link Joins} was joined to its parent. */
        long joinedBy(int hook) {
            if (hook < firstHookOfWindow) {
                return Long.MIN_VALUE;
            }
            int pass = RowSearch.firstMatch(0, times.length, other -> hooksEnds[other] > hook);
            return pass < times.length ? times[pass] : Long.MAX_VALUE;
        }
    }

    /**
     * Contributes the previous pass's horizon to {@link #LATEST_TIME}, since partitions that had no part in that pass
     * do not know it. Call it in a pass's first superstep.
     */
    static void recall(Superstep step) {
        step.contribute(LATEST_TIME, last(table(step), TIME, Long.MIN_VALUE));
    }

    /**
     * Remembers the latest time of all partitions' links. Call it in the pass's second superstep, when
     * {@link #LATEST_TIME} has that.
     */
    void learn(Superstep step) {
        latestOfPass.add(step.aggregated(LATEST_TIME));
    }

    /** Returns this pass's horizon: the latest time of any link in it or in the window's earlier passes. */
    long next(LoopPhase phase) {
        long last = last(table(phase), TIME, Long.MIN_VALUE);
        return latestOfPass.isEmpty() ? last : Math.max(last, latestOfPass.get(0, 0));
    }

    /**
     * Stores this pass's horizon. Call it after the pass has stored its hooks. A partition without input or new hooks
     * stores nothing, so that it need not write to its journal.
     */
    void finish(Finish finish) {
        Table table = table(finish);
        boolean hadPart =
                !finish.input().isEmpty() || Joins.next(finish) != last(table, HOOKS_END, Joins.firstOfWindow(finish));
        if (hadPart && !latestOfPass.isEmpty()) {
            note(finish, next(finish));
        }
    }

    /**
     * Stores a pass's horizon. Call it after its hooks are stored. It is enough for {@code horizon} to be the latest
     * time of the pass's edges in all partitions.
     */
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
