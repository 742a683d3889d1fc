package dev.windlass.components.contraction.split;

import dev.windlass.api.Channel;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.Bypasses;

/**
 * Keeps the two searches of each of one partition's {@linkplain Race races} about level in cost, and ends them. The near side, which was
 * the smaller when the link joined, has a head start. So a hub is not even asked about the small rings that it loses.
 */
final class Referee {
    /** A search's address, where to answer or the first time its complement, the entries read since the last, and the sets still to read. */
    static final Channel REPORTS = Channel.byAddress("race-reports", 4);

    /** Where the answer goes, how many entries to read of each set or else a verdict, and 1 if the next accounts need not ask. */
    static final Channel ORDERS = Channel.byAddress("race-orders", 3);

    static final long WON = -1;
    static final long LOST = -2;

    /** A link has fewer kinds than this, or else the limit grows past them. */
    static final int LEAST_LIMIT = 32;

    private static final int MOST_LIMIT = 1 << 16;
    private static final long NOBODY = Long.MAX_VALUE;

    // The near search of a race has an even row, and the far one the next.
    private static final int ACCOUNT = 0;
    private static final int CUT = 1;
    private static final int SPENT = 2;
    private static final int STATUS = 3;
    private static final long WAITING = 0;
    private static final long RUNNING = 1;

    private final int partition;
    private final Repair repair;
    private final Rows searches;

    /** A search's row, and where a partition that has taken part is told of a win. */
    private final Rows takers;

    Referee(LoopContext context, Repair repair) {
        this.repair = repair;
        partition = context.partition();
        searches = context.rows("refereed", STATUS + 1);
        takers = context.rows("takers", 2);
    }

    void enter(Superstep step, int cut) {
        int search = searches.add(repair.cuts.get(cut, RootSearch.ACCOUNT), cut);
        searches.add(repair.cuts.get(cut, Repair.FAR), cut);
        start(step, search);
        if (!repair.isFirstHeat()) {
            start(step, search + 1);
            // The pair may have been sent again, or have another kind.
            Meetings.probe(
                    step,
                    Keys.address(partition, search),
                    searches.get(search, ACCOUNT),
                    searches.get(search + 1, ACCOUNT),
                    Meetings.Way.CLEAR);
        }
    }

    void judge(Superstep step) {
        long[] unread = new long[searches.size()];
        boolean[] busy = new boolean[searches.size()];
        step.inbox(REPORTS).forEach(reports -> note(step, reports, busy, unread));
        step.inbox(Meetings.OFFERS).forEach(this::takeOffers);
        boolean[] hasJustWon = new boolean[searches.size()];
        for (int search = 0; search < searches.size(); search++) {
            long status = searches.get(search, STATUS);
            if (status == RUNNING && !busy[search]) {
                end(search, WON);
                hasJustWon[search] = true;
            } else if (status == WAITING && mayRead(search, unread, 1)) {
                start(step, search);
            } else if (status == RUNNING
                    && repair.isFirstHeat()
                    && Math.min(searches.get(search, SPENT), searches.get(search ^ 1, SPENT))
                            >= repair.effort.firstHeat()
                    && busy[search ^ 1]) {
                end(search, LOST);
            }
        }
        for (int row = 0; row < takers.size(); row++) {
            if (hasJustWon[(int) takers.get(row, 0)]) {
                step.outbox(ORDERS).send(takers.get(row, 1), WON);
            }
        }
        step.inbox(REPORTS).forEach(reports -> answer(step, reports, unread));
    }

    /** Counts the cuts that have a winner as settled. */
    void settleWins() {
        for (int search = 0; search < searches.size(); search++) {
            if (searches.get(search, STATUS) == WON) {
                settle(search);
            }
        }
    }

    private void note(Superstep step, Rows reports, boolean[] busy, long[] unread) {
        // Silence is what tells that a search has run out.
        step.voteToContinue();
        for (int row = 0; row < reports.size(); row++) {
            int search = Keys.addressIndex(reports.get(row, 0));
            busy[search] = true;
            unread[search] += reports.get(row, 3);
            searches.set(search, SPENT, searches.get(search, SPENT) + reports.get(row, 2));
            if (reports.get(row, 1) < 0) {
                takers.add(search, ~reports.get(row, 1));
            }
        }
    }

    private void takeOffers(Rows offers) {
        for (int row = 0; row < offers.size(); row++) {
            int search = Keys.addressIndex(offers.get(row, 0));
            if (searches.get(search, STATUS) == RUNNING) {
                if (Meetings.wayOf(offers, row) != Meetings.Way.PAST_HIGHER_CUT) {
                    bypass(search, offers, row);
                }
                end(search, LOST);
            }
        }
    }

    private void bypass(int search, Rows offers, int offer) {
        int row = repair.bypasses.add(
                searches.get(search, ACCOUNT),
                searches.get(search ^ 1, ACCOUNT),
                offers.get(offer, 1),
                offers.get(offer, 2));
        repair.bypasses.set(row, Bypasses.TIME, offers.get(offer, Meetings.TIME));
        repair.bypasses.appendBytesOf(offers, offer);
        settle(search);
        if (Meetings.wayOf(offers, offer) != Meetings.Way.CLEAR) {
            repair.raise(Repair.MOVES_SIDES | Repair.NEEDS_HEAT);
        }
    }

    private void settle(int search) {
        repair.cuts.set((int) searches.get(search, CUT), Repair.IS_SETTLED, 1);
    }

    private void end(int search, long verdict) {
        searches.set(search, STATUS, verdict);
        searches.set(search ^ 1, STATUS, LOST);
        if (verdict == LOST && repair.cuts.get((int) searches.get(search, CUT), Repair.IS_SETTLED) == 0) {
            repair.raise(Repair.NEEDS_HEAT);
        }
    }

    private void answer(Superstep step, Rows reports, long[] unread) {
        Outbox orders = step.outbox(ORDERS);
        for (int row = 0; row < reports.size(); row++) {
            int search = Keys.addressIndex(reports.get(row, 0));
            long replyTo = reports.get(row, 1) < 0 ? ~reports.get(row, 1) : reports.get(row, 1);
            if (replyTo == NOBODY) {
                continue;
            }
            boolean hasLead = mayRead(search, unread, 2);
            if (searches.get(search, STATUS) == LOST) {
                orders.send(replyTo, LOST);
            } else if (hasLead || (reports.get(row, 3) > 0 && mayRead(search, unread, 1))) {
                orders.send(
                        replyTo,
                        Math.clamp(searches.get(search, SPENT) / Math.max(1, unread[search]), LEAST_LIMIT, MOST_LIMIT),
                        hasLead ? 1 : 0);
            }
        }
    }

    /** The referee's own report stands for the first visit while that is on its way. */
    private void start(Superstep step, int search) {
        long account = searches.get(search, ACCOUNT);
        long other = searches.get(search ^ 1, ACCOUNT);
        searches.set(search, STATUS, RUNNING);
        var terms = new Race.Search(
                Keys.address(partition, search),
                repair.cuts.get((int) searches.get(search, CUT), RootSearch.ROOT),
                Meetings.rankOf(account, other));
        Race.visit(step, account, terms, account, other, Meetings.Way.CLEAR, /* mayRead= */ true);
        step.outbox(REPORTS).send(Keys.address(partition, search), NOBODY);
    }

    /** Tells whether a search could go on if it had cost so many times as much. With a factor of 1, at least one of the two may. */
    private boolean mayRead(int search, long[] unread, int factor) {
        long headStart = repair.effort.firstHeat();
        long own = factor * cost(search, unread);
        long other = cost(search ^ 1, unread) * 3 / 2;
        return search % 2 == 0 ? own <= other + headStart : own + headStart < other;
    }

    private long cost(int search, long[] unread) {
        return searches.get(search, SPENT) + 2 * Effort.ENTRIES_PER_ACCOUNT * unread[search];
    }
}
