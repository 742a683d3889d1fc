package dev.windlass.components.contraction.removal;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import java.util.stream.IntStream;

/**
 * One partition's accounts that lose a link by an expiry that
 * {@linkplain Summary.Origin#FORGETTING_EXPIRY forgets unlinked accounts}. Each ceases to exist when that expiry takes effect,
 * unless it has a link then. Unlike a retracted account, it leaves no record. An instance is valid for one call of a loop.
 *
 * <p>A row has three bit masks for 64 slots, each with the last fence of the {@link SeenScan} that set it. A mask is free again once
 * that fence is applied, so nothing has to be cleared. Three are always enough: one for the scans that are being applied to the
 * forest, one for those that have ended since, and one for the running scan.
 */
public final class Expired {
    private static final int MASKS = 3;

    /**
     * The table of expired accounts. Each row has the key {@code slot / 64}, and then three bit masks for those slots,
     * each preceded by the {@code until} of the expiry that set it.
     */
    static final TableSpec TABLE = new TableSpec("expired-accounts", 1 + 2 * MASKS).startingEmpty();

    /**
     * For each {@code slot / 64}, the fence of the latest expiry whose scan may still find a link of one of those slots that a later
     * retraction has removed.
     */
    static final TableSpec AWAITED = new TableSpec("awaited-expiries", 2).startingEmpty();

    // The two fields of Progress.FORGETTING: the fence of the latest expiry that forgets accounts, and the latest slow
    // fence that a repair or a rebuild has begun to apply.
    private static final int LAST_FENCE = 0;
    private static final int TAKEN_UP = 1;

    private final LoopPhase phase;
    private final Table masks;
    private final long applied;

    /** The fence of the latest expiry that forgets accounts, or 0 if its scan has ended. */
    private final long unscanned;

    public Expired(LoopPhase phase) {
        this.phase = phase;
        masks = phase.table(TABLE);
        applied = Retractions.applied(phase).slow();
        long last = Progress.FORGETTING.get(phase, LAST_FENCE);
        unscanned = last > Retractions.marked(phase).slow() ? last : 0;
    }

    /** Tells whether an expiry that forgets unlinked accounts has been made and has yet to take effect. */
    public static boolean isPending(LoopPhase phase) {
        return Progress.FORGETTING.get(phase, LAST_FENCE)
                > Retractions.applied(phase).slow();
    }

    /**
     * Records that a repair or a rebuild has begun to apply the retractions in {@code cut}. Those may now take effect
     * separately from later ones, so their bit masks must not be merged with later masks.
     */
    public static void noteTakenUp(LoopPhase phase, Cut cut) {
        if (isPending(phase) && cut.slow() > Progress.FORGETTING.get(phase, TAKEN_UP)) {
            Progress.FORGETTING.set(phase, TAKEN_UP, cut.slow());
        }
    }

    static void noteFence(LoopPhase phase, long until) {
        Progress.FORGETTING.set(phase, LAST_FENCE, until);
    }

    /**
     * Tells whether an expiry may yet find that a slot's account loses a link, even if the account is gone. The slot must not go to
     * another id until then, which would be forgotten in its place.
     */
    public boolean mayStillGet(int slot) {
        Table awaited = phase.table(AWAITED);
        int row = awaited.find(slot / Long.SIZE);
        return row != KeyedRows.ABSENT
                && awaited.get(row, 1) > Retractions.marked(phase).slow();
    }

    /** Notes that an account loses links by a retraction that may take effect before the scans of earlier expiries have ended. */
    void noteOvertaking(int slot) {
        if (unscanned != 0) {
            Table awaited = phase.table(AWAITED);
            awaited.set(awaited.insert(slot / Long.SIZE), 1, unscanned);
        }
    }

    /** Tells whether an account loses a link by an expiry that is part of {@code cut} and has not taken effect yet. */
    public boolean has(int slot, Cut cut) {
        int row = cut.slow() > applied ? masks.find(slot / Long.SIZE) : KeyedRows.ABSENT;
        return row != KeyedRows.ABSENT && (bitsOf(row, cut) & 1L << slot) != 0;
    }

    /** Returns the slots of all accounts for which {@link #has} is true, in any order. */
    public IntStream slots(Cut cut) {
        return IntStream.range(0, cut.slow() > applied ? masks.size() : 0).mapMulti((row, slots) -> {
            for (long bits = bitsOf(row, cut); bits != 0; bits &= bits - 1) {
                slots.accept((int) masks.get(row, 0) * Long.SIZE + Long.numberOfTrailingZeros(bits));
            }
        });
    }

    /**
     * Notes that an account loses a link by the running scan for expired links. {@code until} is that of the scan's
     * latest expiry.
     */
    void add(int slot, long until) {
        int row = masks.insert(slot / Long.SIZE);
        int mask = maskFor(row, until);
        long bits = fence(row, mask) == until ? bits(row, mask) : 0;
        if ((bits & 1L << slot) == 0) {
            masks.setPair(row, fieldOf(mask), until, bits | 1L << slot);
        }
    }

    private int maskFor(int row, long until) {
        int free = -1;
        for (int mask = MASKS - 1; mask >= 0; mask--) {
            if (fence(row, mask) == until) {
                return mask;
            }
            free = fence(row, mask) <= applied ? mask : free;
        }
        return free >= 0 ? free : mergeTwo(row);
    }

    /**
     * Frees a mask of a row, and returns it, by merging two masks that will take effect in the same window. Of any three, two are
     * both within the retractions that are being applied, or both after them.
     */
    private int mergeTwo(int row) {
        long takenUp = Progress.FORGETTING.get(phase, TAKEN_UP);
        for (int mask = 0; mask < MASKS; mask++) {
            int other = (mask + 1) % MASKS;
            if ((fence(row, mask) <= takenUp) == (fence(row, other) <= takenUp)) {
                masks.setPair(
                        row,
                        fieldOf(other),
                        Math.max(fence(row, mask), fence(row, other)),
                        bits(row, mask) | bits(row, other));
                return mask;
            }
        }
        throw new IllegalStateException("No two masks of expired accounts take effect together");
    }

    private long bitsOf(int row, Cut cut) {
        long bits = 0;
        for (int mask = 0; mask < MASKS; mask++) {
            bits |= applied < fence(row, mask) && fence(row, mask) <= cut.slow() ? bits(row, mask) : 0;
        }
        return bits;
    }

    private long fence(int row, int mask) {
        return masks.get(row, fieldOf(mask));
    }

    private long bits(int row, int mask) {
        return masks.get(row, fieldOf(mask) + 1);
    }

    private static int fieldOf(int mask) {
        return 1 + 2 * mask;
    }
}
