package dev.windlass.components.contraction.store;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.Dataflow;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.PartitionView;
import dev.windlass.api.Rows;
import dev.windlass.api.Sets;
import dev.windlass.api.SetsSpec;
import dev.windlass.api.SetsView;
import java.util.Arrays;

/**
 * Records each <em>return</em>: a window in which a slot whose account was gone got an account again, with the same id or another.
 * All other accounts arrive in the order of their slots, so their windows need no record of their own.
 */
public final class Returns {
    /** The slots that have got an account again, and whose ids have not yet been looked up among the retracted ids. */
    public static final ArchiveSpec UNCHECKED = new ArchiveSpec("unchecked-returns", 1);

    /**
     * For each slot, the set of windows in which it got an account again. Each is stored as {@code ~window}, so that the latest
     * sorts first.
     */
    private static final SetsSpec WINDOWS = new SetsSpec("returns-v1");

    private static final int LANE = 0;

    /** The most entries that are removed for one slot when it is freed. Any further ones stay until it is freed again. */
    private static final int MOST_DROPPED = 8;

    private Returns() {}

    public static void declareIn(Dataflow flow) {
        flow.declare(UNCHECKED, WINDOWS);
    }

    /** Returns, for the account in each slot, the latest window in which it came into existence. */
    public static long[] arrivalsOf(PartitionView state, int[] slots) {
        Rows entries = read(
                state.sets(WINDOWS), Arrays.stream(slots).sorted().distinct().toArray(), 1);
        KeyedRows latest = new KeyedRows(2);
        for (int row = 0; row < entries.size(); row++) {
            if (entries.get(row, SetsView.FIRST_TIME) != SetsView.REMOVED) {
                latest.set(latest.insert(entries.get(row, SetsView.KEY)), 1, ~entries.get(row, SetsView.VALUE));
            }
        }
        return Arrays.stream(slots)
                .mapToLong(slot -> latest.find(slot) == KeyedRows.ABSENT
                        ? Forest.arrivalOf(state, slot)
                        : latest.get(latest.find(slot), 1))
                .toArray();
    }

    /** Deletes the entries of slots that have just been freed, so that the disk does not grow with each account that a slot has had. */
    public static void drop(LoopPhase phase, long window, int[] sortedSlots) {
        Sets windows = phase.sets(WINDOWS);
        // Each removal from the set needs a later "until" than the last. One in the future does no harm, since no
        // removed entry is added again.
        long until = Math.max(window, Register.RETURNS_DROPPED_AT.get(phase)) + 1;
        Rows entries = read(windows, sortedSlots, MOST_DROPPED);
        for (int row = 0; row < entries.size(); row++) {
            if (entries.get(row, SetsView.FIRST_TIME) != SetsView.REMOVED) {
                windows.fence(LANE, until);
                windows.remove(
                        LANE,
                        until,
                        entries.get(row, SetsView.KEY),
                        entries.get(row, SetsView.VALUE),
                        entries.bytes(),
                        0,
                        0);
            }
        }
        if (windows.firstFence(LANE).isPresent()) {
            windows.lift(LANE);
            windows.enact(LANE, until);
            Register.RETURNS_DROPPED_AT.set(phase, until);
        }
    }

    /**
     * Brings back any of the given accounts that are gone, since a link of the running window names them. An account whose slot is
     * {@linkplain Nodes#isUnused unused} needs no extra node, so a cluster that a rebuild has emptied can fill up again without
     * growing.
     */
    public static void enter(ForestPhase live, int[] slots) {
        NodeTable nodes = ForestPhase.nodes(live);
        if (!nodes.hasGone()) {
            return;
        }
        Rows inFirstNodes = new Rows(UNCHECKED.width());
        SizeIndexWriter sizes = new SizeIndexWriter(live);
        for (int slot : slots) {
            if (nodes.isUnused(slot) && !nodes.wasInWindowBefore(slot)) {
                nodes.enterFirstNode(slot);
                sizes.list(slot, 1, 1);
                inFirstNodes.add(slot);
            } else {
                nodes.enter(slot);
            }
        }
        sizes.flush();
        add(live, inFirstNodes);
    }

    /**
     * Records a return for each account that the running window's links have brought back in the extra nodes from {@code firstNode}
     * up to {@code endNode}.
     */
    static void add(ForestPhase live, int firstNode, int endNode) {
        NodeTable nodes = ForestPhase.nodes(live);
        Rows slots = new Rows(UNCHECKED.width());
        for (int node = firstNode; node < endNode; node++) {
            if (Nodes.born(nodes, node) == live.era().moment() && !Nodes.isEmpty(nodes, node)) {
                slots.add(Nodes.slotOf(nodes, node));
            }
        }
        add(live, slots);
    }

    private static void add(ForestPhase live, Rows slots) {
        long window = live.era().window();
        for (int row = 0; row < slots.size(); row++) {
            live.sets(WINDOWS).add(slots.get(row, 0), ~window, window);
        }
        if (!slots.isEmpty()) {
            live.archive(UNCHECKED).append(slots);
        }
    }

    private static Rows read(SetsView windows, int[] sortedSlots, int limit) {
        if (windows.isEmpty() || sortedSlots.length == 0) {
            return new Rows(SetsView.WIDTH);
        }
        Rows ranges = new Rows(SetsView.LIMIT + 1, sortedSlots.length);
        Arrays.stream(sortedSlots).forEach(slot -> ranges.add(slot, Long.MIN_VALUE, -1, limit));
        return windows.readEach(ranges);
    }
}
