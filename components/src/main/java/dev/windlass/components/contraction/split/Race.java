package dev.windlass.components.contraction.split;

import dev.windlass.api.Channel;
import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.common.Endpoints;
import dev.windlass.components.contraction.removal.LinksLeft;

/**
 * Finds a small side of each cut in a spanning tree. A <em>search</em> spreads from each end along the links that joined, cut or not,
 * and the first to run out wins (Even and Shiloach, 1981). Its accounts leave. What is on no winning side is still one tree, with no cut
 * in it, so its hooks, paths and root stay as they are.
 *
 * <p>Each partition that has work for a search reports to the cut's {@link Referee} in every superstep, and reads only when that allows it.
 */
final class Race implements Loop {
    /** An address in the partition that has links of an account, the search, the account, where it was reached from, and the ring's root. */
    static final Channel VISITS = Channel.byAddress("race-visits", 5);

    // The fields of a search in this partition.
    private static final int ROOT = 1;
    private static final int VERDICT = 2;
    private static final int HAS_REPORTED = 3;

    private final int partition;
    private final Repair repair;
    private final Referee referee;
    private final LinkTests tests;
    private final LinkReads reads;
    private final KeyedRows searches;

    /** Each pair of a search's row and a slot. */
    private final KeyedRows visited;

    Race(LoopContext context, Repair repair) {
        this.partition = context.partition();
        this.repair = repair;
        referee = new Referee(context);
        tests = new LinkTests(context);
        reads = new LinkReads(context);
        searches = context.keyedRows("searches", HAS_REPORTED + 1);
        visited = context.keyedRows("visited", 1);
    }

    static void visit(Superstep step, long at, long search, long account, long from, long root) {
        Rows message = new Rows(VISITS.width(), 1);
        message.set(message.add(at, search, account, from), 4, root);
        step.outbox(VISITS).sendCopy(message, 0);
    }

    @Override
    public void entry(Superstep step) {
        Rows cuts = repair.cuts;
        for (int row = 0; row < cuts.size(); row++) {
            if (cuts.get(row, Repair.FAR) != Removed.ITSELF
                    && cuts.get(row, RootSearch.SIZE) >= repair.effort.smallRing()) {
                referee.start(
                        step,
                        cuts.get(row, RootSearch.ACCOUNT),
                        cuts.get(row, Repair.FAR),
                        cuts.get(row, RootSearch.ROOT));
            }
        }
    }

    @Override
    public void step(Superstep step) {
        repair.countSuperstep(step);
        referee.judge(step);
        Turn turn = new Turn(step);
        step.inbox(Referee.ORDERS).forEach(turn::obey);
        step.inbox(VISITS).forEach(this::receive);
        reads.drop(search -> !isRunning(search));
        tests.advance(step, turn, search -> isRunning((int) search) && turn.noteBusy((int) search) >= 0);
        if (turn.limits.size() > 0) {
            reads.read(LinksLeft.view(step, repair.from()), turn);
        }
        turn.report();
    }

    @Override
    public void finish(Finish finish) {
        for (int row = 0; row < visited.size(); row++) {
            int search = Endpoints.first(visited.get(row, 0));
            if (searches.get(search, VERDICT) == Referee.WON) {
                repair.addLeaving(
                        Endpoints.second(visited.get(row, 0)), searches.get(search, ROOT), /* wholeRing= */ false);
            }
        }
    }

    private void receive(Rows visits) {
        for (int row = 0; row < visits.size(); row++) {
            int search = searches.insert(visits.get(row, 1));
            searches.set(search, ROOT, visits.get(row, 4));
            long account = visits.get(row, 2);
            int next = visited.size();
            if (Keys.addressPartition(account) != partition
                    || visited.insert(Endpoints.pair(search, Keys.addressIndex(account))) == next) {
                reads.add(search, account, visits.get(row, 3));
                repair.spend(1);
            }
        }
    }

    private boolean isRunning(int search) {
        return searches.get(search, VERDICT) == 0;
    }

    /** One superstep's work on the searches. */
    private final class Turn implements LinkReads.Reader, LinkTests.Listener {
        private static final int SPENT = 1;
        private static final int UNREAD = 2;

        private final Superstep step;
        private final KeyedRows limits = new KeyedRows(2);
        private final KeyedRows busy = new KeyedRows(UNREAD + 1);

        Turn(Superstep step) {
            this.step = step;
        }

        void obey(Rows orders) {
            for (int row = 0; row < orders.size(); row++) {
                int search = Keys.addressIndex(orders.get(row, 0));
                if (orders.get(row, 1) < 0) {
                    searches.set(search, VERDICT, orders.get(row, 1));
                } else {
                    limits.set(limits.insert(search), 1, orders.get(row, 1));
                }
            }
        }

        int noteBusy(int search) {
            return busy.insert(search);
        }

        void report() {
            for (int row = 0; row < reads.size(); row++) {
                add(reads.tag(row), UNREAD, 1);
            }
            for (int row = 0; row < busy.size(); row++) {
                int search = (int) busy.get(row, 0);
                long replyTo = Keys.address(partition, search);
                step.outbox(Referee.REPORTS)
                        .send(
                                searches.get(search, 0),
                                searches.get(search, HAS_REPORTED) == 0 ? ~replyTo : replyTo,
                                busy.get(row, SPENT),
                                busy.get(row, UNREAD));
                searches.set(search, HAS_REPORTED, 1);
            }
        }

        @Override
        public int limit(int search) {
            int row = limits.find(search);
            return row == KeyedRows.ABSENT ? 0 : (int) limits.get(row, 1);
        }

        @Override
        public void link(int search, long account, long neighbour, Rows entries, int row) {
            if (neighbour != account) {
                tests.add(step, account, neighbour, search);
            }
        }

        @Override
        public void elsewhere(int search, long account, long skipped, int other) {
            goTo(Keys.address(other, 0), search, account, skipped);
        }

        @Override
        public boolean spend(int search, int entries) {
            add(search, SPENT, entries);
            return repair.spend(entries);
        }

        @Override
        public void joined(long search, long account, long other, boolean accountIsNear) {
            goTo(other, (int) search, other, account);
        }

        private void goTo(long at, int search, long account, long from) {
            if (isRunning(search)) {
                visit(step, at, searches.get(search, 0), account, from, searches.get(search, ROOT));
                noteBusy(search);
            }
        }

        private void add(int search, int field, int amount) {
            int row = noteBusy(search);
            busy.set(row, field, busy.get(row, field) + amount);
        }
    }
}
