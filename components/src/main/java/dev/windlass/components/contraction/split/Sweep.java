package dev.windlass.components.contraction.split;

import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.api.Superstep;
import dev.windlass.components.common.AccountLayout;
import dev.windlass.components.contraction.removal.RetractedIds;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.LabelUses;
import dev.windlass.components.contraction.store.LinkStore;
import dev.windlass.components.contraction.store.NodeTable;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.contraction.store.Returns;
import dev.windlass.components.contraction.store.Staged;
import dev.windlass.components.link.AccountId;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Frees the slots of accounts that are gone, and the texts of labels that no ring has. It goes through some of one
 * partition's slots in each pass. The engine gives the freed rows to new ids once no kept window has them.
 *
 * <p>Parents, hooks, stored links, heights and notes of removed links name accounts by address. To all of those, a new
 * id in an old slot is just the old account coming back. Its bound on neighbours may be too high, which costs
 * only a read. So a slot is kept only while something needs its id:
 *
 * <ul>
 *   <li>a {@link Rebuild} that has begun to join links, whose forest may still have the account;
 *   <li>the window in which the account went, whose list of splits names it;
 *   <li>a pending removal that has yet to decide whether the account exists, or an expiry whose scan may still find its links;
 *   <li>the record that the account has reached its cap.
 * </ul>
 */
public final class Sweep {
    /** A sweep begins once more than one slot in this many can be freed. That bounds the slots that are read for each one freed. */
    private static final int SLOTS_PER_UNSWEPT = 32;

    private static final int SLICE_ENTRIES_PER_LEAST_UNSWEPT = 128;

    /** A sweep is spread over at most this many passes, unless the heap forces smaller steps. */
    private static final int MOST_SLICES = 32;

    private static final int CHECKED_SLOTS = 128;
    private static final int CHECKED_ENTRIES = 4;

    private Sweep() {}

    /** Sweeps the next range of slots, if a sweep is due or under way. Call it in the first superstep of a pass. */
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

    /** Asks the engine for another pass if the sweep has more to do, so that slots are freed even in a cluster that gets no input. */
    public static void publish(Finish finish, long window, Effort effort) {
        if (hasWork(finish, window + 1, effort)) {
            finish.wakeAt(Register.SWEEP_CURSOR.get(finish) == 0 ? window + 1 : window);
        }
    }

    /** Tells whether a sweep is under way or due in this window. At most one sweep ends in a window. */
    static boolean hasWork(LoopPhase phase, long window, Effort effort) {
        if (!Work.SWEEP.mayRun(phase)) {
            return false;
        }
        NodeTable nodes = ForestPhase.nodes(ForestPhase.live(phase, window));
        long unswept = nodes.size() - nodes.vacancies() - Nodes.countAccounts(nodes);
        int tolerated =
                Math.max(effort.mostForSlice() / SLICE_ENTRIES_PER_LEAST_UNSWEPT, nodes.size() / SLOTS_PER_UNSWEPT);
        return Register.SWEEP_CURSOR.get(phase) != 0
                || (unswept > tolerated && Register.SWEPT_WINDOW.get(phase) <= window);
    }

    /** Frees the slots of gone accounts in a range, as far as the heap allows. Returns the first slot that it has not looked at. */
    private static int removeGone(ForestPhase live, long window, int from, int to) {
        NodeTable nodes = ForestPhase.nodes(live);
        Staged staged = new Staged(live);
        Binding binding = Binding.of(live);
        IntStream.Builder gone = IntStream.builder();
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
            gone.add(slot);
            room--;
        }
        int[] removed = withoutLinks(live, gone.build().toArray());
        for (int each : removed) {
            if (Removed.unflag(live, each)) {
                RetractedIds.add(live, window, AccountId.read(nodes, each, 0));
            }
            nodes.remove(each);
        }
        Returns.drop(live, window, removed);
        return slot;
    }

    /**
     * Checks that a sample of gone accounts have no link left, which would later name the slot's next id. If one has, it logs an error
     * and frees none.
     */
    private static int[] withoutLinks(Superstep step, int[] slots) {
        Rows ranges = new Rows(SetsView.LIMIT + 1);
        Arrays.stream(slots)
                .limit(CHECKED_SLOTS)
                .forEach(slot -> ranges.add(slot, Long.MIN_VALUE, Long.MAX_VALUE, CHECKED_ENTRIES));
        Rows entries = ranges.isEmpty() ? ranges : step.sets(LinkStore.LINKS).readEach(ranges);
        for (int row = 0; row < entries.size(); row++) {
            if (entries.get(row, SetsView.FIRST_TIME) != SetsView.REMOVED
                    && !LinkStore.isMark(entries.get(row, SetsView.VALUE))) {
                step.log("A check has failed: the account in slot " + entries.get(row, SetsView.KEY)
                        + " is gone, but has a link.");
                return new int[0];
            }
        }
        return slots;
    }
}
