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
 * One partition's <em>ends</em>: its accounts that lose a link, because that is removed or because the other account leaves the ring. It
 * decides whether an end is <em>firm</em>, which means that it is in a tree that counts and keeps its link down.
 */
final class Ends {
    /** An account, and the other account of a removed link, or the complement of a partition that has many of those. With itself, it has lost none. */
    static final Channel REMOVED = Channel.byAddress("ends-of-removed", 2);

    /** The most ends that any partition has yet to settle. */
    static final Aggregate UNSETTLED = Aggregate.max("unsettled-ends");

    enum State {
        /** It is firm, or has yet to be searched from. */
        IDLE,
        SEARCHING,
        /** Its search has stopped, until others or a flood have done their work. */
        PARKED,
        /** The {@link Region} works for it, and unsettles it at its own end. */
        IN_REGION,
        LEAVING;

        static final List<State> ALL = List.of(values());
    }

    /** Its row of the {@link Rings}. */
    private static final int RING = 1;

    private static final int STATE = 2;
    private static final int IS_UNSETTLED = 3;

    /** One more than the address of a neighbour to which its search has read a link that is left. */
    private static final int CONFIRMED = 4;

    private static final int TIMES_PARKED = 5;

    /** While it is parked: the {@linkplain Coverage#nextGoal goal} of the flood that it waits for, or 0 if it waits for other searches. */
    private static final int FLOOD_GOAL = 6;

    /** 1 once it has been part of a {@link Region}. */
    private static final int WAS_IN_REGION = 7;

    /** 1 once a search of its own has got long and has been handed over to one. That happens only once. */
    private static final int IS_FAR_REACHING = 8;

    /** A link in doubt may have another kind or later sightings left. One to a leaving account is lost for certain. */
    private static final long IN_DOUBT = 1;

    private static final long LOST = 2;

    /** A hub's owner hears of so many links from each partition. */
    private static final int MOST_SENT = 16;

    private final int partition;
    private final int partitions;
    private final Rings rings;
    private final boolean skipsStaged;
    private @Nullable Staged staged;
    private long mostUnsettled;

    /** By slot. */
    private final KeyedRows ends;

    /** The other account plus a hash of the end's slot, with that slot as the bytes, and how sure the loss is. */
    private final KeyedRows losses;

    /** The rows of the ends that are not known to be firm or leaving. */
    private final Rows unsettled;

    private final byte[] slotBytes = new byte[Integer.BYTES];

    /** With {@code skipsStaged}, the {@link Staged} accounts count as leaving. */
    Ends(LoopContext context, Rings rings, boolean skipsStaged) {
        this.skipsStaged = skipsStaged;
        partition = context.partition();
        partitions = context.partitions();
        this.rings = rings;
        ends = context.keyedRows("ends", IS_FAR_REACHING + 1);
        losses = context.keyedRows("lost-links", 2);
        unsettled = context.rows("unsettled-ends", 1);
    }

    /** Comes first in each call of the loop. */
    void open(LoopPhase phase) {
        staged = skipsStaged ? new Staged(phase) : null;
        mostUnsettled = phase.aggregated(UNSETTLED);
    }

    /** Takes removed links, as an own account and the other one. That is negative if the own account is retracted itself. */
    void spread(Superstep step, Rows removed) {
        KeyedRows sent = new KeyedRows(2);
        for (int row = 0; row < removed.size(); row++) {
            long own = removed.get(row, 0);
            long other = removed.get(row, 1);
            if (other < 0) {
                // A search would need two supersteps for each page of a hub's removed links, only to find that none is
                // left.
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

    /** Returns an account's row, or {@link KeyedRows#ABSENT} if it is gone or staged. */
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

    /** Tells whether any account, end or not, leads down within these trees. */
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

    /** Returns the trees of an end's ring. Until the root has answered, it guesses from the end's own row. */
    Trees treesOf(Heights heights, int end) {
        return rings.isKnown(ringOf(end))
                ? rings.treesOf(ringOf(end))
                : new Trees(heights.treeOf(slotOf(end)), Tree.NONE);
    }

    Coverage coverageOf(Heights heights, int end) {
        return coverageOf(heights, end, Math.max(1, mostUnsettled));
    }

    /** Returns it as if each partition had so many ends to settle. */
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

    /** Shows each unsettled end to a test, which tells whether it is settled now. */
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

    /** Nothing takes an order to leave back. */
    void setState(int end, State state) {
        if (stateOf(end) != State.LEAVING) {
            ends.set(end, STATE, State.ALL.indexOf(state));
            ends.set(end, TIMES_PARKED, timesParked(end) + (state == State.PARKED ? 1L : 0));
        }
    }

    void enterRegion(int end) {
        setState(end, State.IN_REGION);
        ends.set(end, WAS_IN_REGION, 1);
    }

    /** Has it enter a region, even if it has been in one before. */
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

    int size() {
        return ends.size();
    }

    int unsettled() {
        return unsettled.size();
    }

    int losses() {
        return losses.size();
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
