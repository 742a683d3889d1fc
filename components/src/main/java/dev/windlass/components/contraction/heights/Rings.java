package dev.windlass.components.contraction.heights;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.stages.Variables;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Nodes;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds the roots of accounts, and the {@link Trees} that count in their rings. It has a row for each node that it has asked about, and asks
 * once. So the top of a giant hears from each partition only a few times. A root whose trees change tells those that have asked.
 */
final class Rings {
    /** A node, and the address of the row that asks. */
    static final Channel QUESTIONS = Channel.byAddress("ring-questions", 2);

    /** The address of the row that asked or of {@link #UNASKED}, a node above that row's, and if it is the root its ring's size and trees. */
    static final Channel ANSWERS = Channel.byAddress("ring-answers", 5);

    /** The anchor of a ring's previous tree, and that tree. */
    static final Channel PREVIOUS_ANCHORS = Channel.byAddress("previous-anchors", 2);

    private static final int UNASKED = -1;

    /** The row of a node further up plus one, or 0 for a node that is a root as far as is known. */
    private static final int ABOVE = 1;

    /** It is 0 until the first answer. */
    private static final int SIZE = 2;

    private static final int CURRENT = 3;
    private static final int PREVIOUS = 4;
    private static final int IS_ASKED = 5;

    /** With more questions, a partition names the parent in place of passing them on. The askers then fold those that meet. */
    private static final int MOST_PASSED_ON = 4_096;

    private enum Count {
        UNANSWERED
    }

    private final int partition;
    private final HeightKeeper keeper;
    private final KeyedRows known;

    /** Each own root that has answered, and its latest row of the {@link #askers} plus one. */
    private final KeyedRows answered;

    /** A partition above a root's node, and that root's row before this one plus one. */
    private final KeyedRows askers;

    /** The address of the anchor of each tree that an own root has named as its current one. */
    private final KeyedRows anchors;

    private final Variables<Count> counts;

    Rings(LoopContext context, HeightKeeper keeper) {
        this.partition = context.partition();
        this.keeper = keeper;
        known = context.keyedRows("rings", IS_ASKED + 1);
        answered = context.keyedRows("answering-roots", 2);
        askers = context.keyedRows("askers-of-roots", 2);
        anchors = context.keyedRows("named-anchors", 1);
        counts = new Variables<>(context, "ring-counts");
    }

    /** Returns the row for the ring of an own node. */
    int about(Superstep step, int node) {
        return aboutAny(step, Forest.LAYOUT.parent(step.table(Forest.ACCOUNTS), partition, node));
    }

    /** Returns the row for the ring of the node at an address. */
    int aboutAny(Superstep step, long node) {
        int next = known.size();
        if (known.insert(node) == next) {
            ask(step, next);
        }
        return known.find(node);
    }

    /** Asks again about all roots. Their old answers can still be read meanwhile. */
    void refresh(Superstep step) {
        for (int row = 0; row < known.size(); row++) {
            if (known.get(row, ABOVE) == 0) {
                ask(step, row);
            }
        }
    }

    /** Asks again about one ring, unless it is waiting for an answer. */
    void refresh(Superstep step, int row) {
        if (known.get(top(row), IS_ASKED) == 0) {
            ask(step, top(row));
        }
    }

    /** Returns the roots of the rings whose trees have turned out to be other than it knew. A root that is asked also renews a tree that needs it, if {@code mayRenew}. */
    Set<Long> exchange(Superstep step, boolean mayRenew) {
        Set<Long> changed = new HashSet<>();
        for (Rows answers : step.inbox(ANSWERS)) {
            for (int row = 0; row < answers.size(); row++) {
                takeAnswer(step, answers, row, changed);
            }
        }
        Rows questions = new Rows(QUESTIONS.width());
        step.inbox(QUESTIONS).forEach(batch -> questions.addRange(batch, 0, batch.size()));
        TableView nodes = step.table(Forest.ACCOUNTS);
        Set<Long> asked = new HashSet<>();
        for (int row = 0; row < questions.size(); row++) {
            long node = questions.get(row, 0);
            while (Keys.addressPartition(node) == partition && !Forest.isRoot(nodes, Keys.addressIndex(node))) {
                node = parentOf(nodes, Keys.addressIndex(node));
            }
            if (Keys.addressPartition(node) == partition) {
                answer(step, node, questions.get(row, 1));
                remember(Keys.addressIndex(node), Keys.addressPartition(questions.get(row, 1)));
                if (asked.add(node)) {
                    tend(step, node, mayRenew);
                }
            } else if (questions.size() <= MOST_PASSED_ON) {
                step.outbox(QUESTIONS).send(node, questions.get(row, 1));
            } else {
                step.outbox(ANSWERS).send(questions.get(row, 1), node);
            }
        }
        keeper.changedRoots().forEach(root -> tellOfChange(step, root));
        return changed;
    }

    boolean isWaiting() {
        return counts.get(Count.UNANSWERED) > 0;
    }

    /** Tells whether the root has answered at least once. */
    boolean isKnown(int row) {
        return sizeOf(row) > 0;
    }

    /** Tells whether the root has answered every question. */
    boolean isFresh(int row) {
        return isKnown(row) && known.get(top(row), IS_ASKED) == 0;
    }

    long rootOf(int row) {
        return known.get(top(row), 0);
    }

    long sizeOf(int row) {
        return known.get(top(row), SIZE);
    }

    Trees treesOf(int row) {
        int top = top(row);
        return new Trees(known.get(top, CURRENT), known.get(top, PREVIOUS));
    }

    int size() {
        return known.size() + answered.size() + askers.size();
    }

    Rows anchors() {
        return anchors.rows();
    }

    int[] ownRoots() {
        return IntStream.range(0, answered.size())
                .map(row -> (int) answered.get(row, 0))
                .toArray();
    }

    private int top(int row) {
        int top = row;
        while (known.get(top, ABOVE) != 0) {
            top = (int) known.get(top, ABOVE) - 1;
        }
        return top;
    }

    private void ask(Superstep step, int row) {
        known.set(row, IS_ASKED, known.get(row, IS_ASKED) + 1);
        counts.add(Count.UNANSWERED, 1);
        step.outbox(QUESTIONS).send(known.get(row, 0), Keys.address(partition, row));
    }

    private void takeAnswer(Superstep step, Rows answers, int answer, Set<Long> changed) {
        int asker = Keys.addressIndex(answers.get(answer, 0));
        int next = known.size();
        int row = known.insert(answers.get(answer, 1));
        if (asker != UNASKED) {
            known.set(asker, IS_ASKED, known.get(asker, IS_ASKED) - 1);
            counts.add(Count.UNANSWERED, -1);
        }
        if (asker != UNASKED && asker != row) {
            if (known.get(asker, SIZE) > 0) {
                changed.add(known.get(row, 0));
            }
            known.set(asker, ABOVE, row + 1L);
        }
        if (answers.get(answer, SIZE) == 0) {
            if (row == next) {
                ask(step, row);
            }
            return;
        }
        Trees trees = new Trees(answers.get(answer, CURRENT), answers.get(answer, PREVIOUS));
        if (known.get(row, SIZE) > 0 && !trees.equals(treesOf(row))) {
            changed.add(known.get(row, 0));
        }
        for (int field = SIZE; field <= PREVIOUS; field++) {
            known.set(row, field, answers.get(answer, field));
        }
    }

    private void answer(Superstep step, long root, long asker) {
        int node = Keys.addressIndex(root);
        Plantings plantings = new Plantings(step);
        Trees trees = plantings.treesOf(node);
        if (trees.current() != Tree.NONE) {
            anchors.insert(plantings.anchorOf(node));
        }
        long size = Forest.size(step.table(Forest.ACCOUNTS), node);
        step.outbox(ANSWERS).send(asker, root, size, trees.current(), trees.previous());
    }

    private void remember(int root, int asker) {
        int next = askers.size();
        if (askers.insert(Keys.address(asker, root)) == next) {
            int row = answered.insert(root);
            askers.set(next, 1, answered.get(row, 1));
            answered.set(row, 1, next + 1L);
        }
    }

    private void tellOfChange(Superstep step, int root) {
        int row = answered.find(root);
        if (row == KeyedRows.ABSENT || !Forest.isRoot(step.table(Forest.ACCOUNTS), root)) {
            return;
        }
        for (int asker = (int) answered.get(row, 1) - 1; asker >= 0; asker = (int) askers.get(asker, 1) - 1) {
            int to = Keys.addressPartition(askers.get(asker, 0));
            answer(step, Keys.address(partition, root), Keys.address(to, UNASKED));
        }
        tend(step, Keys.address(partition, root), /* mayRenew= */ false);
    }

    /** The previous tree counts only if its anchor is an end like any other. */
    private void tend(Superstep step, long root, boolean mayRenew) {
        int node = Keys.addressIndex(root);
        Plantings plantings = new Plantings(step);
        Trees trees = plantings.treesOf(node);
        if (trees.previous() != Tree.NONE) {
            step.outbox(PREVIOUS_ANCHORS).send(plantings.previousAnchorOf(node), trees.previous());
        }
        if (mayRenew && plantings.needsNewTree(node, Forest.size(step.table(Forest.ACCOUNTS), node))) {
            keeper.plant(root, trees.current(), plantings.anchorOf(node), Tree.NONE);
        }
    }

    /** A ring is dissolved only when a proof takes effect, and no other is under way then. */
    private static long parentOf(TableView nodes, int node) {
        if (Forest.state(nodes, node) == Nodes.DEAD) {
            throw new IllegalStateException("A search has met the node " + node + " of a ring that has ended");
        }
        return Forest.parent(nodes, node);
    }
}
