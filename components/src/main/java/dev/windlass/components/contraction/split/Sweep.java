package dev.windlass.components.contraction.split;

import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Superstep;
import dev.windlass.components.common.AccountLayout;
import dev.windlass.components.contraction.removal.RetractedIds;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.LabelUses;
import dev.windlass.components.contraction.store.NodeTable;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.contraction.store.Returns;
import dev.windlass.components.contraction.store.Staged;
import dev.windlass.components.link.AccountId;
import java.util.stream.IntStream;

/**
 * Goes through one partition's slots, a slice in each pass, and removes the ids of accounts that are gone and the texts of labels that no ring has.
 * The engine gives their rows to new ids once no kept window has them.
 *
 * <p>To all that names accounts by address, such as parents, hooks, stored links, heights and notes of removed links, a new id in an old slot is the old account
 * coming back. So a slot has to wait only for what depends on its id:
 *
 * <ul>
 *   <li>a {@link Rebuild} that has begun to join, whose forest may still have the account;
 *   <li>the window in which it went, whose splits name it;
 *   <li>a removal that has yet to decide whether it exists, and its being full.
 * </ul>
 */
public final class Sweep {
    /** One begins when so many slots have come for each account that may be swept, which bounds the reads for each. */
    private static final int SLOTS_PER_UNSWEPT = 32;

    private static final int SLICE_ENTRIES_PER_LEAST_UNSWEPT = 128;

    /** It takes at most so many passes, as far as the heap allows. */
    private static final int MOST_SLICES = 32;

    private Sweep() {}

    /** For the entry of a pass. */
    public static void advance(Superstep step, long window, Effort effort) {
        if (!hasWork(step, window, effort)) {
            return;
        }
        ForestPhase live = ForestPhase.live(step, window);
        int end = Math.max(
                ForestPhase.nodes(live).size(),
                step.table(AccountLayout.LABEL_TEXTS).size());
        int from = (int) Register.SWEEP_CURSOR.get(step);
        int to = removeGone(
                live, window, from, from + Math.min(end - from, Math.max(effort.mostForSlice(), end / MOST_SLICES)));
        LabelUses.removeUnused(live, from, to);
        Register.SWEEP_CURSOR.set(step, to < end ? to : 0);
        Register.SWEPT_WINDOW.set(step, to < end ? 0 : window + 1);
    }

    /** Asks for the pass that will have the next slice, so that a cluster without input gets its room back too. */
    public static void publish(Finish finish, long window, Effort effort) {
        if (hasWork(finish, window + 1, effort)) {
            finish.wakeAt(Register.SWEEP_CURSOR.get(finish) == 0 ? window + 1 : window);
        }
    }

    /** Tells whether a pass over a window has a slice to do. A window does not begin a sweep after it has ended one. */
    static boolean hasWork(LoopPhase phase, long window, Effort effort) {
        if (Rebuild.isFollowing(phase) || Move.isUnderWay(phase)) {
            return false;
        }
        NodeTable nodes = ForestPhase.nodes(ForestPhase.live(phase, window));
        long unswept = nodes.size() - nodes.vacancies() - Nodes.countAccounts(nodes);
        int tolerated =
                Math.max(effort.mostForSlice() / SLICE_ENTRIES_PER_LEAST_UNSWEPT, nodes.size() / SLOTS_PER_UNSWEPT);
        return Register.SWEEP_CURSOR.get(phase) != 0
                || (unswept > tolerated && Register.SWEPT_WINDOW.get(phase) <= window);
    }

    /** Returns the slot up to which it has got. */
    private static int removeGone(ForestPhase live, long window, int from, int to) {
        NodeTable nodes = ForestPhase.nodes(live);
        Staged staged = new Staged(live);
        Binding binding = Binding.of(live);
        IntStream.Builder removed = IntStream.builder();
        int slot = from;
        for (int room = Effort.fitting(live); slot < to && room > 0; slot++) {
            if (Nodes.of(nodes, slot) != KeyedRows.ABSENT || nodes.isVacant(slot)) {
                continue;
            }
            if (nodes.wasInWindowBefore(slot)
                    || staged.has(slot)
                    || binding.isFull(slot)
                    || Removed.isUndecided(live, slot)) {
                continue;
            }
            if (Removed.unflag(live, slot)) {
                RetractedIds.add(live, window, AccountId.read(nodes, slot, 0));
            }
            nodes.remove(slot);
            removed.add(slot);
            room--;
        }
        Returns.drop(live, window, removed.build().toArray());
        return slot;
    }
}
