package dev.windlass.components.contraction.heights;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.store.Staged;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One partition's <em>ends</em>: its accounts that lose a link, because the link is removed or because the other account leaves the
 * ring. This class decides whether an end is <em>firm</em>, that is, still connected: it is in one of its ring's valid
 * {@link Trees}, and has not lost its link to the next lower account of that tree.
 */
final class Ends {
    /**
     * Tells an account's owner of a removed link. A row has the account and the link's other account. In place of the other account,
     * {@code ~partition} means that many links to that partition are removed, and the account itself means that it only has to be
     * checked.
     */
    static final Channel REMOVED = Channel.byAddress("ends-of-removed", 2);

    /** The largest number of ends in any partition that are not yet known to be firm or leaving. */
    static final Aggregate UNSETTLED = Aggregate.max("unsettled-ends");

    enum State {
        /** No search is running for the end: it is firm, or its search has not started yet. */
        IDLE,
        SEARCHING,
        /** The end's search has stopped, and is tried again once other searches or a flood have got further. */
        PARKED,
        /**
         * The shared search of the {@link Region} is exploring from this end. When that finishes, it is checked again
         * whether the end is firm.
         */
        IN_REGION,
        /**
         * The end's search has stopped, until a {@link DetourJudge} has decided whether the detours that it has found
         * prove it connected.
         */
        AWAITING_HEARING,
        LEAVING;

        static final List<State> ALL = List.of(values());
    }

    /** The field with the row of {@link Rings} that describes the end's ring. */
    private static final int RING = 1;

    private static final int STATE = 2;
    private static final int IS_UNSETTLED = 3;

    /** The address, plus one, of a neighbour to which the end's search has found a link that is not removed. 0 if there is none. */
    private static final int CONFIRMED = 4;

    private static final int TIMES_PARKED = 5;

    /**
     * For an end whose search has stopped, how many accounts the flood must reach before it searches again, or 0 if it
     * waits for other searches.
     */
    private static final int FLOOD_GOAL = 6;

    /** 1 once the end has been explored by a {@link Region}. */
    private static final int WAS_IN_REGION = 7;

    /** 1 once the end's own search has got too long and has been handed over to a {@link Region}. That happens only once for an end. */
    private static final int IS_FAR_REACHING = 8;

    /** How many times the end's search has stopped to wait for a check of its {@link Detours}. */
    private static final int HEARINGS = 9;

    /**
     * How sure it is that an end has lost a neighbour. After a removal it is in doubt, since the two may still be linked by another
     * kind or by later sightings. A neighbour that leaves the ring is lost for certain.
     */
    private static final long IN_DOUBT = 1;

    private static final long LOST = 2;

    /**
     * A partition reports at most this many removed links of one account singly, and the rest in one message. That spares a hub's
     * owner.
     */
    private static final int MOST_SENT = 16;

    interface Losses {
        /**
         * Receives one lost link: the addresses of an end and of a neighbour that it may have lost. {@code isToLeaver} says that the
         * link was not removed, but leads to an account that leaves.
         */
        void take(long account, long other, boolean isToLeaver);
    }

    private final int partition;
    private final int partitions;
    private final Rings rings;
    private final boolean skipsStaged;
    private @Nullable Staged staged;
    private long mostUnsettled;

    /** A row for each end, keyed by the account's slot. */
    private final KeyedRows ends;

    /**
     * A row for each pair of an end and a neighbour that it may have lost, with {@link #IN_DOUBT} or {@link #LOST}. The key is the
     * neighbour's address plus a hash of the end's slot, and the row's bytes are that slot.
     */
    private final KeyedRows losses;

    /** The rows of the ends that are not known to be firm or leaving. */
    private final Rows unsettled;

    private final byte[] slotBytes = new byte[Integer.BYTES];

    /** If {@code skipsStaged}, accounts that are already {@link Staged} to leave their rings count as leaving, and do not become ends. */
    Ends(LoopContext context, Rings rings, boolean skipsStaged) {
        this.skipsStaged = skipsStaged;
        partition = context.partition();
        partitions = context.partitions();
        this.rings = rings;
        ends = context.keyedRows("ends", HEARINGS + 1);
        losses = context.keyedRows("lost-links", 2);
        unsettled = context.rows("unsettled-ends", 1);
    }

    /** Refreshes what this object reads from the running superstep. Call it first in each superstep. */
    void open(LoopPhase phase) {
        staged = skipsStaged ? new Staged(phase) : null;
        mostUnsettled = phase.aggregated(UNSETTLED);
    }

    /**
     * Makes both accounts of each removed link ends. A row has an account of this partition and the link's other account, or a
     * negative number if the first account is itself retracted.
     */
    void spread(Superstep step, Rows removed) {
        KeyedRows sent = new KeyedRows(2);
        for (int row = 0; row < removed.size(); row++) {
            long own = removed.get(row, 0);
            long other = removed.get(row, 1);
            if (other < 0) {
                // A retracted account is told to leave its ring at once, without a search. A search from a retracted
                // hub would need two supersteps for each page of its removed links, only to find that none is left.
                step.outbox(Leavers.ORDERS).send(own);
                continue;
            }
            if (other == own) {
                var _ = add(step, Keys.addressIndex(own));
                continue;
            }
            noteLoss(step, Keys.addressIndex(own), other, IN_DOUBT);
            int count = sent.insert(other);
            long earlier = sent.get(count, 1);
            sent.set(count, 1, earlier + 1);
            if (earlier <= MOST_SENT) {
                step.outbox(REMOVED).send(other, earlier < MOST_SENT ? own : ~(long) partition);
            }
        }
    }

    void receive(Superstep step) {
        for (Rows batch : step.inbox(REMOVED)) {
            for (int row = 0; row < batch.size(); row++) {
                int slot = Keys.addressIndex(batch.get(row, 0));
                if (batch.get(row, 1) == batch.get(row, 0)) {
                    var _ = add(step, slot);
                } else {
                    noteLoss(step, slot, batch.get(row, 1), IN_DOUBT);
                }
            }
        }
        Heights heights = new Heights(step, partition);
        for (Rows batch : step.inbox(Rings.PREVIOUS_ANCHORS)) {
            for (int row = 0; row < batch.size(); row++) {
                int slot = Keys.addressIndex(batch.get(row, 0));
                if (heights.isAnchorOf(batch.get(row, 1), slot)) {
                    var _ = add(step, slot);
                }
            }
        }
    }

    /**
     * Makes an account an end and returns its row, or returns {@link KeyedRows#ABSENT} if the account no longer exists or is staged
     * to leave.
     */
    int add(Superstep step, int slot) {
        return isStaged(slot) ? KeyedRows.ABSENT : addEvenIfStaged(step, slot);
    }

    int addEvenIfStaged(Superstep step, int slot) {
        int node = Nodes.of(step.table(Forest.ACCOUNTS), slot);
        if (node == KeyedRows.ABSENT) {
            return KeyedRows.ABSENT;
        }
        int next = ends.size();
        int end = ends.insert(slot);
        if (end == next) {
            ends.set(end, RING, rings.about(step, node));
        }
        unsettle(end);
        return end;
    }

    void noteLeavingNeighbour(Superstep step, int slot, long neighbour) {
        if (!isLeaving(slot)) {
            noteLoss(step, slot, neighbour, LOST);
        }
    }

    /**
     * Tells whether an account is the anchor of the current tree, or is in one of {@code trees} and still has its link to a lower
     * account.
     */
    boolean isFirm(Heights heights, Trees trees, int slot) {
        if (heights.heightIn(trees, slot) == Trees.UNRANKED) {
            return false;
        }
        if (heights.levelOf(slot) == 0) {
            return heights.treeOf(slot) == trees.current();
        }
        int end = ends.find(slot);
        if (end == KeyedRows.ABSENT) {
            return true;
        }
        long down = heights.downOf(slot);
        long loss = Math.max(lossOf(slot, down), lossOf(slot, ~(long) Keys.addressPartition(down)));
        return loss == 0 || (loss == IN_DOUBT && ends.get(end, CONFIRMED) == down + 1);
    }

    void confirm(int end, long neighbour) {
        ends.set(end, CONFIRMED, neighbour + 1);
    }

    /**
     * Returns the valid trees of an end's ring. Until the ring's root has answered, it assumes that the end's own tree is the valid
     * one.
     */
    Trees treesOf(Heights heights, int end) {
        return rings.isKnown(ringOf(end))
                ? rings.treesOf(ringOf(end))
                : new Trees(heights.treeOf(slotOf(end)), Tree.NONE);
    }

    Coverage coverageOf(Heights heights, int end) {
        return coverageOf(heights, end, Math.max(1, mostUnsettled));
    }

    /**
     * Estimates how far the flood has got in an end's ring, assuming that each partition has {@code endsOfEach} ends
     * that are not yet known to be firm or leaving.
     */
    Coverage coverageOf(Heights heights, int end, long endsOfEach) {
        int ring = ringOf(end);
        return new Coverage(
                rings.sizeOf(ring),
                heights.accountsIn(rings.treesOf(ring).current()) * partitions,
                endsOfEach * partitions);
    }

    void unsettle(int end) {
        if (ends.get(end, IS_UNSETTLED) == 0) {
            ends.set(end, IS_UNSETTLED, 1);
            unsettled.add(end);
        }
    }

    /** Calls {@code isSettled} for each unsettled end, and takes those for which it returns true off the list. */
    void settle(IntPredicate isSettled) {
        int kept = 0;
        for (int row = 0; row < unsettled.size(); row++) {
            int end = (int) unsettled.get(row, 0);
            if (isSettled.test(end)) {
                ends.set(end, IS_UNSETTLED, 0);
            } else {
                unsettled.set(kept++, 0, end);
            }
        }
        unsettled.truncate(kept);
    }

    int find(int slot) {
        return ends.find(slot);
    }

    boolean isLeaving(int slot) {
        int end = ends.find(slot);
        return (end != KeyedRows.ABSENT && stateOf(end) == State.LEAVING) || isStaged(slot);
    }

    int slotOf(int end) {
        return (int) ends.get(end, 0);
    }

    int ringOf(int end) {
        return (int) ends.get(end, RING);
    }

    State stateOf(int end) {
        return State.ALL.get((int) ends.get(end, STATE));
    }

    /** Sets an end's state, unless the end is leaving its ring, which is final. */
    void setState(int end, State state) {
        if (stateOf(end) != State.LEAVING) {
            ends.set(end, STATE, State.ALL.indexOf(state));
            ends.set(end, TIMES_PARKED, timesParked(end) + (state == State.PARKED ? 1L : 0));
            ends.set(end, HEARINGS, hearingsOf(end) + (state == State.AWAITING_HEARING ? 1L : 0));
        }
    }

    void enterRegion(int end) {
        setState(end, State.IN_REGION);
        ends.set(end, WAS_IN_REGION, 1);
    }

    /** Marks an end whose search has got too long, so that a {@link Region} takes it on even if the end has been in one before. */
    void handOverToRegion(int end) {
        ends.set(end, IS_FAR_REACHING, 1);
        ends.set(end, WAS_IN_REGION, 0);
    }

    boolean isFarReaching(int end) {
        return ends.get(end, IS_FAR_REACHING) != 0;
    }

    boolean wasInRegion(int end) {
        return ends.get(end, WAS_IN_REGION) != 0;
    }

    void setFloodGoal(int end, long goal) {
        ends.set(end, FLOOD_GOAL, goal);
    }

    long floodGoalOf(int end) {
        return ends.get(end, FLOOD_GOAL);
    }

    int timesParked(int end) {
        return (int) ends.get(end, TIMES_PARKED);
    }

    int hearingsOf(int end) {
        return (int) ends.get(end, HEARINGS);
    }

    int size() {
        return ends.size();
    }

    int unsettled() {
        return unsettled.size();
    }

    int losses() {
        return losses.size();
    }

    boolean hasLost(int end, long neighbour) {
        return lossOf(slotOf(end), neighbour) != 0;
    }

    /**
     * Passes each lost link to {@code action}. A hub's losses that were not reported one by one are left out, since its neighbours'
     * partitions have those.
     */
    void forEachLoss(Losses action) {
        for (int row = 0; row < losses.size(); row++) {
            int slot = ByteBuffer.wrap(losses.copyBytes(row)).getInt();
            long other = losses.get(row, 0) - Keys.mix(slot);
            if (other >= 0) {
                action.take(Keys.address(partition, slot), other, losses.get(row, 1) == LOST);
            }
        }
    }

    private boolean isStaged(int slot) {
        return staged != null && staged.has(slot);
    }

    private void noteLoss(Superstep step, int slot, long other, long certainty) {
        if (add(step, slot) != KeyedRows.ABSENT) {
            int row = losses.insert(other + Keys.mix(slot), bytesOf(slot), 0, Integer.BYTES);
            losses.set(row, 1, Math.max(certainty, losses.get(row, 1)));
        }
    }

    private long lossOf(int slot, long other) {
        int row = losses.find(other + Keys.mix(slot), bytesOf(slot), 0, Integer.BYTES);
        return row == KeyedRows.ABSENT ? 0 : losses.get(row, 1);
    }

    private byte[] bytesOf(int slot) {
        ByteBuffer.wrap(slotBytes).putInt(slot);
        return slotBytes;
    }
}
