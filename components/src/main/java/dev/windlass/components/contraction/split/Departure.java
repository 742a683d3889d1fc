package dev.windlass.components.contraction.split;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.ForestWriter;
import dev.windlass.components.contraction.store.NodeTable;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.contraction.tags.TagPass;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The first change that a repair makes. Each leaving account gets a new node, unless it is retracted: then only a link brings it back. */
final class Departure {
    private final LoopContext context;
    private final Repair repair;

    Departure(LoopContext context, Repair repair) {
        this.context = context;
        this.repair = repair;
    }

    /** The loop that joins them anew must have its entry next, and takes in the changes of tags. */
    void carryOut(Superstep step) {
        NodeTable accounts = ForestPhase.nodes(step);
        KeyedRows leaving = repair.leaving;
        int[] fromRingsThatStay = IntStream.range(0, leaving.size())
                .filter(row -> leaving.get(row, Repair.WHOLE_RING) == 0)
                .toArray();
        TagPass.withdraw(
                step,
                Arrays.stream(fromRingsThatStay)
                        .map(row -> Nodes.of(accounts, (int) leaving.get(row, 0)))
                        .toArray(),
                index -> leaving.get(fromRingsThatStay[index], Repair.OLD_ROOT));

        for (int row = 0; row < leaving.size(); row++) {
            int slot = (int) leaving.get(row, 0);
            accounts.leave(slot, leaving.get(row, Repair.WHOLE_RING) == 0);
            if (!Removed.isRetracted(step, slot, repair.to())) {
                accounts.enter(slot);
            }
        }
        ForestWriter forest = new ForestWriter(step, context, Long.MIN_VALUE);
        for (int ring = 0; ring < repair.rings.size(); ring++) {
            int root = (int) repair.rings.get(ring, 0);
            long lost = repair.rings.get(ring, Repair.LOST);
            if (repair.endsWhole(ring)) {
                forest.dissolve(root, lost);
            } else {
                forest.shrink(root, lost, repair.needsLabel(ring) ? newLabelOf(root) : Repair.labelOf(step, root));
            }
        }
        forest.flush();
        Register.SHRINKS.add(step, 1);
    }

    private Rows newLabelOf(int root) {
        Rows label = new Rows(repair.newLabels.width());
        IntStream.range(0, repair.newLabels.size())
                .filter(row -> repair.newLabels.get(row, 1) == root)
                .forEach(row -> label.addCopy(repair.newLabels, row));
        return label;
    }
}
