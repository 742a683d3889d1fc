package dev.windlass.components.contraction.store;

import dev.windlass.api.Headroom;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;

/**
 * Estimates how much of a partition's {@linkplain Headroom#heapBytes spare heap} it takes to read and join stored
 * links.
 */
public final class HeapCosts {
    /** The heap for joining one link that has no kind, with its edge, its hook and its messages. */
    public static final int BYTES_PER_LINK = 384;

    /**
     * How many copies of a link's kind are in the heap while it is joined: in its edge, hook and messages, and in the
     * pass's changes.
     */
    private static final int COPIES_OF_KIND = 10;

    /**
     * The heap for each entry that a read of the link store asks for. A read gathers up to four times its limit from
     * the store's sorted runs, and sorts that into a copy. Each entry may have a kind of its own.
     */
    private static final int BYTES_PER_READ_ENTRY = 512;

    private static final int BYTES_PER_FOLLOWED_ENTRY = 256;

    /** A read may always ask for this many entries, however short the heap is, since it unpacks whole blocks anyway. */
    private static final int LEAST_READ_ENTRIES = 512;

    private HeapCosts() {}

    /** Returns how many entries of the {@link LinkStore} to read at once, which is at most {@code most}. */
    public static int entriesPerRead(Superstep step, int most) {
        return (int) Math.min(most, Math.max(LEAST_READ_ENTRIES, step.headroom().heapBytes() / BYTES_PER_READ_ENTRY));
    }

    /**
     * Returns how many entries of the {@link LinkStore} the searches or the flood of one partition may ask for in a superstep. Each
     * may become a message, and a row at its receiver.
     */
    public static int entriesPerSuperstep(Superstep step) {
        return Math.clamp(
                step.headroom().heapBytes() / BYTES_PER_FOLLOWED_ENTRY, LEAST_READ_ENTRIES, Integer.MAX_VALUE);
    }

    /** Returns the heap needed to join the first {@code count} of some links, whose bytes are their kinds. */
    public static long ofJoining(Rows links, int count) {
        return (long) BYTES_PER_LINK * count + (long) COPIES_OF_KIND * links.bytesOffset(count);
    }

    /**
     * Adds as many of the first {@code offered} links to {@code links} as can be joined together with those in the
     * spare heap, and returns how many. If {@code links} is empty, it adds at least one.
     */
    public static int addFitting(Superstep step, Rows offered, Rows links) {
        long bytes = step.headroom().heapBytes() - ofJoining(links, links.size());
        int count = offered.size();
        while (count > (links.isEmpty() ? 1 : 0) && ofJoining(offered, count) > bytes) {
            count--;
        }
        links.addRange(offered, 0, count);
        return count;
    }
}
