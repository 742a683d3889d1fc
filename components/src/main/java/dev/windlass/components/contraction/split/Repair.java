package dev.windlass.components.contraction.split;

import dev.windlass.api.Dataflow;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.common.AccountLayout;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.removal.LinksLeft;
import dev.windlass.components.contraction.stages.Stages;
import dev.windlass.components.contraction.store.Bypasses;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.ForestPhase;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes some removed links out of one forest, in one pass and before its window's own links. Most joined nothing, and change nothing. Any
 * other is a <em>cut</em> in a spanning tree. The accounts on one side of each leave their ring for new {@link Nodes}, and are then joined
 * anew by the links that they have left, to that ring or to each other. If both sides are large, a link between them
 * {@linkplain Bypasses bypasses} the cut instead.
 *
 * <p>The stages before {@link Stage#DEPARTURE} change no ring. Any partition may give the repair up in them, once it has spent its {@link Effort}.
 */
public final class Repair {
    /** This partition has found something that may change a ring. */
    public static final long HAS_CUTS = Stages.ABANDON << 1;

    private static final long NEEDS_LABEL = HAS_CUTS << 1;
    private static final long HAS_BYPASSES = NEEDS_LABEL << 1;
    static final long NEEDS_HEAT = HAS_BYPASSES << 1;
    static final long MOVES_SIDES = NEEDS_HEAT << 1;

    /** The lowest bit of the signals that a repair does not use. */
    static final long NEXT_SIGNAL = MOVES_SIDES << 1;

    /** A search takes five for each link of its longest path. */
    private static final int MAX_SUPERSTEPS = 2_500;

    /** A thousand cuts in a random graph need about 300. Beyond this, a repair gets only what fits its window on a slow cluster. */
    private static final int LEAST_SUPERSTEPS = 400;

    private static final int MILLIS_PER_SUPERSTEP = 50;

    /** So many are left for the rest of the pass. */
    private static final int SPARE_SUPERSTEPS = 300;

    /** Two extra rows, with their index. */
    private static final int BYTES_PER_MOVE = 128;

    /** The far account of a cut, after the near one's fields of a {@link RootSearch}. An account that may be gone if it is alone has {@link Removed#ITSELF}. */
    static final int FAR = RootSearch.WIDTH;

    static final int IS_SETTLED = FAR + 1;

    // The fields of a leaving account, after its slot.
    static final int OLD_ROOT = 1;
    static final int WHOLE_RING = 2;

    // The fields of a ring that loses accounts, after its root's node.
    static final int SIZE = 1;
    static final int LOST = 2;
    static final int LOSES_LABEL = 3;

    // The rows of the terms.
    private static final int FROM = 0;
    private static final int TO = 1;
    private static final int ALLOWANCE = 2;
    private static final int HEAT = 3;

    public enum Stage {
        CUTS,
        ROOTS,
        RACE,
        BYPASSING,
        LOSSES,
        WHOLE_RINGS,
        LABEL_SEARCH,
        LABEL_CHOICE,
        LINKS,
        DEPARTURE,
        REJOINING,
        NEW_ROOTS,
        INHERITANCE
    }

    final Effort effort;
    final Rows cuts;
    final KeyedRows knownHooks;
    final KeyedRows leaving;
    final KeyedRows rings;
    final Rows triedLabels;

    /** Rows of {@link Bypasses}, with accounts in place of their nodes. */
    final Rows bypasses;

    /** A label and its root's node. */
    final Rows newLabels;

    private final LoopContext context;
    private final Inheritance inheritance;
    private final Rows links;

    /** The leaving accounts as rows of a {@link RootSearch}, and then their old roots. */
    private final Rows moved;

    /** The two cuts, the entries and supersteps that are left, and the heat's number and signals. */
    private final Rows terms;

    public Repair(LoopContext context, Effort effort) {
        this.context = context;
        this.effort = effort;
        inheritance = new Inheritance(context);
        cuts = context.rows("cuts", IS_SETTLED + 1);
        knownHooks = context.keyedRows("known-hooks", Inquiry.LAST_FIELD + 1);
        leaving = context.keyedRows("leaving", WHOLE_RING + 1);
        rings = context.keyedRows("losing-rings", LOSES_LABEL + 1);
        triedLabels = context.rows("tried-labels", LabelSearch.WANTED_ROOT + 1);
        bypasses = context.rows("new-bypasses", Bypasses.ARCHIVE.width());
        newLabels = context.rows("new-labels", 2);
        links = context.rows("links-to-keep", LinksLeft.WIDTH);
        moved = context.rows("moved", RootSearch.WIDTH + 1);
        terms = context.rows("repair-terms", 2);
    }

    /** Declares what a {@link Rebuild} needs too. */
    public static void declareIn(Dataflow flow) {
        Removed.declareIn(flow);
        flow.declare(Stages.SIGNALS, Inquiry.QUESTIONS, Inquiry.ANSWERS, Inheritance.PIECES, Inheritance.CLAIMS);
        flow.declare(Race.VISITS, Referee.REPORTS, Referee.ORDERS, Losses.CHANNEL, WholeRings.GROUPS);
        flow.declare(CutSearch.FOUND, Meetings.ENDS, Meetings.PROBES, Meetings.OFFERS, Bypassing.CHANNEL);
        flow.declare(LabelSearch.WANTED, LabelSearch.FOUND, LinksToKeep.ELSEWHERE);
        flow.declare(
                Suspects.ARCHIVE, Suspects.QUESTIONS, Suspects.ANSWERS, Rebuild.LACKING_MEMORY, Rebuild.LACKING_DISK);
    }

    /** Prepares to take a forest from one cut to a later one. */
    public Stage begin(Superstep step, Cut from, Cut to) {
        end();
        terms.add(from.quick(), from.slow());
        terms.add(to.quick(), to.slow());
        terms.add(
                effort.forRepair(step, context),
                Math.clamp(context.windowMillis() / MILLIS_PER_SUPERSTEP, LEAST_SUPERSTEPS, MAX_SUPERSTEPS));
        terms.add();
        return Stage.CUTS;
    }

    /** Returns the next stage, or null after the last. A forest that is being built has no heirs to name. */
    public @Nullable Stage after(Stage ended, long signals, ForestPhase forest, boolean isLive) {
        if (ended == Stage.REJOINING) {
            forest.endEra();
            if (!isLive) {
                Suspects.addGone(forest, leaving);
            }
        }
        return switch (ended) {
            case CUTS -> (signals & HAS_CUTS) == 0 ? null : Stage.ROOTS;
            case ROOTS -> Stage.RACE;
            case RACE -> (signals & HAS_BYPASSES) == 0 ? afterHeat(signals) : Stage.BYPASSING;
            case BYPASSING -> afterHeat(signals);
            case LOSSES -> Stage.WHOLE_RINGS;
            case WHOLE_RINGS -> (signals & NEEDS_LABEL) == 0 ? Stage.LINKS : Stage.LABEL_SEARCH;
            case LABEL_SEARCH -> Stage.LABEL_CHOICE;
            case LABEL_CHOICE -> Stage.LINKS;
            case LINKS -> Stage.DEPARTURE;
            case DEPARTURE -> Stage.REJOINING;
            case REJOINING -> isLive ? Stage.NEW_ROOTS : null;
            case NEW_ROOTS -> Stage.INHERITANCE;
            case INHERITANCE -> null;
        };
    }

    /** {@code rejoining} makes the loop that joins the {@link #links}. */
    public Loop loopOf(Stage stage, LoopContext own, Supplier<Loop> rejoining) {
        return switch (stage) {
            case CUTS -> new CutSearch(own, this);
            case ROOTS -> new RootSearch(own, cuts);
            case RACE -> new Race(own, this);
            case LOSSES -> new Losses(own, this);
            case WHOLE_RINGS -> new WholeRings(own, this);
            case LABEL_SEARCH -> new LabelSearch(own, this);
            case LABEL_CHOICE -> LabelSearch.choice(this);
            case LINKS -> new LinksToKeep(own, this);
            case BYPASSING -> new Bypassing(own, bypasses);
            case DEPARTURE -> new Departure(own, this);
            case REJOINING -> rejoining.get();
            case NEW_ROOTS -> new RootSearch(own, moved);
            case INHERITANCE -> inheritance.stage(this::announcePieces);
        };
    }

    /** Comes after the last stage in the live forest, and makes this window the retractions' own. */
    public void apply(ForestPhase live) {
        inheritance.end(live, root -> Forest.isRoot(ForestPhase.nodes(live), root));
        Removed.apply(live, to());
    }

    /** Frees what it holds. */
    public void end() {
        Stream.of(cuts, bypasses, triedLabels, newLabels, links, moved, terms).forEach(Rows::clear);
        Stream.of(knownHooks, leaving, rings).forEach(KeyedRows::clear);
    }

    public long signals() {
        if (terms.isEmpty()) {
            return 0;
        }
        return (terms.get(ALLOWANCE, 0) < 0 ? Stages.ABANDON : 0)
                | terms.get(HEAT, 1)
                | (bypasses.isEmpty() ? 0 : HAS_BYPASSES)
                | (cuts.isEmpty() ? 0 : HAS_CUTS)
                | (IntStream.range(0, rings.size()).anyMatch(this::needsLabel) ? NEEDS_LABEL : 0);
    }

    /** Returns rows of {@link LinksLeft}, with the two accounts in any order. */
    public Rows links() {
        return links;
    }

    public Cut from() {
        return new Cut(terms.get(FROM, 0), terms.get(FROM, 1));
    }

    public Cut to() {
        return new Cut(terms.get(TO, 0), terms.get(TO, 1));
    }

    /** Counts some work, and tells whether the repair goes on. */
    boolean spend(long entries) {
        terms.set(ALLOWANCE, 0, terms.get(ALLOWANCE, 0) - entries);
        return terms.get(ALLOWANCE, 0) >= 0;
    }

    void giveUp() {
        terms.set(ALLOWANCE, 0, -1);
    }

    void countSuperstep(Superstep step) {
        terms.set(ALLOWANCE, 1, terms.get(ALLOWANCE, 1) - 1);
        if (terms.get(ALLOWANCE, 1) < 0 || step.headroom().supersteps() < SPARE_SUPERSTEPS) {
            giveUp();
        }
    }

    void requireRoom(Superstep step) {
        if ((long) leaving.size() * BYTES_PER_MOVE
                > Math.min(step.headroom().memoryBytes(), step.headroom().diskBytes())) {
            giveUp();
        }
    }

    void addLeaving(int slot, long root, boolean wholeRing) {
        int row = leaving.insert(slot);
        if (row == moved.size()) {
            moved.add(Keys.address(context.partition(), slot), 0, 0, root);
        }
        leaving.set(row, OLD_ROOT, root);
        leaving.set(row, WHOLE_RING, wholeRing ? 1 : 0);
    }

    boolean endsWhole(int ring) {
        return rings.get(ring, LOST) == rings.get(ring, SIZE);
    }

    boolean needsLabel(int ring) {
        return rings.get(ring, LOSES_LABEL) != 0 && !endsWhole(ring);
    }

    /** Returns one row, whose key is a root's label. */
    static Rows labelOf(LoopPhase phase, int root) {
        Rows label = new Rows(1, 1);
        Forest.LAYOUT.addLabel(phase.table(Forest.ACCOUNTS), phase.table(AccountLayout.LABEL_TEXTS), root, label);
        return label;
    }

    boolean isFirstHeat() {
        return terms.get(HEAT, 0) == 0;
    }

    void raise(long signals) {
        terms.set(HEAT, 1, terms.get(HEAT, 1) | signals);
    }

    private Stage afterHeat(long signals) {
        bypasses.clear();
        terms.set(HEAT, 0, terms.get(HEAT, 0) + 1);
        terms.set(HEAT, 1, 0);
        if ((signals & NEEDS_HEAT) != 0) {
            return Stage.RACE;
        }
        knownHooks.clear();
        return Stage.LOSSES;
    }

    private void announcePieces(Superstep step) {
        Inheritance.begin(step);
        KeyedRows announced = new KeyedRows(1);
        for (int row = 0; row < moved.size(); row++) {
            long root = moved.get(row, RootSearch.ROOT);
            long oldRoot = moved.get(row, RootSearch.WIDTH);
            int next = announced.size();
            if (moved.get(row, RootSearch.SIZE) == 0) {
                Inheritance.announce(step, moved.get(row, RootSearch.ACCOUNT), /* gone= */ true, oldRoot);
            } else if (root != oldRoot && announced.insert(root) == next) {
                Inheritance.announce(step, root, /* gone= */ false, oldRoot);
            }
        }
    }
}
