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
import dev.windlass.components.contraction.split.Meetings.Way;
import dev.windlass.components.contraction.stages.Stages;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds a small side of each cut in a spanning tree. A <em>search</em> spreads from each end along the links that joined, cut or not,
 * and the first to run out wins (Even and Shiloach, 1981). Its accounts leave. What is on no winning side is still one tree, with no cut
 * in it, so its hooks, paths and root stay as they are.
 *
 * <p>Races are run in <em>heats</em>. The first is short, and settles nearly all. In later ones a race also ends if its searches
 * {@linkplain Meetings meet}. A bypass changes the sides of any other cut on its cycle, and that heat's wins then do not count.
 *
 * <p>Each partition that has work for a search reports to the cut's {@link Referee} in every superstep, and reads only when that allows it.
 */
final class Race implements Loop {
    private static final int SEARCH = 1;
    private static final int ACCOUNT = 2;
    private static final int FROM = 3;
    private static final int WAY = 4;
    private static final int ITS_ROOT = 5;
    private static final int ITS_RANK = 6;
    private static final int MAY_READ = 7;

    /** An address in a partition that has links of the account, and the fields above. */
    static final Channel VISITS = Channel.byAddress("race-visits", MAY_READ + 1);

    // The fields of a search in this partition.
    private static final int ROOT = 1;
    private static final int VERDICT = 2;
    private static final int RANK = 3;
    private static final int HAS_REPORTED = 4;

    /** Paying for its reports and orders at the start gives up a repair of too many cuts before it has held up its window. */
    private static final int ENTRIES_PER_RACE = 40;

    private static final List<Way> WAYS = Meetings.WAYS;

    /** A search, the root of its ring, and the rank of its cut. */
    record Search(long address, long root, long rank) {}

    private final int partition;
    private final Repair repair;
    private final Referee referee;
    private final Meetings meetings;

    // The tags of these two are a search's row and a way.
    private final LinkTests tests;
    private final LinkReads reads;
    private final KeyedRows searches;

    /** Each pair of a search's row and a slot, and the way there. */
    private final KeyedRows visited;

    Race(LoopContext context, Repair repair) {
        this.partition = context.partition();
        this.repair = repair;
        referee = new Referee(context, repair);
        meetings = new Meetings(context);
        tests = new LinkTests(context, repair.knownHooks);
        reads = new LinkReads(context);
        searches = context.keyedRows("searches", HAS_REPORTED + 1);
        visited = context.keyedRows("visited", 2);
    }

    static void visit(Superstep step, long at, Search search, long account, long from, Way way, boolean mayRead) {
        Rows message = new Rows(VISITS.width(), 1);
        message.add(at, search.address, account, from);
        message.set(0, WAY, WAYS.indexOf(way));
        message.set(0, ITS_ROOT, search.root);
        message.set(0, ITS_RANK, search.rank);
        message.set(0, MAY_READ, mayRead ? 1 : 0);
        step.outbox(VISITS).sendCopy(message, 0);
    }

    @Override
    public void entry(Superstep step) {
        Rows cuts = repair.cuts;
        for (int row = 0; row < cuts.size(); row++) {
            if (cuts.get(row, Repair.FAR) != Removed.ITSELF
                    && cuts.get(row, RootSearch.SIZE) >= repair.effort.smallRing()
                    && cuts.get(row, Repair.IS_SETTLED) == 0) {
                if (!repair.spend(ENTRIES_PER_RACE)) {
                    return;
                }
                referee.enter(step, row);
                if (!repair.isFirstHeat()) {
                    Meetings.announceCut(step, cuts.get(row, RootSearch.ACCOUNT), cuts.get(row, Repair.FAR));
                }
            }
        }
    }

    @Override
    public void step(Superstep step) {
        repair.countSuperstep(step);
        referee.judge(step);
        meetings.learnCuts(step);
        Turn turn = new Turn(step);
        step.inbox(Referee.ORDERS).forEach(turn::obey);
        step.inbox(VISITS).forEach(visits -> receive(visits, turn));
        meetings.answer(step, repair.to(), this::wayOf);
        reads.drop(tag -> !isRunning(searchIn(tag)));
        tests.advance(step, turn, tag -> isRunning(searchIn(tag)) && turn.noteBusy(tag) >= 0);
        if (turn.limits.size() > 0) {
            reads.read(LinksLeft.view(step, repair.from()), turn);
        }
        turn.report();
    }

    @Override
    public void finish(Finish finish) {
        if ((Stages.signalsIn(finish) & Repair.MOVES_SIDES) != 0) {
            return;
        }
        referee.settleWins();
        for (int row = 0; row < visited.size(); row++) {
            int search = Endpoints.first(visited.get(row, 0));
            if (searches.get(search, VERDICT) == Referee.WON) {
                repair.addLeaving(
                        Endpoints.second(visited.get(row, 0)), searches.get(search, ROOT), /* wholeRing= */ false);
            }
        }
    }

    private void receive(Rows visits, Turn turn) {
        for (int row = 0; row < visits.size(); row++) {
            int search = searches.insert(visits.get(row, SEARCH));
            searches.set(search, ROOT, visits.get(row, ITS_ROOT));
            searches.set(search, RANK, visits.get(row, ITS_RANK));
            long account = visits.get(row, ACCOUNT);
            Way way = WAYS.get((int) visits.get(row, WAY));
            if (Keys.addressPartition(account) == partition) {
                int next = visited.size();
                if (repair.leaving.find(Keys.addressIndex(account)) != KeyedRows.ABSENT
                        || visited.insert(Endpoints.pair(search, Keys.addressIndex(account))) != next) {
                    continue;
                }
                // The first visits come across their own cuts.
                way = turn.step.number() == 1
                        ? way
                        : meetings.wayTo(account, visits.get(row, FROM), way, visits.get(row, ITS_RANK));
                visited.set(next, 1, WAYS.indexOf(way));
            }
            reads.add(search * WAYS.size() + WAYS.indexOf(way), account, visits.get(row, FROM));
            repair.spend(1);
            if (visits.get(row, MAY_READ) != 0) {
                turn.allow(search, Referee.LEAST_LIMIT);
            }
        }
    }

    private @Nullable Way wayOf(long search, int slot) {
        int known = searches.find(search);
        int row = known == KeyedRows.ABSENT ? known : visited.find(Endpoints.pair(known, slot));
        return row != KeyedRows.ABSENT && isRunning(known) ? WAYS.get((int) visited.get(row, 1)) : null;
    }

    private boolean isRunning(int search) {
        return searches.get(search, VERDICT) == 0;
    }

    private static int searchIn(long tag) {
        return (int) tag / WAYS.size();
    }

    private static Way wayIn(long tag) {
        return WAYS.get((int) tag % WAYS.size());
    }

    /** One superstep's work on the searches. */
    private final class Turn implements LinkReads.Reader, LinkTests.Listener {
        private static final int SPENT = 1;
        private static final int UNREAD = 2;

        private final Superstep step;
        private final KeyedRows limits = new KeyedRows(Referee.ORDERS.width());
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
                    limits.set(allow(search, orders.get(row, 1)), 2, orders.get(row, 2));
                }
            }
        }

        int allow(int search, long limit) {
            int row = limits.insert(search);
            limits.set(row, 1, Math.max(limit, limits.get(row, 1)));
            return row;
        }

        int noteBusy(long tag) {
            return busy.insert(searchIn(tag));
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
        public int limit(int tag) {
            int row = limits.find(searchIn(tag));
            return row == KeyedRows.ABSENT ? 0 : (int) limits.get(row, 1);
        }

        @Override
        public void link(int tag, long account, long neighbour, Rows entries, int row) {
            if (neighbour != account) {
                tests.add(step, account, neighbour, tag);
            }
            if (!repair.isFirstHeat()) {
                Meetings.probe(step, searches.get(searchIn(tag), 0), account, neighbour, wayIn(tag));
            }
        }

        @Override
        public void elsewhere(int tag, long account, long skipped, int other) {
            goTo(Keys.address(other, 0), tag, account, skipped);
        }

        @Override
        public boolean spend(int tag, int entries) {
            add(tag, SPENT, entries);
            return repair.spend(entries);
        }

        @Override
        public void joined(long tag, long account, long other, boolean accountIsNear) {
            goTo(other, tag, other, account);
        }

        private void goTo(long at, long tag, long account, long from) {
            int search = searchIn(tag);
            if (isRunning(search)) {
                int order = limits.find(search);
                var terms = new Search(searches.get(search, 0), searches.get(search, ROOT), searches.get(search, RANK));
                visit(
                        step,
                        at,
                        terms,
                        account,
                        from,
                        wayIn(tag),
                        order != KeyedRows.ABSENT && limits.get(order, 2) != 0);
                noteBusy(tag);
            }
        }

        private void add(int tag, int field, int amount) {
            int row = noteBusy(tag);
            busy.set(row, field, busy.get(row, field) + amount);
        }
    }
}
