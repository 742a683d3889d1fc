package dev.windlass.components.contraction.split;

import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.ForestWriter;
import dev.windlass.components.contraction.store.NodeTable;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.contraction.tags.TagPass;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The first change that a repair makes: it takes the leaving accounts out of their rings. Each gets a new node as a ring of one. An
 * account that is retracted, or is to be forgotten, gets none, and comes back only if a remaining link names it.
 */
final class Departure {
    private static final int PREFETCH_ROWS = 128;

    private final LoopContext context;
    private final Repair repair;

    Departure(LoopContext context, Repair repair) {
        this.context = context;
        this.repair = repair;
    }

    /**
     * Takes the accounts out, and shrinks or ends their rings. The loop that joins them again must start next, since it
     * receives the messages that subtract their tags from the old rings.
     */
    void carryOut(Superstep step) {
        checkRings(step);
        leave(step, repair.leaving);
        NodeTable accounts = ForestPhase.nodes(step);
        IntPredicate needsLink = Removed.needingLink(step, repair.to());
        for (int row = 0; row < repair.leaving.size(); row++) {
            int slot = (int) repair.leaving.get(row, 0);
            if (!needsLink.test(slot)) {
                accounts.enter(slot);
            }
        }
        ForestWriter forest = new ForestWriter(step, context, Long.MIN_VALUE);
        IntStream.range(0, repair.rings.size())
                .filter(repair::endsWhole)
                .forEach(ring -> forest.dissolve((int) repair.rings.get(ring, 0), repair.rings.get(ring, Repair.LOST)));
        forest.flush();
        shrinkRings(step);
    }

    /** Requires that each ring that loses accounts has at least as many, and that one which ends has the size that was counted. */
    void checkRings(LoopPhase phase) {
        TableView accounts = phase.table(Forest.ACCOUNTS);
        for (int ring = 0; ring < repair.rings.size(); ring++) {
            int root = (int) repair.rings.get(ring, 0);
            long size = Forest.isRoot(accounts, root) ? Forest.size(accounts, root) : 0;
            long lost = Math.max(repair.rings.get(ring, Repair.REPORTED), repair.rings.get(ring, Repair.LOST));
            if (repair.endsWhole(ring) ? lost != size : lost >= size) {
                throw new IllegalStateException("A check has failed: " + lost + " accounts leave the ring of node "
                        + root + ", which has " + size);
            }
        }
    }

    /** Takes accounts out of their nodes, and subtracts their tags at their old roots. {@code leaving} has rows like
     * {@link Repair#leaving}.
     */
    static void leave(Superstep step, RowView leaving) {
        NodeTable accounts = ForestPhase.nodes(step);
        int[] fromRingsThatStay = IntStream.range(0, leaving.size())
                .filter(row -> leaving.get(row, Repair.WHOLE_RING) == 0)
                .toArray();
        TagPass.withdraw(
                step,
                Arrays.stream(fromRingsThatStay)
                        .map(row -> Nodes.of(accounts, (int) leaving.get(row, 0)))
                        .toArray(),
                index -> leaving.get(fromRingsThatStay[index], Repair.OLD_ROOT));
        int[] slots = IntStream.range(0, leaving.size())
                .map(row -> (int) leaving.get(row, 0))
                .toArray();
        for (int row = 0; row < leaving.size(); row++) {
            if (row % PREFETCH_ROWS == 0) {
                accounts.prefetch(slots, row, Math.min(slots.length, row + PREFETCH_ROWS));
            }
            accounts.leave(slots[row], leaving.get(row, Repair.WHOLE_RING) == 0);
        }
    }

    /** Gives each ring that keeps some of its accounts its new size and label. */
    void shrinkRings(LoopPhase phase) {
        ForestWriter forest = new ForestWriter(phase, context, Long.MIN_VALUE);
        for (int ring = 0; ring < repair.rings.size(); ring++) {
            int root = (int) repair.rings.get(ring, 0);

            if (!repair.endsWhole(ring)) {
                Rows label = repair.needsLabel(ring) ? newLabelOf(root) : Repair.labelOf(phase, root);
                forest.shrink(root, repair.rings.get(ring, Repair.LOST), label);
            }
        }
        forest.flush();
        Register.SHRINKS.add(phase, 1);
    }

    private Rows newLabelOf(int root) {
        Rows label = new Rows(repair.newLabels.width());
        IntStream.range(0, repair.newLabels.size())
                .filter(row -> repair.newLabels.get(row, 1) == root)
                .forEach(row -> label.addCopy(repair.newLabels, row));
        return label;
    }
}
