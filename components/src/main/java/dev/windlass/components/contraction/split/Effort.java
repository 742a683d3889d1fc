package dev.windlass.components.contraction.split;

import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.removal.Lane;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.HeapCosts;

/**
 * Limits on the work that retractions may cause in each partition, counted in entries of the link store. They affect speed and
 * memory, and never a result. Short windows and small heaps get less than these maximums.
 *
 * @param smallRing a ring below this size is taken apart and joined again as a whole
 * @param mostForSearching one thread's limit for a {@link Slice} that searches, if that is more than {@code mostForSlice}. Such a
 *     slice spreads its work over many supersteps, the last of which have little to do.
 * @param mostAtOnce how many accounts may leave their rings in a single repair, without a {@link Preparation}, while a short window
 *     waits
 * @param mostMoved how many accounts one thread may handle in a {@link Move} while a short window waits. For more, a rebuild is used
 *     if there is room for one.
 */
public record Effort(
        int smallRing, int mostForRepair, int mostForSlice, int mostForSearching, int mostAtOnce, int mostMoved) {
    /** Reading the links of this many accounts takes under a second, even from the disk. */
    private static final int READ_AT_ONCE = 8_192;

    /** Moving this many accounts to new rings takes one thread 2 s or more. */
    private static final int MOVED_AT_ONCE = 150_000;

    public static final Effort DEFAULT = new Effort(16, 1 << 20, 1 << 17, 1 << 19, READ_AT_ONCE, MOVED_AT_ONCE);

    /**
     * The least allowed {@code smallRing}. A ring that would shrink below this size must be joined anew as a whole,
     * since its stored structure would no longer be valid.
     */
    public static final int LEAST_SMALL_RING = 8;

    private static final int HEAP_BYTES_PER_ENTRY = 128;
    private static final int SHARES_OF_BUSIEST = 4;

    /**
     * Each removed link is expected to cut off this many accounts. A repair whose links would by that estimate cut off
     * too many is not even tried, since it would probably be given up half way.
     */
    static final int LEAVERS_PER_NOTE = 2;

    /**
     * Each removed link takes as much heap as this many entries of the link store, the unit in which a repair's limits
     * are counted.
     */
    static final int ENTRIES_PER_REMOVED_LINK = 4;

    /**
     * A rebuild's slice gets to read this many entries of the link store for each millisecond of a window. With eight
     * partitions on a node, that takes about a tenth of a core.
     */
    private static final int SLICE_ENTRIES_PER_MILLI = 32;

    private static final int LEAST_SLICE_MILLIS = 32;
    /** If a rebuild's slice has taken several windows, the next is that many times as large, up to this factor. */
    private static final int MOST_WINDOWS_PER_SLICE = 4;

    /**
     * While the cluster is behind, a rebuild's slices grow this many times more slowly. They still grow, since if it is
     * the number of supersteps that makes the cluster late, small slices save nothing.
     */
    private static final int SLOWER_WHILE_BEHIND = 3;

    /**
     * About how many entries of the link store a rebuild reads for each account. It is used to compare a repair's cost
     * with a rebuild's.
     */
    private static final int REBUILD_ENTRIES_PER_ACCOUNT = 3;

    /** A repair may do this many milliseconds' worth of work even if windows are shorter, since giving it up would cost a whole rebuild. */
    private static final int LEAST_REPAIR_MILLIS = 4_000;

    /**
     * Windows up to this long count as short. A longer one may keep its links waiting proportionally longer for a
     * removal, since it is still open meanwhile.
     */
    private static final int SHORT_WINDOW_MILLIS = 8_000;

    /** Searching from one removed link, and moving the accounts that it cuts off, costs about as much as rebuilding this many accounts. */
    private static final int REBUILT_ACCOUNTS_PER_NOTE = 16;

    /**
     * A search for a cut-off piece explores at most one in this many accounts. If the piece turns out too large, that adds little to
     * the rebuild's cost.
     */
    private static final int REBUILT_ACCOUNTS_PER_EXPLORED = 8;

    /** A rebuild's fixed cost, expressed as a number of accounts in each partition. */
    private static final int FIXED_ACCOUNTS_OF_REBUILD = 1 << 16;

    private static final int FLOOD_SUPERSTEPS_PER_SLICE = 4;

    public Effort {
        if (smallRing < LEAST_SMALL_RING) {
            throw new IllegalArgumentException("A small ring has at least " + LEAST_SMALL_RING + " accounts");
        }
    }

    /** Creates limits under which a removal that is too large for one repair is done by a rebuild, whenever there is room for one. */
    public Effort(int smallRing, int mostForRepair, int mostForSlice) {
        this(smallRing, mostForRepair, mostForSlice, mostForSlice, READ_AT_ONCE, 0);
    }

    public Effort preparing(int above, int upTo) {
        return new Effort(smallRing, mostForRepair, mostForSlice, mostForSearching, above, upTo);
    }

    /** Returns how many entries a flood of heights may read in one superstep. */
    public int forFlood() {
        return Math.ceilDiv(mostForSlice, FLOOD_SUPERSTEPS_PER_SLICE);
    }

    /**
     * Returns the limit for one repair. Retractions of accounts or pairs may cost as much as a rebuild would. Those of a range of
     * time get less, since later retractions would have to wait for their repair.
     */
    int forRepair(Superstep step, LoopContext context, Lane lane) {
        long byTime = Math.max(LEAST_REPAIR_MILLIS, context.windowMillis()) * SLICE_ENTRIES_PER_MILLI;
        long ofRebuild =
                (long) REBUILD_ENTRIES_PER_ACCOUNT * step.table(Forest.ACCOUNTS).size();
        return within(mostForRepair, lane == Lane.QUICK ? Math.max(byTime, ofRebuild) : byTime, step);
    }

    /**
     * Returns the limit on entries for each repair of a {@link Preparation}. Only the heap bounds it, and not the
     * length of a window.
     */
    int forPreparation(Superstep step) {
        return within(mostForRepair, Long.MAX_VALUE, step);
    }

    /**
     * Returns how many entries of the link store a {@link Slice} that searches from removed links may use. Other slices
     * have {@link #mostForSlice}. An urgent slice may be larger: no later retraction can take effect between its
     * slices, so nothing is gained if it ends soon.
     */
    long forSearching(Superstep step, boolean isUrgent) {
        return Math.max(
                mostForSlice, mostForSearching / (isUrgent ? 1 : step.headroom().partitionsPerThread()));
    }

    long leavingAtOnce(LoopContext context) {
        return mostAtOnce * shortWindowsIn(context);
    }

    /** Returns the most removed links that a partition may have for the removal to be done by one repair, without a {@link Preparation}. */
    long notesAtOnce(LoopContext context) {
        return leavingAtOnce(context) / LEAVERS_PER_NOTE;
    }

    long forMove(Superstep step, LoopContext context) {
        return mostMoved * shortWindowsIn(context) / step.headroom().partitionsPerThread();
    }

    /**
     * Returns how many accounts of a partition a search may explore to find all of one cut-off piece. Without room for a rebuild
     * there is no limit.
     */
    int forPiece(Superstep step, LoopContext context) {
        long ofRebuild = step.table(Forest.ACCOUNTS).size() / REBUILT_ACCOUNTS_PER_EXPLORED;
        return Rebuild.wouldFit(step) ? (int) Math.min(ofRebuild, forMove(step, context)) : Integer.MAX_VALUE;
    }

    /** Returns how many accounts or links one part of a {@link Move} handles. A pass may handle up to twice as many. */
    int forPart(Superstep step) {
        return Math.min(Math.max(mostForSlice, mostForSearching), Math.ceilDiv(fitting(step), 2));
    }

    private static long shortWindowsIn(LoopContext context) {
        return Math.max(1, context.windowMillis() / SHORT_WINDOW_MILLIS);
    }

    /**
     * Estimates how much this partition would save by a rebuild, compared with searching from each link that retractions of accounts
     * and pairs have removed. Retractions of a range of time are left out: later retractions need not wait for their search, and a
     * rebuild for each expiry would fill the disk.
     */
    static long savedByRebuild(Superstep step) {
        return (long) REBUILT_ACCOUNTS_PER_NOTE * Removed.countByName(step)
                - step.table(Forest.ACCOUNTS).size()
                - FIXED_ACCOUNTS_OF_REBUILD;
    }

    /**
     * Returns how many entries the few partitions with the longest searches may keep in the heap. They may use heap
     * that the node's other partitions leave.
     */
    static long forBusiest(Superstep step, long forRepair) {
        return Math.clamp(
                step.headroom().nodeHeapBytes() / HEAP_BYTES_PER_ENTRY / 2, forRepair, SHARES_OF_BUSIEST * forRepair);
    }

    int forSlice(Superstep step, LoopContext context, long windowsOfLast) {
        long windows = Math.clamp(
                windowsOfLast / (step.headroom().isBehind() ? SLOWER_WHILE_BEHIND : 1), 1, MOST_WINDOWS_PER_SLICE);
        return within(
                mostForSlice,
                Math.max(LEAST_SLICE_MILLIS, windows * context.windowMillis()) * SLICE_ENTRIES_PER_MILLI,
                step);
    }

    /** Returns how many leaving accounts a partition's heap holds. Each is joined again by a link or more. */
    static long leaversFitting(Superstep step) {
        return fitting(step);
    }

    /** Returns how many links a partition can join at once, or how many rings it can compare, with the heap that it has. */
    static int fitting(Superstep step) {
        return Math.clamp(step.headroom().heapBytes() / HeapCosts.BYTES_PER_LINK, 1, Integer.MAX_VALUE);
    }

    /**
     * Returns how many entries some links count for while they wait to be joined again: one each, and more for the bytes of their
     * kinds.
     */
    static long entriesOf(Rows links) {
        int count = links.size();
        return count
                + (HeapCosts.ofJoining(links, count) - (long) HeapCosts.BYTES_PER_LINK * count) / HEAP_BYTES_PER_ENTRY;
    }

    private static int within(int most, long entries, Superstep step) {
        return Math.clamp(Math.min(entries, step.headroom().heapBytes() / HEAP_BYTES_PER_ENTRY), 1, most);
    }
}
