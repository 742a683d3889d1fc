package dev.windlass.components.contraction.split;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.Bypasses;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Decides what becomes of one partition's share of the removed links, its <em>cases</em>. One that joined is a <em>cut</em>. If its ring is
 * small, all of that leaves. Otherwise it gets a {@link Race}, whose winning side leaves. What is on no winning side is still one tree, with no cut in it, so
 * its hooks, paths and root stay as they are.
 *
 * <p>A link between two large sides may bypass the cut of the highest rank on its cycle. Any number of such exchanges at once still leave a tree.
 * They change the sides of the other cuts on their cycles, so those race again in a further <em>heat</em>.
 *
 * <p>The cut between a retracted hub and the giant has all the hub's rings on one side, which is too much for one referee. So it waits until the
 * hub's other links are decided, and those are <em>pruned</em>: no search follows them, and the sides that have won there must win ever after.
 */
final class Referee {
    /** The rank of a pair, and its two accounts. They are the same for an account that may be gone if it is alone. */
    static final Channel CASES = Channel.byKey("repair-cases", 3);

    // The fields of a case. Its accounts are rows of the facts.
    private static final int FIRST = 1;
    private static final int SECOND = 2;
    private static final int STATUS = 3;

    /** Each makes its race go four times as far. */
    private static final int PAUSES = 4;

    /** The field of the account whose side has won, or 0. */
    private static final int WINNER = 5;

    private static final int IS_PRUNED = 6;

    /** 1 while that side is among the {@link Orders}. */
    private static final int HAS_ORDERS = 7;

    private static final long QUEUED = 0;
    private static final long OPEN = 1;
    private static final long WAITS_FOR_HEAT = 2;

    /** It is opened again by news, or if a bypass may have moved its side. */
    private static final long DECIDED = 3;

    private static final long CLOSED = 4;

    /** Taking up only so many in a superstep, or twice as many in spare time, spreads a hub's work over many windows. */
    private static final int LEAST_TAKEN_UP = 128;

    private static final int MOST_SUPERSTEPS_TO_TAKE_UP = 128;

    /** Races that take this long, about a tenth of a second, leave the further cases to later supersteps. A window waits for each. */
    private static final int EFFORT_PER_SUPERSTEP = 32_768;

    /** A partition looks less far ahead for each of these that its undecided cases exceed. */
    private static final int[] FEW_CASES = {2, 12, 64};

    // Guesses stop once a repair has few entries left, unless it has spent only a small part.
    private static final int GUESSED_PART = 16;
    private static final int LEAST_ENTRIES_FOR_GUESSES = 150_000;

    /** With so many supersteps to spare, saving some is not worth any work. */
    private static final int AMPLE_SUPERSTEPS = 150;

    /** The sets of so many cost about as much as a race may before its first pause. */
    private static final int PARTITIONS_PER_PAUSE = 32;

    private final int partitions;
    private final Repair repair;
    private final Facts facts;
    private final KeyedRows cases;

    Referee(LoopContext context, Repair repair) {
        this.partitions = context.partitions();
        this.repair = repair;
        facts = new Facts(context, repair);
        cases = context.keyedRows("cases", HAS_ORDERS + 1);
    }

    /** Takes this partition's rows of {@link Removed}. */
    static void submit(Superstep step, Rows notes) {
        for (int row = 0; row < notes.size(); row++) {
            long own = notes.get(row, Removed.OWN);
            long other = notes.get(row, Removed.OTHER) == Removed.ITSELF ? own : notes.get(row, Removed.OTHER);
            step.outbox(CASES).send(Race.rankOf(own, other), Math.min(own, other), Math.max(own, other));
        }
    }

    void receive(Superstep step) {
        ByteBuffer lower = ByteBuffer.allocate(Long.BYTES);
        for (Rows pairs : step.inbox(CASES)) {
            for (int row = 0; row < pairs.size(); row++) {
                // The rank and one account tell the other.
                int added = cases.insert(
                        pairs.get(row, 0), lower.putLong(0, pairs.get(row, 1)).array(), 0, Long.BYTES);
                cases.set(added, FIRST, facts.account(pairs.get(row, 1)));
                cases.set(added, SECOND, facts.account(pairs.get(row, 2)));
            }
        }
        if (facts.receive(step, this::reopenCaseOf)) {
            reopenAll();
        }
    }

    int cases() {
        return cases.size();
    }

    void beginHeat(boolean sidesHaveMoved) {
        if (sidesHaveMoved) {
            reopenAll();
        }
        queue(WAITS_FOR_HEAT);
    }

    void forget() {
        facts.forget();
        cases.clear();
    }

    /** A side that only grows keeps its orders. */
    private void reopenCaseOf(long account) {
        int row = repair.orders.caseOf(account);
        if (row == Orders.SEVERAL_CASES) {
            reopenAll();
        } else if (row != Orders.NO_CASE) {
            cases.set(row, STATUS, OPEN);
        }
    }

    private void reopenAll() {
        repair.orders.clear();
        IntStream.range(0, cases.size()).forEach(row -> cases.set(row, HAS_ORDERS, 0));
        queue(DECIDED);
    }

    private void queue(long status) {
        for (int row = 0; row < cases.size(); row++) {
            if (cases.get(row, STATUS) == status) {
                cases.set(row, STATUS, QUEUED);
            }
        }
    }

    /** Prunes, at the accounts that are in several cases, the links that joined nothing or that lead to a side which has won. */
    void prune(Superstep step) {
        int[] counts = new int[facts.accounts()];
        for (int row = 0; row < cases.size(); row++) {
            counts[(int) cases.get(row, FIRST)]++;
            counts[(int) cases.get(row, SECOND)]++;
        }
        for (int row = 0; row < cases.size(); row++) {
            for (int field = FIRST; field <= SECOND; field++) {
                int beyond = (int) cases.get(row, field);
                int hub = (int) cases.get(row, FIRST + SECOND - field);
                boolean hasWon = cases.get(row, STATUS) == DECIDED && cases.get(row, WINNER) == field;
                boolean isNew = hasWon
                        ? cases.get(row, IS_PRUNED) == 0
                        : cases.get(row, STATUS) == CLOSED && repair.prunings() == 1;
                if (counts[hub] > 1 && isNew) {
                    cases.set(row, IS_PRUNED, hasWon ? 1 : 0);
                    repair.raise(Repair.HAS_PRUNED);
                    step.outbox(RemovedEnds.PRUNED).send(facts.addressOf(beyond), facts.addressOf(hub));
                }
            }
        }
    }

    /** Decides the cases for which it has the facts. */
    void judge(Superstep step) {
        int room = Math.max(
                step.headroom().spareSupersteps() > 0 ? 2 * LEAST_TAKEN_UP : LEAST_TAKEN_UP,
                cases.size() / MOST_SUPERSTEPS_TO_TAKE_UP);
        Race race = null;
        for (int row = 0; row < cases.size() && repair.spend(0); row++) {
            boolean hasTime = race == null || race.effortSpent() < EFFORT_PER_SUPERSTEP;
            if (hasTime && (cases.get(row, STATUS) == OPEN || (cases.get(row, STATUS) == QUEUED && room-- > 0))) {
                if (race == null) {
                    repair.bypasses.load(step);
                    race = new Race(step, repair, facts, ahead(step));
                }
                long winner = cases.get(row, WINNER);
                boolean hadOrders = cases.get(row, HAS_ORDERS) != 0;
                cases.set(row, STATUS, judge(step, race, row));
                if (hadOrders && cases.get(row, WINNER) != winner) {
                    reopenAll();
                    step.voteToContinue();
                }
            }
            if (cases.get(row, STATUS) <= OPEN) {
                step.voteToContinue();
            }
        }
    }

    private int ahead(Superstep step) {
        long undecided = IntStream.range(0, cases.size())
                .filter(row -> cases.get(row, STATUS) <= OPEN)
                .count();
        return repair.entriesLeft() < Math.min(LEAST_ENTRIES_FOR_GUESSES, GUESSED_PART * repair.entriesSpent())
                        || step.headroom().spareSupersteps() >= AMPLE_SUPERSTEPS
                ? 0
                : (int) Arrays.stream(FEW_CASES).filter(few -> undecided <= few).count();
    }

    private long judge(Superstep step, Race race, int row) {
        int first = (int) cases.get(row, FIRST);
        int second = (int) cases.get(row, SECOND);
        Facts.Verdict verdict = facts.test(step, first, second);
        if (first != second
                && verdict != Facts.Verdict.NOT_JOINED
                && cases.get(row, WINNER) == 0
                && cases.get(row, PAUSES) == 0) {
            race.scout(first, second);
        }
        if (verdict == Facts.Verdict.OPEN) {
            return OPEN;
        }
        if (first == second ? facts.nodeOf(first) == Facts.NONE : verdict == Facts.Verdict.NOT_JOINED) {
            return CLOSED;
        }
        int root = facts.rootOf(step, first);
        if (root != Facts.NONE
                && (first == second ? facts.sizeOfRoot(root) == 1 : repair.isSmall(facts.sizeOfRoot(root)))) {
            repair.orders.addRing(step, facts.addressOfRoot(root));
            return DECIDED;
        }
        if (first == second) {
            return root == Facts.NONE ? OPEN : CLOSED;
        }
        Race.Outcome outcome = runRace(race, row, verdict == Facts.Verdict.FIRST_IS_NEAR ? FIRST : SECOND);
        if (outcome instanceof Race.Won(Rows side)) {
            cases.set(row, WINNER, side.get(0, 0) == first ? FIRST : SECOND);
        }
        if (outcome instanceof Race.GoesOn) {
            cases.set(row, PAUSES, cases.get(row, PAUSES) + 1);
        }
        if (outcome instanceof Race.Crowded) {
            // A hub has a set in each partition, and should win before any probe.
            cases.set(
                    row,
                    PAUSES,
                    Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(partitions / PARTITIONS_PER_PAUSE), 2));
        }
        return root == Facts.NONE ? OPEN : settle(step, outcome, row, facts.addressOfRoot(root));
    }

    /** A side that has won tries alone first. With more facts the other might win, and its orders would have to be taken back. */
    private Race.Outcome runRace(Race race, int row, int near) {
        long pause = (repair.effort.headStart() + 1L) << (2 * cases.get(row, PAUSES));
        int winner = (int) cases.get(row, WINNER);
        if (winner != 0) {
            boolean mustWin = cases.get(row, IS_PRUNED) != 0;
            Race.Outcome alone = race.runAlone(
                    accountIn(row, winner),
                    accountIn(row, FIRST + SECOND - winner),
                    mustWin ? Long.MAX_VALUE : pause << 2);
            if (mustWin
                    || alone instanceof Race.Won
                    || (alone instanceof Race.Open && cases.get(row, HAS_ORDERS) != 0)) {
                return alone;
            }
            cases.set(row, WINNER, 0);
        }
        return race.run(accountIn(row, near), accountIn(row, FIRST + SECOND - near), pause);
    }

    private int accountIn(int row, int field) {
        return (int) cases.get(row, field);
    }

    private long settle(Superstep step, Race.Outcome outcome, int row, long root) {
        return switch (outcome) {
            case Race.Won(Rows side) -> {
                for (int index = 0; index < side.size(); index++) {
                    repair.orders.addAccount(step, facts.addressOf((int) side.get(index, 0)), root, row);
                }
                cases.set(row, HAS_ORDERS, 1);
                yield DECIDED;
            }
            case Race.Met(int link, boolean isClear) -> {
                var cut = Bypasses.Pair.of(facts.nodeOf(accountIn(row, FIRST)), facts.nodeOf(accountIn(row, SECOND)));
                var pair = Bypasses.Pair.of(facts.nodeOf(facts.accountOf(link)), facts.nodeOf(facts.neighbourIn(link)));
                repair.bypasses.announce(step, cut, pair, facts.timeOf(link), facts.kindOf(link), root);
                repair.raise(Repair.HAS_BYPASSED | (isClear ? 0 : Repair.MOVES_SIDES));
                yield CLOSED;
            }
            case Race.GoesOn() -> OPEN;
            case Race.Crowded() -> {
                repair.raise(Repair.NEEDS_PRUNING);
                yield WAITS_FOR_HEAT;
            }
            case Race.Open(int blocked) -> {
                if (blocked <= repair.toleratedBlocks()) {
                    yield OPEN;
                }
                repair.raise(Repair.NEEDS_HEAT);
                yield WAITS_FOR_HEAT;
            }
        };
    }
}
