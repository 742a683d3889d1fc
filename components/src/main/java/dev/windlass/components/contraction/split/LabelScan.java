package dev.windlass.components.contraction.split;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.stages.Variables;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.link.AccountId;
import java.util.function.IntPredicate;

/**
 * Finds the new labels that a {@link LabelSearch} has failed to find. Each partition looks up the roots of all its accounts, a batch
 * at a time, and reports its smallest id that stays in each of those rings.
 */
final class LabelScan {

    private static final int SLOT = RootSearch.WIDTH;
    private static final int LEAST_BATCH = 512;
    private static final int MOST_BATCH = 1 << 18;

    private enum Count {
        NEXT_SLOT
    }

    private final LoopContext context;
    private final Repair repair;
    private final Variables<Count> counts;

    /** For each ring that needs a label: its root's address, and the slot of this partition's smallest id in it so far, plus one. */
    private final KeyedRows wanted;

    private final Rows batch;
    private final RootSearch roots;
    private final Rows found;

    LabelScan(LoopContext context, Repair repair) {
        this.context = context;
        this.repair = repair;
        counts = new Variables<>(context, "label-scan");
        wanted = context.keyedRows("rings-without-label", 2);
        batch = context.rows("scanned-accounts", SLOT + 1);
        roots = new RootSearch(context, batch);
        found = context.rows("scanned-labels", LabelSearch.FOUND.width());
    }

    /** Asks all partitions to look for a ring's smallest id. The root's owner calls it in superstep 1. */
    void ask(Superstep step, long root) {
        for (int partition = 0; partition < context.partitions(); partition++) {
            step.outbox(LabelSearch.WANTED).send(Keys.address(partition, 0), 0, root);
        }
    }

    /** Scans the next batch of accounts, or answers once all are done. Call it in each superstep after the first. */
    void step(Superstep step) {
        step.inbox(LabelSearch.FOUND).forEach(answers -> found.addRange(answers, 0, answers.size()));
        for (Rows rings : step.inbox(LabelSearch.WANTED)) {
            for (int row = 0; row < rings.size(); row++) {
                wanted.insert(rings.get(row, 2));
            }
        }
        roots.step(step);
        if (wanted.size() == 0 || !roots.isDone()) {
            return;
        }
        TableView accounts = step.table(Forest.ACCOUNTS);
        endBatch(accounts);
        if (counts.get(Count.NEXT_SLOT) < accounts.size()) {
            beginBatch(step, accounts);
        }
        if (counts.get(Count.NEXT_SLOT) < accounts.size() || !roots.isDone()) {
            step.voteToContinue();
        } else {
            answer(step, accounts);
        }
    }

    /** Returns the rows of {@link LabelSearch#FOUND} for this partition's roots. */
    Rows found() {
        return found;
    }

    private void beginBatch(Superstep step, TableView accounts) {
        int from = (int) counts.get(Count.NEXT_SLOT);
        int to = Math.min(accounts.size(), from + Math.clamp(Effort.fitting(step), LEAST_BATCH, MOST_BATCH));
        IntPredicate stays = repair.staying(step);
        for (int slot = from; slot < to; slot++) {
            int node = Nodes.of(accounts, slot);
            if (node != KeyedRows.ABSENT && stays.test(slot)) {
                long parent = Forest.LAYOUT.parent(accounts, context.partition(), node);
                if (!Forest.isRoot(accounts, node) || wanted.find(parent) != KeyedRows.ABSENT) {
                    batch.add(~parent, 0, 0, slot);
                }
            }
        }
        counts.set(Count.NEXT_SLOT, to);
        roots.entry(step);
    }

    private void endBatch(TableView accounts) {
        for (int row = 0; row < batch.size(); row++) {
            int ring = wanted.find(batch.get(row, RootSearch.ROOT));
            int slot = (int) batch.get(row, SLOT);
            if (ring != KeyedRows.ABSENT
                    && (wanted.get(ring, 1) == 0
                            || AccountId.read(accounts, slot, 0)
                                            .compareTo(AccountId.read(accounts, (int) wanted.get(ring, 1) - 1, 0))
                                    < 0)) {
                wanted.set(ring, 1, slot + 1L);
            }
        }
        roots.forget();
    }

    private void answer(Superstep step, TableView accounts) {
        for (int ring = 0; ring < wanted.size(); ring++) {
            if (wanted.get(ring, 1) != 0) {
                LabelSearch.send(
                        step.outbox(LabelSearch.FOUND),
                        wanted.get(ring, 0),
                        accounts,
                        (int) wanted.get(ring, 1) - 1,
                        1);
            }
        }
        wanted.clear();
    }
}
