package dev.windlass.components.contraction.split;

import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.removal.Lane;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.HeapCosts;

/**
 * How much retractions may take in each partition, counted in entries of the link store. It never changes a result. Short
 * windows and small heaps get less than the most.
 *
 * @param smallRing a ring below this size is joined anew as a whole
 * @param mostForSearching what one thread takes in a slice that searches, if that is more than {@code mostForSlice}. Such a slice spreads its
 *     work over many supersteps, and ends with some that have little to do.
 * @param mostAtOnce how many accounts may leave in a repair of the live forest that was not prepared, while a short window waits
 * @param mostMoved how many accounts one thread may take in a {@link Move} while a short window waits. For more, a rebuild is used if it has the room.
 */
public record Effort(
        int smallRing, int mostForRepair, int mostForSlice, int mostForSearching, int mostAtOnce, int mostMoved) {
    /** Reading the links of so many accounts takes under a second, even from the disk. */
    private static final int READ_AT_ONCE = 8_192;

    /** Moving so many takes one thread 2 s or more. */
    private static final int MOVED_AT_ONCE = 150_000;

    public static final Effort DEFAULT = new Effort(16, 1 << 20, 1 << 17, 1 << 19, READ_AT_ONCE, MOVED_AT_ONCE);

    /** What a root's children tell of its rank is right for this size, so no ring shrinks below it. */
    public static final int LEAST_SMALL_RING = 8;

    private static final int HEAP_BYTES_PER_ENTRY = 128;
    private static final int SHARES_OF_BUSIEST = 4;

    /** A repair takes one note for so many accounts that may leave in it. With more, it would probably be given up half way. */
    static final int LEAVERS_PER_NOTE = 2;

    /** Each removed link takes the heap of this many. */
    static final int ENTRIES_PER_REMOVED_LINK = 4;

    /** With eight partitions on a node, a slice in each window takes about a tenth of a core. */
    private static final int SLICE_ENTRIES_PER_MILLI = 32;

    private static final int LEAST_SLICE_MILLIS = 32;
    /** A slice that has taken so many windows makes the next that much larger. */
    private static final int MOST_WINDOWS_PER_SLICE = 4;

    /** Where supersteps are what makes a cluster late, small slices would spare it nothing. */
    private static final int SLOWER_WHILE_BEHIND = 3;

    /** About what a rebuild reads. */
    private static final int REBUILD_ENTRIES_PER_ACCOUNT = 3;

    /** A repair that is given up costs a rebuild, so it may be worth some short windows. */
    private static final int LEAST_REPAIR_MILLIS = 4_000;

    /** A window that is longer than this may wait longer in proportion, since it is still open then. */
    private static final int SHORT_WINDOW_MILLIS = 8_000;

    /** A removed link's search, with the accounts that it cuts off, costs as much as rebuilding so many accounts. */
    private static final int REBUILT_ACCOUNTS_PER_NOTE = 16;

    /** A piece may turn out to be too large. Looking through one in so many accounts then adds little to the rebuild. */
    private static final int REBUILT_ACCOUNTS_PER_EXPLORED = 8;

    /** A rebuild's fixed cost is that of so many accounts in each partition. */
    private static final int FIXED_ACCOUNTS_OF_REBUILD = 1 << 16;

    private static final int FLOOD_SUPERSTEPS_PER_SLICE = 4;

    public Effort {
        if (smallRing < LEAST_SMALL_RING) {
            throw new IllegalArgumentException("A small ring has at least " + LEAST_SMALL_RING + " accounts");
        }
    }

    /** With this, a removal that is too large for one repair goes to a rebuild wherever that has the room. */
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

    /** Retractions by name may cost as much as a rebuild would. Others get less, because those by name can overtake only a rebuild. */
    int forRepair(Superstep step, LoopContext context, Lane lane) {
        long byTime = Math.max(LEAST_REPAIR_MILLIS, context.windowMillis()) * SLICE_ENTRIES_PER_MILLI;
        long ofRebuild =
                (long) REBUILD_ENTRIES_PER_ACCOUNT * step.table(Forest.ACCOUNTS).size();
        return within(mostForRepair, lane == Lane.QUICK ? Math.max(byTime, ofRebuild) : byTime, step);
    }

    /** The repairs of a {@link Preparation} are bounded by the heap alone. */
    int forPreparation(Superstep step) {
        return within(mostForRepair, Long.MAX_VALUE, step);
    }

    /** Returns what bounds a slice that searches, in place of {@link #mostForSlice}. Nothing can overtake an urgent one, so it gains nothing from ending soon. */
    long forSearching(Superstep step, boolean isUrgent) {
        return Math.max(
                mostForSlice, mostForSearching / (isUrgent ? 1 : step.headroom().partitionsPerThread()));
    }

    long leavingAtOnce(LoopContext context) {
        return mostAtOnce * shortWindowsIn(context);
    }

    /** Returns how many notes a partition may have for a repair of the live forest that was not prepared. */
    long notesAtOnce(LoopContext context) {
        return leavingAtOnce(context) / LEAVERS_PER_NOTE;
    }

    long forMove(Superstep step, LoopContext context) {
        return mostMoved * shortWindowsIn(context) / step.headroom().partitionsPerThread();
    }

    /** Returns how many accounts of a partition are worth going through to find all of one piece. Without room for a rebuild, any number is. */
    int forPiece(Superstep step, LoopContext context) {
        long ofRebuild = step.table(Forest.ACCOUNTS).size() / REBUILT_ACCOUNTS_PER_EXPLORED;
        return Rebuild.wouldFit(step) ? (int) Math.min(ofRebuild, forMove(step, context)) : Integer.MAX_VALUE;
    }

    /** Returns how many accounts or links a part of a {@link Move} takes. A pass may have up to twice that. */
    int forPart(Superstep step) {
        return Math.min(Math.max(mostForSlice, mostForSearching), Math.ceilDiv(fitting(step), 2));
    }

    private static long shortWindowsIn(LoopContext context) {
        return Math.max(1, context.windowMillis() / SHORT_WINDOW_MILLIS);
    }

    /**
     * Returns by how much preparing the retractions by name would cost this partition more than a rebuild. All later ones wait for either. Those by time are
     * left out, since they can be overtaken, and a rebuild for each expiry would fill the disk.
     */
    static long savedByRebuild(Superstep step) {
        return (long) REBUILT_ACCOUNTS_PER_NOTE * Removed.countByName(step)
                - step.table(Forest.ACCOUNTS).size()
                - FIXED_ACCOUNTS_OF_REBUILD;
    }

    /** A few partitions have the longest searches, and may use heap that the others on their node leave. */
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

    /** Returns how many links the heap lets a partition join at once, or how many rings compare. */
    static int fitting(Superstep step) {
        return Math.clamp(step.headroom().heapBytes() / HeapCosts.BYTES_PER_LINK, 1, Integer.MAX_VALUE);
    }

    /** Returns for how many entries some links count while they wait to be joined anew: one each, and more for their kinds. */
    static long entriesOf(Rows links) {
        int count = links.size();
        return count
                + (HeapCosts.ofJoining(links, count) - (long) HeapCosts.BYTES_PER_LINK * count) / HEAP_BYTES_PER_ENTRY;
    }

    private static int within(int most, long entries, Superstep step) {
        return Math.clamp(Math.min(entries, step.headroom().heapBytes() / HEAP_BYTES_PER_ENTRY), 1, most);
    }
}
