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
 * Finds the root of an account's ring, and the {@link Trees} that are valid in that ring. It caches a row for each node that it has
 * asked about, so the root of a huge ring is asked only a few times by each partition. A root whose trees change tells all
 * partitions that have asked.
 */
final class Rings {
    /** Asks for the root above a node. A row has the node's address, and the address of the cache row that waits for the answer. */
    static final Channel QUESTIONS = Channel.byAddress("ring-questions", 2);

    /**
     * Answers a question. A row has the address of the cache row that asked (its index is {@link #UNASKED} if a root
     * reports a change without being asked), and a node further up. If that node is the root, the ring's size and its
     * two trees follow.
     */
    static final Channel ANSWERS = Channel.byAddress("ring-answers", 5);

    /**
     * Tells the owner of the anchor of a ring's previous tree to prove that this anchor is still connected to the
     * current tree. A row has the anchor and the tree.
     */
    static final Channel PREVIOUS_ANCHORS = Channel.byAddress("previous-anchors", 2);

    private static final int UNASKED = -1;

    /** The field with the cache row of a node further up, plus one. It is 0 for a node that is a root as far as is known. */
    private static final int ABOVE = 1;

    /** The field with the ring's size, which is 0 until the root has answered. */
    private static final int SIZE = 2;

    private static final int CURRENT = 3;
    private static final int PREVIOUS = 4;
    private static final int IS_ASKED = 5;

    /**
     * A partition forwards at most this many questions in a superstep. With more, it answers each with the next node up, so that the
     * askers can merge the questions that lead to the same node.
     */
    private static final int MOST_PASSED_ON = 4_096;

    private enum Count {
        UNANSWERED
    }

    private final int partition;
    private final HeightKeeper keeper;
    private final KeyedRows known;

    /** Each root of this partition that has answered a question, and its latest row of {@link #askers} plus one. */
    private final KeyedRows answered;

    /**
     * Who has asked which root. The key packs the asking partition and the root's node. The value chains to that root's previous
     * row, plus one.
     */
    private final KeyedRows askers;

    /** The addresses of the anchors of the current trees that this partition's roots have named in their answers. */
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

    /** Returns the cache row for the ring of a node of this partition, and asks for its root if the row is new. */
    int about(Superstep step, int node) {
        return aboutAny(step, Forest.LAYOUT.parent(step.table(Forest.ACCOUNTS), partition, node));
    }

    /** Returns the cache row for the ring of a node of any partition, given its address, and asks for its root if the row is new. */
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

    /**
     * Handles this superstep's questions and answers. Returns the roots of the rings whose cached root or trees turned
     * out to be out of date. If {@code mayRenew}, a root that is asked also replaces its tree if that has lost many
     * links, or if the ring has grown much since it was started.
     */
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

    /** Tells whether the root of a cache row's ring has answered at least once. */
    boolean isKnown(int row) {
        return sizeOf(row) > 0;
    }

    /** Tells whether a cache row's ring is known, and no question about it is still unanswered. */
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

    /**
     * Looks after a ring's trees. The previous tree proves something only if its anchor is connected to the current
     * tree, so that anchor is checked like an end. If {@code mayRenew}, a tree that
     * {@linkplain Plantings#needsNewTree has become a poor fit} is replaced.
     */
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

    /**
     * Returns a node's parent. The node's ring cannot have been dissolved: that happens only when a proof takes effect, and no other
     * proof runs then.
     */
    private static long parentOf(TableView nodes, int node) {
        if (Forest.state(nodes, node) == Nodes.DEAD) {
            throw new IllegalStateException("A search has met the node " + node + " of a ring that has ended");
        }
        return Forest.parent(nodes, node);
    }
}
