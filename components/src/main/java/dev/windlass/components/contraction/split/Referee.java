package dev.windlass.components.contraction.split;

import dev.windlass.api.Channel;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;

/**
 * Keeps the two searches of each of one partition's {@linkplain Race races} about level in cost, and names the winner. The near side,
 * which was the smaller when the link joined, has a head start. So a hub is not even asked about the small rings that it loses.
 */
final class Referee {
    /** A search's address, where to answer or the first time its complement, the entries read since the last, and the sets still to read. */
    static final Channel REPORTS = Channel.byAddress("race-reports", 4);

    /** Where the answer goes, and how many entries to read of each set, or else one of the two verdicts. */
    static final Channel ORDERS = Channel.byAddress("race-orders", 2);

    static final long WON = -1;
    static final long LOST = -2;

    private static final int HEAD_START = 128;
    private static final int LEAST_LIMIT = 32;
    private static final int MOST_LIMIT = 1 << 16;
    private static final long NOBODY = Long.MAX_VALUE;

    // The near search of a race has an even row, and the far one the next.
    private static final int ACCOUNT = 0;
    private static final int ROOT = 1;
    private static final int SPENT = 2;
    private static final int STATUS = 3;
    private static final long WAITING = 0;
    private static final long RUNNING = 1;

    private final int partition;
    private final Rows searches;

    /** A search's row, and where a partition that has taken part is told of a win. */
    private final Rows takers;

    Referee(LoopContext context) {
        partition = context.partition();
        searches = context.rows("refereed", STATUS + 1);
        takers = context.rows("takers", 2);
    }

    void start(Superstep step, long near, long far, long root) {
        int search = searches.add(near, root);
        searches.add(far, root);
        start(step, search);
    }

    void judge(Superstep step) {
        long[] unread = new long[searches.size()];
        boolean[] busy = new boolean[searches.size()];
        for (Rows reports : step.inbox(REPORTS)) {
            for (int row = 0; row < reports.size(); row++) {
                int search = Keys.addressIndex(reports.get(row, 0));
                busy[search] = true;
                // Silence is what tells that it has run out.
                step.voteToContinue();
                unread[search] += reports.get(row, 3);
                searches.set(search, SPENT, searches.get(search, SPENT) + reports.get(row, 2));
                if (reports.get(row, 1) < 0) {
                    takers.add(search, ~reports.get(row, 1));
                }
            }
        }
        boolean[] hasJustWon = new boolean[searches.size()];
        for (int search = 0; search < searches.size(); search++) {
            if (searches.get(search, STATUS) == RUNNING && !busy[search]) {
                searches.set(search, STATUS, WON);
                searches.set(search ^ 1, STATUS, LOST);
                hasJustWon[search] = true;
            } else if (searches.get(search, STATUS) == WAITING && mayRead(search, unread)) {
                start(step, search);
            }
        }
        for (int row = 0; row < takers.size(); row++) {
            if (hasJustWon[(int) takers.get(row, 0)]) {
                step.outbox(ORDERS).send(takers.get(row, 1), WON);
            }
        }
        step.inbox(REPORTS).forEach(reports -> answer(step, reports, unread));
    }

    private void answer(Superstep step, Rows reports, long[] unread) {
        for (int row = 0; row < reports.size(); row++) {
            int search = Keys.addressIndex(reports.get(row, 0));
            long replyTo = reports.get(row, 1) < 0 ? ~reports.get(row, 1) : reports.get(row, 1);
            if (replyTo == NOBODY) {
                continue;
            }
            if (searches.get(search, STATUS) == LOST) {
                step.outbox(ORDERS).send(replyTo, LOST);
            } else if (reports.get(row, 3) > 0 && mayRead(search, unread)) {
                step.outbox(ORDERS)
                        .send(
                                replyTo,
                                Math.clamp(searches.get(search, SPENT) / unread[search], LEAST_LIMIT, MOST_LIMIT));
            }
        }
    }

    /** The referee's own report stands for the first visit while that is on its way. */
    private void start(Superstep step, int search) {
        long account = searches.get(search, ACCOUNT);
        searches.set(search, STATUS, RUNNING);
        Race.visit(
                step,
                account,
                Keys.address(partition, search),
                account,
                searches.get(search ^ 1, ACCOUNT),
                searches.get(search, ROOT));
        step.outbox(REPORTS).send(Keys.address(partition, search), NOBODY);
    }

    /** At least one of the two always may. */
    private boolean mayRead(int search, long[] unread) {
        long own = cost(search, unread);
        long other = cost(search ^ 1, unread);
        return search % 2 == 0 ? own <= 8 * other + 2 * HEAD_START : 2 * own + HEAD_START < other;
    }

    private long cost(int search, long[] unread) {
        return searches.get(search, SPENT) + 2 * Effort.ENTRIES_PER_ACCOUNT * unread[search];
    }
}
