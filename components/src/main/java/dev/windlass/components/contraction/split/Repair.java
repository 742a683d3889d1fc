package dev.windlass.components.contraction.split;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Declaration;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableView;
import dev.windlass.components.common.AccountLayout;
import dev.windlass.components.contraction.heights.HeightKeeper;
import dev.windlass.components.contraction.heights.Proof;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.removal.Expired;
import dev.windlass.components.contraction.removal.Lane;
import dev.windlass.components.contraction.removal.LinksLeft;
import dev.windlass.components.contraction.removal.Retractions;
import dev.windlass.components.contraction.stages.LocalStage;
import dev.windlass.components.contraction.stages.Stages;
import dev.windlass.components.contraction.stages.Variables;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.contraction.store.Staged;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes some removed links out of one forest. A {@link Survey} finds the accounts that they cut off, and proves that the rest of each ring stays
 * connected. Those accounts leave their rings for new {@link Nodes}, and are then joined anew by the links that they have left.
 *
 * <pre>
 * SEARCH        finds what is cut off                         beside any windows' links
 * WAITING       until the forest stands still
 * CHECK         is the proof, and tells roots who leaves      From here on, the live forest
 * LABEL_...     if a large ring loses its label               keeps a window's links waiting.
 * REJOINING     Accounts leave, and are joined anew.
 * INHERITANCE   The pieces are stored.                        beside that window's links
 * </pre>
 *
 * <p>Before {@link Stage#REJOINING}, any partition may give the repair up, once it has spent its {@link Effort}. In the live
 * forest, one that is merely too large begins a {@link Preparation}, whose repairs each do a part of this: see {@link Task}.
 */
public final class Repair {
    private static final Aggregate SPENT = Aggregate.sum("entries-spent");
    private static final Aggregate SAVED_BY_REBUILD = Aggregate.sum("saved-by-rebuild");

    /** The channels and aggregates that a repair's stages use, apart from those of the {@link Proof} and of the loop that joins links. */
    public static final List<Declaration> DECLARATIONS = List.of(
            SPENT,
            SAVED_BY_REBUILD,
            Survey.NOTES,
            PreparedShare.NOTES_LEFT,
            RepairLog.MOST_SPENT,
            RepairLog.LEAVING,
            RepairLog.OBSTACLES,
            Losses.CHANNEL,
            WholeRings.GROUPS,
            LabelSearch.WANTED,
            LabelSearch.FOUND,
            Inquiry.QUESTIONS,
            Inquiry.ANSWERS,
            Inheritance.PIECES,
            Inheritance.CLAIMS);

    private static final long HAS_LEAVERS = Stages.ABANDON << 1;
    private static final long NEEDS_LABEL = HAS_LEAVERS << 1;
    private static final long IS_OUTDATED = NEEDS_LABEL << 1;
    private static final long LACKS_ROOM = IS_OUTDATED << 1;

    private static final long HAS_MORE_SLICES = LACKS_ROOM << 1;
    private static final long MOVES_TOO_MANY = HAS_MORE_SLICES << 1;
    private static final long CANNOT_REBUILD = MOVES_TOO_MANY << 1;

    /**
     * The lowest of the bits that stages report to all partitions which a repair does not use, so that other stages can
     * define theirs from here on.
     */
    public static final long NEXT_SIGNAL = CANNOT_REBUILD << 1;

    /** The highest limit on a repair's supersteps. A search takes about one superstep for each link of its longest path. */
    private static final int MAX_SUPERSTEPS = 2_500;

    /**
     * A repair may always take this many supersteps. Later removals wait for it, so it gets more only if those
     * supersteps fit into one window even on a slow cluster, or if a rebuild would take longer.
     */
    private static final int LEAST_SUPERSTEPS = 400;

    private static final int MILLIS_PER_SUPERSTEP = 50;

    /** A rebuild handles about this many accounts of a partition in the time of one superstep. */
    private static final int ACCOUNTS_PER_SUPERSTEP = 500;

    /** A repair may go through this many times as many entries as it may keep in the heap, if it does not keep them. */
    private static final int WORK_PER_ENTRY = 2;

    /** The bytes that moving one account to another ring takes: two rows of extra nodes, with their index. */
    private static final int BYTES_PER_MOVE = 128;

    /** The bytes that a staged account needs: {@link #BYTES_PER_MOVE}, and a row in which the {@link Move} keeps its old root. */
    private static final int BYTES_PER_STAGED = 160;

    /**
     * A slice of a large removal aims to use its limit on entries divided by this, which leaves a margin if it turns
     * out to need more.
     */
    private static final int SHARE_OF_SLICE = 4;

    /** This many accounts of a partition may be moved even without spare room, since the budgets leave more slack than they take. */
    private static final int FREE_MOVES = 512;

    /**
     * After this many repairs in a row have been lost to failures, a rebuild takes over. A failure costs a repair all
     * its work, and costs a rebuild only its running slice.
     */
    private static final int MOST_LOSSES = 8;

    private static final int FIRST_SUPERSTEPS_OWED = 12;

    /** A repair that lacks room gives way to a rebuild once it has lasted both this many windows and {@link #LASTING_MILLIS}. */
    private static final int LASTING_WINDOWS = 4;

    private static final int LASTING_MILLIS = 30_000;

    // The fields of a row of "leaving", after the slot: the account's root, and 1 if its whole ring leaves.
    static final int OLD_ROOT = 1;
    static final int WHOLE_RING = 2;

    // The fields of a row of "rings", after the root's node. VALUE and STATE are a copy of the root's row when it was
    // first told of a loss.
    static final int SIZE = 1;
    static final int LOST = 2;
    static final int LOSES_LABEL = 3;
    static final int VALUE = 4;
    static final int STATE = 5;

    /** The field with how many of the ring's accounts have been reported to leave. */
    static final int REPORTED = 6;

    public enum Task {
        /** An ordinary repair: all stages, for all links that its retractions remove. */
        WHOLE,
        /** A slice of a {@link Preparation} that only searches, from some of the removed links. */
        SEARCHING,
        /** A slice of a {@link Preparation} that only reads and checks the links of some staged accounts, while windows go on. */
        READING,
        /**
         * The last repair of a {@link Preparation}. It completes the proof that the rest of each ring stays connected,
         * but changes nothing: a {@link Move} does that.
         */
        LAST
    }

    /** How a repair has ended. */
    public enum Outcome {
        /** The retractions have taken effect, or their {@link Preparation} goes on. */
        DONE,
        /** A rebuild should apply the retractions. If there is no room for one, another repair may be tried. */
        REBUILD_PREFERRED,
        REBUILD_NEEDED
    }

    public enum Stage {
        SEARCH,
        WAITING,
        CHECK,
        LABEL_SEARCH,
        LABEL_CHOICE,
        REJOINING,
        INHERITANCE,
        /**
         * Stores a slice's results. It is a stage of its own so that storing begins only once all partitions are known
         * to have their results still, and none has lost them to a failure.
         */
        KEEPING,
        GIVING_UP
    }

    enum Obstacle {
        TOO_MANY_LINKS,
        TOO_MANY_ENTRIES,
        TOO_MUCH_WORK,
        TOO_MANY_SUPERSTEPS,
        TWO_LARGE_PARTS,
        LACK_OF_ROOM,

        TOO_MANY_FAILURES,
        TOO_MANY_RINGS,
        LINKS_NOT_NOTED
    }

    private static final Set<Obstacle> OF_SIZE =
            EnumSet.of(Obstacle.TOO_MANY_LINKS, Obstacle.TOO_MANY_ENTRIES, Obstacle.TOO_MUCH_WORK);
    private static final Set<Obstacle> PASSING =
            EnumSet.of(Obstacle.LACK_OF_ROOM, Obstacle.TOO_MANY_SUPERSTEPS, Obstacle.TOO_MANY_FAILURES);
    private static final List<Task> TASKS = List.of(Task.values());
    private static final List<Outcome> OUTCOMES = List.of(Outcome.values());

    private enum Term {
        FROM_QUICK,
        FROM_SLOW,
        TO_QUICK,
        TO_SLOW,
        /**
         * The limit on the links and accounts, counted as entries of the link store, that the average partition may
         * keep in the heap.
         */
        ENTRIES_ALLOWED,
        ENTRIES_FOR_BUSIEST,
        /** How many accounts may leave, once whole rings do. Those fill all partitions alike, so none can count as the busiest. */
        MOST_WITH_WHOLE_RINGS,
        MOST_FOR_SLICE,
        MOST_OF_PIECE,
        ENTRIES_SPENT,
        WORK,
        IS_GIVEN_UP,
        SUPERSTEPS_ALLOWED,
        SUPERSTEPS_SPENT,
        NOTES,
        IS_OUTDATED,
        CHECKED_WINDOW,
        LACKING_MEMORY,
        LACKING_DISK,
        TASK,
        IS_URGENT,
        /**
         * The {@code until} of the latest retraction of a range of time whose links the proof must avoid. It includes
         * those of a large removal that is still being prepared.
         */
        SEARCHED_SLOW,
        /** The signal bits, such as {@code HAS_MORE_SLICES}, that this partition has raised for the decision at the end of a stage. */
        SIGNALS,
        OUTCOME,
        ALLOWS_DETOURS
    }

    final Effort effort;

    final KeyedRows leaving;
    final KeyedRows rings;
    final Rows triedLabels;

    /** The rows of {@link LabelSearch#WANTED}, if there were too many rings to try ids for each. */
    final Rows untriedLabels;

    /** For each ring that loses its label: the new label, and the root's node. */
    final Rows newLabels;

    private final LoopContext context;
    private final long window;
    private final boolean isLive;
    private final Inheritance inheritance;
    private final RepairLog log;
    private final Rows links;
    private final Variables<Term> terms;
    private final Supplier<HeightKeeper> heights;

    /**
     * Creates a view of a repair's state. {@code context} is of the window in which the repair began, and
     * {@code window} is the running one.
     */
    public Repair(LoopContext context, long window, Effort effort, boolean isLive, Supplier<HeightKeeper> heights) {
        this.heights = heights;
        this.context = context;
        this.window = window;
        this.effort = effort;
        this.isLive = isLive;
        inheritance = new Inheritance(context);

        log = new RepairLog(context, this);
        leaving = context.keyedRows("leaving", WHOLE_RING + 1);
        rings = context.keyedRows("losing-rings", REPORTED + 1);
        triedLabels = context.rows("tried-labels", LabelSearch.TRIED_WIDTH);
        untriedLabels = context.rows("untried-labels", LabelSearch.WANTED.width());
        newLabels = context.rows("new-labels", 2);
        links = context.rows("links-to-keep", LinksLeft.WIDTH);
        terms = new Variables<>(context, "repair-terms");
    }

    /**
     * Returns for how many supersteps a pass must go on for the live forest's repair, even though that delays windows.
     * That is 0 unless many repairs have been lost to failures, and then doubles with each further loss.
     */
    public static long superstepsOwed(LoopPhase phase) {
        long beyond = Register.LIVE_REPAIRS_LOST.get(phase) - MOST_LOSSES;
        return beyond < 0 ? 0 : (long) FIRST_SUPERSTEPS_OWED << Math.min(Short.SIZE, beyond);
    }

    /** Starts a repair that takes a forest from the retractions in {@code from} to those in {@code to}, and returns its first stage. */
    public Stage begin(Superstep step, Task task, Cut from, Cut to) {
        terms.set(Term.TASK, TASKS.indexOf(task));
        terms.set(Term.IS_URGENT, task != Task.WHOLE && Preparation.holdsUpOthers(step));
        terms.set(
                Term.SEARCHED_SLOW,
                Math.max(to.slow(), isLive ? Preparation.cut(step).slow() : 0));
        terms.set(Term.ALLOWS_DETOURS, !isLive || Work.DETOURS.mayRun(step));
        terms.set(Term.FROM_QUICK, from.quick());
        terms.set(Term.FROM_SLOW, from.slow());
        terms.set(Term.TO_QUICK, to.quick());
        terms.set(Term.TO_SLOW, to.slow());
        Expired.noteTakenUp(step, to);
        terms.set(
                Term.ENTRIES_ALLOWED,
                task == Task.WHOLE
                        ? effort.forRepair(step, context, from.slow() == to.slow() ? Lane.QUICK : Lane.SLOW)
                        : effort.forPreparation(step));
        terms.set(
                Term.SUPERSTEPS_ALLOWED,
                Math.clamp(
                        Math.max(
                                context.windowMillis() / MILLIS_PER_SUPERSTEP,
                                step.table(Forest.ACCOUNTS).size() / ACCOUNTS_PER_SUPERSTEP),
                        LEAST_SUPERSTEPS,
                        MAX_SUPERSTEPS));
        terms.set(Term.MOST_WITH_WHOLE_RINGS, Effort.leaversFitting(step));
        terms.set(Term.ENTRIES_FOR_BUSIEST, Effort.forBusiest(step, terms.get(Term.ENTRIES_ALLOWED)));
        terms.set(
                Term.MOST_FOR_SLICE,
                task == Task.SEARCHING ? effort.forSearching(step, terms.is(Term.IS_URGENT)) : effort.mostForSlice());
        terms.set(Term.MOST_OF_PIECE, isLive ? effort.forPiece(step, context) : 0);
        log.begin(step);
        if (losses().get(step) >= MOST_LOSSES && (!isLive || Rebuild.wouldFit(step))) {
            giveUp(Obstacle.TOO_MANY_FAILURES);
        }
        return task == Task.READING ? Stage.CHECK : Stage.SEARCH;
    }

    /**
     * Returns the next stage, or null after the last. In the live forest, the retractions may take effect in the
     * running window during this call.
     *
     * @param standsStill whether the forest will get no link until the repair lets it. For the live forest that
     *     also means that it has had no link in this window.
     */
    public @Nullable Stage after(Stage ended, long signals, ForestPhase forest, boolean standsStill) {
        Stage next = choose(ended, signals, forest, standsStill);
        if (next == null) {
            losses().set(forest, 0);
            log.end(forest, subject(), window);
        }
        return next;
    }

    private @Nullable Stage choose(Stage ended, long signals, ForestPhase forest, boolean standsStill) {
        terms.set(Term.IS_OUTDATED, false);
        terms.set(Term.LACKING_MEMORY, 0);
        terms.set(Term.LACKING_DISK, 0);

        if ((signals & Stages.ABANDON) != 0 && ended != Stage.GIVING_UP) {
            return Stage.GIVING_UP;
        }
        return switch (ended) {
            case SEARCH -> afterSearch(standsStill);
            case WAITING -> checkIf(standsStill);
            case CHECK -> task() == Task.READING ? Stage.KEEPING : afterCheck(signals, forest, standsStill);
            case LABEL_SEARCH -> Stage.LABEL_CHOICE;
            case LABEL_CHOICE -> change(forest);
            case REJOINING -> {
                forest.endEra();
                takeEffect(forest);
                yield isLive ? Stage.INHERITANCE : null;
            }
            case INHERITANCE -> {
                inheritance.end(forest, root -> Forest.state(ForestPhase.nodes(forest), root) != Nodes.DEAD);
                yield null;
            }
            case KEEPING -> {
                end(keepSlice(forest, signals));
                yield null;
            }
            case GIVING_UP -> {
                end(recover(forest, signals));
                yield null;
            }
        };
    }

    /** Returns the loop that runs a stage. {@code rejoining} makes the loop that joins the leaving accounts' {@link #links} again. */
    public Loop loopOf(Stage stage, LoopContext own, Supplier<Loop> rejoining) {
        Loop loop = switch (stage) {
            case SEARCH -> survey().searching();
            case WAITING -> (LocalStage) _ -> {};
            case GIVING_UP -> (LocalStage) this::weighRebuild;
            case KEEPING -> (LocalStage) this::weighMove;
            case CHECK -> survey().checking();
            case LABEL_SEARCH -> new LabelSearch(own, this);
            case LABEL_CHOICE -> LabelSearch.choice(own, this);
            case REJOINING -> LocalStage.before(new Departure(own, this)::carryOut, rejoining.get());
            case INHERITANCE -> inheritance.stage(this::announcePieces);
        };
        return log.counting(stage, loop);
    }

    /** Tells whether a search waits for a flood of heights. It is the same in all partitions. */
    public boolean waitsForHeights() {
        return survey().isWaiting();
    }

    public long signals() {
        return (terms.is(Term.IS_GIVEN_UP) ? Stages.ABANDON : 0)
                | terms.get(Term.SIGNALS)
                | (lacksRoom() ? LACKS_ROOM : 0)
                | (terms.is(Term.IS_OUTDATED) ? IS_OUTDATED : 0)
                | (leaving.size() == 0 ? 0 : HAS_LEAVERS)
                | (IntStream.range(0, rings.size()).anyMatch(this::needsLabel) ? NEEDS_LABEL : 0);
    }

    /** Tells whether this partition is waiting for memory or disk, either for heights or for the accounts that it has to move. */
    public boolean lacksRoom() {
        return lackingMemory() + lackingDisk() > 0;
    }

    public long lackingMemory() {
        return terms.get(Term.LACKING_MEMORY);
    }

    public long lackingDisk() {
        return terms.get(Term.LACKING_DISK);
    }

    /** Returns the leaving accounts' remaining links, as rows of {@link LinksLeft} with the two accounts in any order. */
    public Rows links() {
        return links;
    }

    public Task task() {
        return TASKS.get((int) terms.get(Term.TASK));
    }

    /** Returns how the repair has ended. It is valid only after the last stage. */
    public Outcome outcome() {
        return OUTCOMES.get((int) terms.get(Term.OUTCOME));
    }

    public Cut from() {
        return new Cut(terms.get(Term.FROM_QUICK), terms.get(Term.FROM_SLOW));
    }

    public Cut to() {
        return new Cut(terms.get(Term.TO_QUICK), terms.get(Term.TO_SLOW));
    }

    /**
     * Returns the time before which all stored links are in the forest. The forest of a rebuild gets no links while it is repaired,
     * so its time stays fixed.
     */
    public long joinedBefore() {
        return isLive ? startOfWindow() : beganAt();
    }

    public Proof.Scope scope() {
        return new Proof.Scope(
                to(),
                new Cut(to().quick(), terms.get(Term.SEARCHED_SLOW)),
                joinedBefore(),
                task() != Task.WHOLE,
                terms.is(Term.IS_URGENT),
                terms.is(Term.ALLOWS_DETOURS));
    }

    /**
     * Returns how many accounts of this partition may leave their rings in this repair. Only an ordinary repair of the live forest
     * has such a limit.
     */
    long mostLeaving() {
        return isLive && task() == Task.WHOLE ? effort.leavingAtOnce(context) : Integer.MAX_VALUE;
    }

    /** Returns how many accounts of each partition a cut-off piece may have. A larger piece is left to a rebuild. */
    int mostOfPiece() {
        return (int) terms.get(Term.MOST_OF_PIECE);
    }

    /** Returns how many entries of the link store a slice should aim to use in its busiest partition. */
    long entriesOfSlice() {
        return Math.ceilDiv(Math.min(entriesAllowed(), terms.get(Term.MOST_FOR_SLICE)), SHARE_OF_SLICE);
    }

    private long startOfWindow() {
        return window * context.windowMillis();
    }

    private long beganAt() {
        return context.window() * context.windowMillis();
    }

    long size() {
        return terms.get(Term.NOTES);
    }

    void noteSize(long notes) {
        terms.set(Term.NOTES, notes);
    }

    /** Counts work that keeps nothing in the heap, and gives the repair up if it is too much. Tells whether the repair goes on. */
    boolean work(long entries) {
        terms.add(Term.WORK, entries);
        if (terms.get(Term.WORK) > WORK_PER_ENTRY * terms.get(Term.ENTRIES_ALLOWED)) {
            giveUp(Obstacle.TOO_MUCH_WORK);
        }
        return !terms.is(Term.IS_GIVEN_UP);
    }

    /** Counts entries that are kept in the heap, and gives the repair up if they are too many. Tells whether the repair goes on. */
    boolean spend(long entries) {
        terms.add(Term.ENTRIES_SPENT, entries);
        if (entriesLeft() < 0) {
            giveUp(Obstacle.TOO_MANY_ENTRIES);
        }
        return !terms.is(Term.IS_GIVEN_UP);
    }

    long entriesSpent() {
        return terms.get(Term.ENTRIES_SPENT);
    }

    long entriesAllowed() {
        return terms.get(Term.ENTRIES_ALLOWED);
    }

    long entriesLeft() {
        return terms.get(Term.ENTRIES_FOR_BUSIEST) - entriesSpent();
    }

    void giveUp(Obstacle obstacle) {
        terms.set(Term.IS_GIVEN_UP, true);
        log.note(obstacle);
    }

    /**
     * Gives the repair up if the average partition keeps more entries in the heap than allowed. The checking stage skips this, since
     * its links take little heap.
     */
    void requireHeap(Superstep step) {
        step.contribute(SPENT, entriesSpent());
        if (step.aggregated(SPENT) / context.partitions() > terms.get(Term.ENTRIES_ALLOWED)) {
            giveUp(Obstacle.TOO_MANY_ENTRIES);
        }
    }

    /**
     * Counts a superstep, and gives the repair up after too many. Only those spent following long chains count, since a rebuild
     * handles chains faster. If any partition has no room for a rebuild, the live forest's repair has no limit.
     */
    void countSuperstep(Superstep step, boolean isSlowedByWork, long longestSearch) {
        terms.add(Term.SUPERSTEPS_SPENT, isSlowedByWork || (Stages.signalsIn(step) & LACKS_ROOM) != 0 ? 0 : 1);
        terms.set(Term.SIGNALS, terms.get(Term.SIGNALS) & ~CANNOT_REBUILD);
        raise(isLive && !Rebuild.wouldFit(step) ? CANNOT_REBUILD : 0);
        if (Math.max(terms.get(Term.SUPERSTEPS_SPENT), longestSearch) > terms.get(Term.SUPERSTEPS_ALLOWED)
                && (Stages.signalsIn(step) & CANNOT_REBUILD) == 0) {
            giveUp(Obstacle.TOO_MANY_SUPERSTEPS);
        }
    }

    void requireRoomToMove(Superstep step, long lackingForHeights) {
        long moves = leaving.size() + (task() == Task.WHOLE ? 0L : new Staged(step).size());
        long bytes = Math.max(0, moves - FREE_MOVES) * (task() == Task.WHOLE ? BYTES_PER_MOVE : BYTES_PER_STAGED);
        // The rows that a rebuild has freed in the table of extra nodes are used first.
        long freedBytes =
                (long) (step.table(Nodes.EXTRA).size() - ForestPhase.nodes(step).extraRows())
                        * Rebuild.MEMORY_PER_EXTRA_NODE;
        requireRoom(
                step,
                lackingForHeights
                        + Math.max(
                                0,
                                Math.max(0, bytes - freedBytes)
                                        - step.headroom().unreservedBytes()),
                Math.max(0, bytes - step.headroom().diskBytes()));
    }

    /**
     * Records the room that is lacking, and keeps the stage going until there is enough. After a while it gives up instead, if a
     * rebuild would fit, and at once in a cluster whose memory is full. So does a repair of the second forest, since that forest
     * gets no links meanwhile.
     */
    void requireRoom(Superstep step, long lackingMemory, long lackingDisk) {
        terms.set(Term.LACKING_MEMORY, lackingMemory);
        terms.set(Term.LACKING_DISK, lackingDisk);
        boolean hasLasted =
                startOfWindow() - beganAt() >= Math.max(LASTING_MILLIS, LASTING_WINDOWS * context.windowMillis());
        boolean isFull = lackingMemory > 0 && step.headroom().unreservedBytes() == 0;
        if (lacksRoom() && isLive && !((hasLasted || isFull) && Rebuild.wouldFit(step))) {
            step.voteToContinue();
        } else if (lacksRoom()) {
            giveUp(Obstacle.LACK_OF_ROOM);
        }
    }

    /**
     * Adds an account to those that leave their rings. The last repair of a {@link Preparation} skips a staged account
     * that an earlier slice has already counted.
     */
    void addLeaving(LoopPhase phase, int slot, long root, boolean wholeRing) {
        if (task() == Task.LAST && new Staged(phase).isListed(slot)) {
            return;
        }
        int next = leaving.size();
        int row = leaving.insert(slot);
        if (row == next || wholeRing) {
            leaving.set(row, OLD_ROOT, root);
            leaving.set(row, WHOLE_RING, wholeRing ? 1 : 0);
        }
        spend(leaving.size() - next);
        if (wholeRing && leaving.size() > terms.get(Term.MOST_WITH_WHOLE_RINGS)) {
            giveUp(Obstacle.TOO_MANY_ENTRIES);
        }
    }

    /** Returns a test of whether the account in a slot of this partition stays in its ring. */
    IntPredicate staying(LoopPhase phase) {
        Staged staged = new Staged(phase);
        return slot -> leaving.find(slot) == KeyedRows.ABSENT && (task() == Task.WHOLE || !staged.has(slot));
    }

    /**
     * Tells whether the members of a ring that loses all its accounts still have to be listed. A {@link Move} can skip that if all
     * of them are already known to leave.
     */
    boolean hasToList(int ring) {
        return task() == Task.WHOLE || rings.get(ring, REPORTED) < rings.get(ring, SIZE);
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

    /** Records whether this partition has work left for further slices of the preparation's present phase. */
    void noteMoreSlices(boolean hasMore) {
        terms.set(Term.SIGNALS, (terms.get(Term.SIGNALS) & ~HAS_MORE_SLICES) | (hasMore ? HAS_MORE_SLICES : 0));
    }

    /** Makes the checking stage run again, since a ring has changed after its leaving accounts were counted. */
    void noteOutdated() {
        terms.set(Term.IS_OUTDATED, true);
    }

    private Survey survey() {
        return new Survey(context, this, heights.get());
    }

    private Register losses() {
        return isLive ? Register.LIVE_REPAIRS_LOST : Register.BUILD_REPAIRS_LOST;
    }

    private Stage checkIf(boolean standsStill) {
        if (!standsStill) {
            return Stage.WAITING;
        }
        terms.set(Term.CHECKED_WINDOW, window);

        return Stage.CHECK;
    }

    /**
     * Chooses the stage after the search. A preparation's last repair first checks while windows go on, to find any further accounts
     * that must be staged.
     */
    private Stage afterSearch(boolean standsStill) {
        if (task() == Task.SEARCHING) {
            return Stage.KEEPING;
        }
        return task() == Task.LAST && !standsStill ? Stage.CHECK : checkIf(standsStill);
    }

    private @Nullable Stage afterCheck(long signals, ForestPhase forest, boolean standsStill) {
        if ((signals & HAS_MORE_SLICES) != 0 && terms.get(Term.CHECKED_WINDOW) == 0) {
            return Stage.KEEPING;
        }
        if ((signals & IS_OUTDATED) != 0 || !standsStill || (isLive && terms.get(Term.CHECKED_WINDOW) != window)) {
            return checkIf(standsStill);
        }
        if ((signals & HAS_LEAVERS) == 0 && task() == Task.WHOLE) {
            takeEffect(forest);
            return null;
        }

        return (signals & NEEDS_LABEL) == 0 ? change(forest) : Stage.LABEL_SEARCH;
    }

    private @Nullable Stage change(ForestPhase forest) {
        if (task() == Task.WHOLE) {
            return Stage.REJOINING;
        }
        Move.begin(forest, context, this, survey().slice().attachedRoots());
        return null;
    }

    private void weighMove(Superstep step) {
        raise(new Staged(step).size() > effort.forMove(step, context) ? MOVES_TOO_MANY : 0);
        raise(Rebuild.wouldFit(step) ? 0 : CANNOT_REBUILD);
    }

    private void weighRebuild(Superstep step) {
        if (isLive) {
            step.contribute(SAVED_BY_REBUILD, Effort.savedByRebuild(step));
            raise(Rebuild.wouldFit(step) ? 0 : CANNOT_REBUILD);
        }
    }

    private Outcome keepSlice(ForestPhase forest, long signals) {
        Slice slice = survey().slice();
        boolean hasMore = (signals & HAS_MORE_SLICES) != 0;
        long mostSpent = forest.aggregated(RepairLog.MOST_SPENT);
        if ((signals & (MOVES_TOO_MANY | CANNOT_REBUILD)) == MOVES_TOO_MANY) {
            return Outcome.REBUILD_PREFERRED;
        }
        slice.keepFindings(forest);
        switch (task()) {
            case SEARCHING -> slice.endSearching(forest, hasMore, mostSpent);
            case READING -> slice.endReading(forest, hasMore, mostSpent);
            case LAST -> {
                return Preparation.readMore(forest) ? Outcome.DONE : Outcome.REBUILD_NEEDED;
            }
            case WHOLE -> throw new IllegalStateException("A whole repair has no slice to keep");
        }
        return Outcome.DONE;
    }

    /** Decides what follows a repair that is given up. If it was only too large, what it has found is kept, and the next takes less. */
    private Outcome recover(ForestPhase forest, long signals) {
        Set<Obstacle> met = RepairLog.obstaclesIn(forest);
        if (!isLive || !OF_SIZE.containsAll(met)) {
            return PASSING.containsAll(met) ? Outcome.REBUILD_PREFERRED : Outcome.REBUILD_NEEDED;
        }
        if (task() == Task.WHOLE && forest.aggregated(SAVED_BY_REBUILD) > 0 && (signals & CANNOT_REBUILD) == 0) {
            return Outcome.REBUILD_PREFERRED;
        }
        Slice slice = survey().slice();
        slice.keepFindings(forest);
        boolean goesOn = switch (task()) {
            case WHOLE -> {
                Preparation.takeOn(forest, to(), window);
                yield true;
            }
            case SEARCHING, READING -> slice.shrink(forest);
            case LAST -> Preparation.readMore(forest);
        };
        return goesOn ? Outcome.DONE : Outcome.REBUILD_NEEDED;
    }

    private void end(Outcome outcome) {
        terms.set(Term.OUTCOME, OUTCOMES.indexOf(outcome));
    }

    private void raise(long signals) {
        terms.set(Term.SIGNALS, terms.get(Term.SIGNALS) | signals);
    }

    private String subject() {
        return switch (task()) {
            case WHOLE -> (isLive ? "A repair" : "A repair of the second forest") + " for " + size() + " removed links";
            case SEARCHING -> "A slice that searches from " + size() + " removed links";
            case READING -> "A slice that reads links";
            case LAST -> "The last repair of a prepared removal";
        };
    }

    private void takeEffect(ForestPhase forest) {
        if (isLive && Preparation.isUnderWay(forest)) {
            // This repair takes effect ahead of a large removal. Its leaving accounts lose the heights that the
            // removal's slices relied on, so have that removal move them too.
            survey().slice().keepFindings(forest);
            Preparation.noteOvertaken(forest, window);
        }
        survey().takeEffect(forest);
        if (isLive) {
            Retractions.apply(forest, to());
        } else {
            Suspects.addGone(forest, leaving);
            Suspects.addRoots(forest, survey().roots());
            Rebuild.setCut(forest, to());
        }
        Removed.forgetUsed(forest);
    }

    /**
     * Reports the roots of the new rings, and the accounts that are gone. A new ring has only accounts that have moved, so its root
     * is among those.
     */
    private void announcePieces(Superstep step) {
        Inheritance.begin(step);
        TableView accounts = step.table(Forest.ACCOUNTS);
        for (int row = 0; row < leaving.size(); row++) {
            int slot = (int) leaving.get(row, 0);
            int node = Nodes.of(accounts, slot);
            boolean gone = node == KeyedRows.ABSENT;
            if (gone || Forest.isRoot(accounts, node)) {
                Inheritance.announce(
                        step, Keys.address(context.partition(), gone ? slot : node), gone, leaving.get(row, OLD_ROOT));
            }
        }
    }
}
