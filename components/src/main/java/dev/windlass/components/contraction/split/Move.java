package dev.windlass.components.contraction.split;

import dev.windlass.api.ArchiveView;
import dev.windlass.api.Channel;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.components.contraction.heights.Heights;
import dev.windlass.components.contraction.removal.LinksLeft;
import dev.windlass.components.contraction.removal.Retractions;
import dev.windlass.components.contraction.stages.LocalStage;
import dev.windlass.components.contraction.stages.Stages;
import dev.windlass.components.contraction.stages.Variables;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.ForestWriter;
import dev.windlass.components.contraction.store.HeapCosts;
import dev.windlass.components.contraction.store.NodeTable;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.contraction.store.Staged;
import dev.windlass.components.contraction.tags.TagPass;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Moves the accounts that a {@link Preparation} has found cut off into their new rings. It does what the last stages of
 * a {@link Repair} do, but from stored lists and in <em>parts</em> that fit the heap. It reads nothing from the link
 * store.
 *
 * <p>It takes as many passes as it needs, all {@linkplain Finish#passBeforeInput before the input} of one window. So no
 * reader sees a half-changed forest, and a failure loses only one pass.
 */
public final class Move {
    /** Asks a root whether all accounts leave its ring. A row has the root's address and an address in the asking partition. */
    private static final Channel QUESTIONS = Channel.byAddress("ended-ring-questions", 2);

    /**
     * Answers {@link #QUESTIONS} with the asking partition's address and the root's. It is sent only if all accounts do leave that
     * ring.
     */
    private static final Channel ANSWERS = Channel.byAddress("ended-ring-answers", 2);

    /**
     * The field of {@link #endedRings} with the ring's size before all its accounts left. The fields before it are
     * those of {@link Inheritance#CLAIMS}.
     */
    private static final int RING_SIZE = 3;

    private static final long HAS_MORE = Stages.ABANDON << 1;
    private static final long HAS_FILLED_PASS = HAS_MORE << 1;
    private static final long IS_UNTIDY = HAS_FILLED_PASS << 1;

    /**
     * A part of the move may copy this many rows in place of moving one account or joining one link, since that takes
     * as much heap.
     */
    private static final int ROWS_PER_ITEM = 4;

    /**
     * A window allows only a limited number of passes before its input. Once half are used, the work done at a time
     * doubles after every this many passes.
     */
    private static final int PASSES_PER_DOUBLING = 4;

    /** The steps of a move, in order. Their ordinals are stored, so the order must not change. */
    private enum Step {
        /** The staged accounts leave their rings, and do not exist until a later step brings them back. */
        LEAVING,
        /** The rings that have lost all their accounts are deleted. */
        DISSOLVING,
        /** The moved accounts' remaining links bring them back, and join them into new rings. */
        JOINING,
        /** Moved accounts without a link come back as rings of one, unless they are retracted or to be forgotten. */
        RETURNING,
        PIECES,
        /** The new roots are recorded as the state before this window, so that the window's own links treat them as older rings. */
        ROOTS,
        HEIRS
    }

    private static final List<Step> STEPS = List.of(Step.values());

    private enum Term {
        STEP,
        ROUND,
        /** The row or slot at which the move's present step goes on in its next part. */
        NEXT,
        HAS_MORE,
        /** How many accounts and links this pass has handled. */
        ITEMS,
        ITEMS_ALLOWED,
        IS_UNTIDY
    }

    private final LoopContext context;
    private final Effort effort;
    private final Inheritance inheritance;
    private final Variables<Term> terms;
    private final Rows links;

    public Move(LoopContext context, Effort effort) {
        this.context = context;
        this.effort = effort;
        inheritance = new Inheritance(context);
        terms = new Variables<>(context, "move-terms");
        links = context.rows("links-to-move-by", LinksLeft.WIDTH);
    }

    static void declareIn(Dataflow flow) {
        flow.declare(QUESTIONS, ANSWERS);
    }

    public static boolean isUnderWay(LoopPhase phase) {
        return Preparation.phase(phase) == Preparation.Phase.MOVING;
    }

    /**
     * Starts a move, by storing the leaving accounts, links and rings that the preparation's last repair has in the
     * heap. Nothing else may change the forest until the move has ended.
     */
    static void begin(ForestPhase forest, LoopContext context, Repair repair, Rows attachedRoots) {
        Rows leaving = repair.leaving.rows();
        new Staged(forest).addAll(IntStream.range(0, leaving.size()).map(row -> (int) leaving.get(row, 0)));
        Slice.list(forest, leaving);
        forest.archive(Preparation.LINKS).append(repair.links());
        Table above = rootsAbove(forest);
        for (int row = 0; row < attachedRoots.size(); row++) {
            above.set(above.insert(attachedRoots.get(row, 0)), 1, attachedRoots.get(row, 1));
        }
        Table ended = endedRings(forest);
        for (long root : Inheritance.sortedKeys(repair.rings)) {
            int ring = repair.rings.find(root);
            if (repair.endsWhole(ring)) {
                int row = ended.insert(Keys.address(context.partition(), (int) root));
                ended.set(row, RING_SIZE, repair.rings.get(ring, Repair.SIZE));
            }
        }
        Departure departure = new Departure(context, repair);
        departure.checkRings(forest);
        departure.shrinkRings(forest);
        Inheritance.begin(forest);
        Preparation.enter(forest, Preparation.Phase.MOVING);
        Register.MOVE_ROUND.set(forest, 1);
        enter(forest, Step.LEAVING, 0);
    }

    /**
     * Loads the move's stored position and sets the size of its next part, the work that is done at a time. Call it
     * before each part.
     */
    public void beginPart(Superstep step) {
        int half = LoopContext.MAX_PASSES_BEFORE_INPUT / 2;
        int doublings = Math.max(0, context.pass() - half) / PASSES_PER_DOUBLING;
        terms.set(Term.STEP, Register.MOVE_STEP.get(step));
        terms.set(Term.ROUND, Register.MOVE_ROUND.get(step));
        terms.set(
                Term.ITEMS_ALLOWED,
                Math.min(Integer.MAX_VALUE / ROWS_PER_ITEM, (long) effort.forPart(step) << doublings));
        terms.set(Term.IS_UNTIDY, Rebuild.wouldTidy(step, ForestPhase.live(step, context.window()), effort));
    }

    /**
     * Returns the loop that carries out the next part. {@code rejoining} makes the loop that joins given rows of {@link LinksLeft}
     * into rings.
     */
    public Loop part(LoopContext own, Function<Rows, Loop> rejoining) {
        Loop loop = switch (step()) {
            case LEAVING -> new Leaving(own);
            case DISSOLVING -> (LocalStage) this::dissolve;
            case JOINING -> LocalStage.before(this::takeLinks, rejoining.apply(links));
            case RETURNING -> inheritance.stage(this::bringBack);
            case PIECES -> inheritance.stage(this::announcePieces);
            case ROOTS -> (LocalStage) this::showRoots;
            case HEIRS -> (LocalStage) this::storeHeirs;
        };
        return ForestPhase.in(
                phase -> ForestPhase.repairing(phase, context.window(), (int) terms.get(Term.ROUND)), loop);
    }

    public long signals() {
        boolean hasFilledPass = terms.is(Term.ITEMS) && terms.get(Term.ITEMS) >= terms.get(Term.ITEMS_ALLOWED);
        return (terms.is(Term.HAS_MORE) ? HAS_MORE : 0)
                | (hasFilledPass ? HAS_FILLED_PASS : 0)
                | (terms.is(Term.IS_UNTIDY) ? IS_UNTIDY : 0);
    }

    /**
     * Stores the move's position after a part, and tells whether this pass has room for another. After the last part it makes the
     * retractions take effect.
     */
    public boolean endPart(Superstep step, long signals) {
        ForestPhase forest = ForestPhase.repairing(step, context.window());
        Step ended = step();
        links.clear();
        terms.set(Term.HAS_MORE, false);
        terms.set(Term.IS_UNTIDY, false);
        inheritance.moveClaimsTo(endedRings(forest));
        Register.MOVE_CURSOR.set(step, terms.get(Term.NEXT));
        Register.MOVE_ROUND.add(step, ended == Step.JOINING ? 1 : 0);
        if ((signals & HAS_MORE) != 0) {
            return (signals & HAS_FILLED_PASS) == 0;
        }
        switch (ended) {
            case LEAVING -> {
                Register.FIRST_MOVED_ROW.set(step, ForestPhase.nodes(forest).extraRows());
                enter(step, Step.DISSOLVING, 0);
            }
            case DISSOLVING -> enter(step, Step.JOINING, 0);
            case JOINING -> enter(step, Step.RETURNING, 0);
            case RETURNING -> enter(step, Step.PIECES, Register.FIRST_MOVED_ROW.get(step));
            case PIECES -> enter(step, Step.ROOTS, 0);
            case ROOTS -> enter(step, Step.HEIRS, 0);
            case HEIRS -> {
                takeEffect(step);
                // Start a rebuild to free the memory of moved accounts. That is otherwise done after an ordinary
                // repair, and a cluster whose removals are all large has none.
                if ((signals & IS_UNTIDY) != 0) {
                    Rebuild.startIfIdle(step, context, "removals have moved many accounts");
                }
            }
        }
        return (signals & HAS_FILLED_PASS) == 0;
    }

    private void takeEffect(Superstep step) {
        int moved = step.archive(Preparation.LEAVERS).size();
        Retractions.apply(step, Preparation.cut(step));
        Preparation.end(step);
        Removed.forgetUsed(step);
        terms.set(Term.ITEMS, 0);
        if (context.partition() == 0) {
            step.log("The prepared removal takes effect in window " + context.window() + ", after "
                    + (context.pass() + 1) + " passes before its links. This partition has moved " + moved
                    + " accounts.");
        }
    }

    private void dissolve(Superstep step) {
        Table ended = endedRings(step);
        ForestWriter forest = new ForestWriter(step, context, Long.MIN_VALUE);
        takeRows(step, ended.size(), ROWS_PER_ITEM)
                .forEach(row -> forest.dissolve(Keys.addressIndex(ended.get(row, 0)), ended.get(row, RING_SIZE)));
        forest.flush();
        Register.SHRINKS.add(step, 1);
    }

    private void takeLinks(Superstep step) {
        ArchiveView stored = step.archive(Preparation.LINKS);
        int from = cursor(step);
        Rows next = stored.read(from, from + Math.min(stored.size() - from, itemsAllowed()));
        int count = HeapCosts.addFitting(step, next, links);
        note(from + count, stored.size(), count < next.size() ? itemsAllowed() : count);
    }

    /**
     * Gives the staged accounts that no link has brought back a ring of one, or reports them as gone. It goes in the order of their
     * slots, in which the gone accounts have to be stored.
     */
    private void bringBack(Superstep step) {
        NodeTable nodes = ForestPhase.nodes(step);
        Staged staged = new Staged(step);
        IntPredicate needsLink = Removed.needingLink(step, Preparation.cut(step));
        int end = nodes.size();
        int most = itemsAllowed();
        int slot = staged.next(cursor(step), end);
        int count = 0;
        for (; slot < end && count < most; slot = staged.next(slot + 1, end)) {
            if (Nodes.of(nodes, slot) != KeyedRows.ABSENT) {
                continue;
            }
            count++;
            if (needsLink.test(slot)) {
                announce(step, slot, slot, /* gone= */ true);
            } else {
                nodes.enter(slot);
            }
        }
        ForestWriter forest = new ForestWriter(step, context, Long.MIN_VALUE);
        forest.listNewAccounts();
        forest.flush();
        note(slot, end, count);
    }

    /**
     * Reports the roots of the new rings. Those rings hold only moved accounts, so it is enough to look through the moved accounts'
     * new nodes.
     */
    private void announcePieces(Superstep step) {
        NodeTable nodes = ForestPhase.nodes(step);
        int from = cursor(step);
        int to = from + Math.min(nodes.extraRows() - from, 2 * itemsAllowed());
        int[] roots = IntStream.range(from, to)
                .map(nodes::nodeInExtraRow)
                .filter(node -> Forest.isRoot(nodes, node))
                .toArray();
        for (int root : roots) {
            announce(step, root, Nodes.slotOf(nodes, root), /* gone= */ false);
        }
        note(to, nodes.extraRows(), Math.ceilDiv(roots.length, 2));
    }

    private void announce(Superstep step, int piece, int slot, boolean gone) {
        Table oldRoots = oldRoots(step);
        int row = oldRoots.find(slot);
        Inheritance.announce(
                step,
                Keys.address(context.partition(), piece),
                gone,
                oldRoots.get(row == KeyedRows.ABSENT ? 0 : row, 1));
    }

    private void showRoots(Superstep step) {
        ForestPhase forest = (ForestPhase) step;
        forest.showRepaired(takeRows(step, forest.listingsInWindow(), ROWS_PER_ITEM));
    }

    private void storeHeirs(Superstep step) {
        Table ended = endedRings(step);
        inheritance.takeClaims(ended, takeRows(step, ended.size(), ROWS_PER_ITEM));
        inheritance.end(step, _ -> false);
    }

    /** Returns the row numbers that this part handles in a table of {@code size} rows, and notes where the next part begins. */
    private IntStream takeRows(LoopPhase phase, int size, int rowsPerItem) {
        int from = cursor(phase);
        int count = Math.min(size - from, itemsAllowed() * rowsPerItem);
        note(from + count, size, Math.ceilDiv(count, rowsPerItem));
        return IntStream.range(from, from + count);
    }

    private void note(int next, int end, int items) {
        terms.set(Term.NEXT, next);
        terms.set(Term.HAS_MORE, next < end);
        terms.add(Term.ITEMS, items);
    }

    private int itemsAllowed() {
        return (int) terms.get(Term.ITEMS_ALLOWED);
    }

    private Step step() {
        return STEPS.get((int) terms.get(Term.STEP));
    }

    private static int cursor(LoopPhase phase) {
        return (int) Register.MOVE_CURSOR.get(phase);
    }

    private static void enter(LoopPhase phase, Step next, long cursor) {
        Register.MOVE_STEP.set(phase, STEPS.indexOf(next));
        Register.MOVE_CURSOR.set(phase, cursor);
    }

    /**
     * Maps the address of a root in {@link Preparation#LEAVERS} whose ring has since been merged into another to the address of its
     * present root.
     */
    private static Table rootsAbove(LoopPhase phase) {
        return phase.windowTable("roots-above", 2);
    }

    /**
     * Returns the table that has a row for each root of this partition whose ring loses all its accounts, sorted by
     * address: the ring's largest piece so far, and {@link #RING_SIZE}.
     */
    private static Table endedRings(LoopPhase phase) {
        return phase.windowTable("ended-rings", RING_SIZE + 1);
    }

    /**
     * Maps the slot of each moved account to the address of its old root. To save memory, accounts with the same old root as row 0
     * are left out, which usually covers all of a hub's.
     */
    private static Table oldRoots(LoopPhase phase) {
        return phase.windowTable("old-roots", 2);
    }

    /**
     * One part of {@link Step#LEAVING}: asks some accounts' roots whether their whole rings end, and then takes those accounts out
     * of their rings.
     */
    private final class Leaving implements Loop {
        private static final int ANSWERED = 2;

        /** For each account of this part: its slot, its root, and 1 if its whole ring ends. */
        private final Rows leaving;

        Leaving(LoopContext own) {
            leaving = own.rows("leaving", Repair.WHOLE_RING + 1);
        }

        @Override
        public void entry(Superstep step) {
            ArchiveView stored = step.archive(Preparation.LEAVERS);
            int from = cursor(step);
            Rows next = stored.read(
                    from, from + (int) takeRows(step, stored.size(), 1).count());
            Table above = rootsAbove(step);
            KeyedRows asked = new KeyedRows(1);
            for (int row = 0; row < next.size(); row++) {
                int attached = above.find(next.get(row, 1));
                long root = attached == KeyedRows.ABSENT ? next.get(row, 1) : above.get(attached, 1);
                leaving.add(next.get(row, 0), root);
                if (asked.size() == asked.insert(root)) {
                    step.outbox(QUESTIONS).send(root, Keys.address(context.partition(), 0));
                }
            }
            step.voteToContinue();
        }

        @Override
        public void step(Superstep step) {
            if (step.number() == ANSWERED) {
                leave(step);
                return;
            }
            Table ended = endedRings(step);
            for (Rows questions : step.inbox(QUESTIONS)) {
                for (int row = 0; row < questions.size(); row++) {
                    if (ended.find(questions.get(row, 0)) != KeyedRows.ABSENT) {
                        step.outbox(ANSWERS).send(questions.get(row, 1), questions.get(row, 0));
                    }
                }
            }
            step.voteToContinue();
        }

        @Override
        public void finish(Finish finish) {
            TagPass.addToSurvivors(finish);
        }

        private void leave(Superstep step) {
            KeyedRows ended = new KeyedRows(1);
            for (Rows answers : step.inbox(ANSWERS)) {
                IntStream.range(0, answers.size()).forEach(row -> ended.insert(answers.get(row, 1)));
            }
            Table oldRoots = oldRoots(step);
            for (int row = 0; row < leaving.size(); row++) {
                long root = leaving.get(row, Repair.OLD_ROOT);
                leaving.set(row, Repair.WHOLE_RING, ended.find(root) == KeyedRows.ABSENT ? 0 : 1);
                if (oldRoots.size() == 0 || root != oldRoots.get(0, 1)) {
                    oldRoots.set(oldRoots.insert(leaving.get(row, 0)), 1, root);
                }
            }
            Departure.leave(step, leaving);
            Heights.clear(
                    step,
                    context.partition(),
                    IntStream.range(0, leaving.size()).map(row -> (int) leaving.get(row, 0)));
        }
    }
}
