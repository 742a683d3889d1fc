package dev.windlass.components.contraction.store;

import dev.windlass.api.Headroom;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;

/** What work on stored links takes of a partition's {@linkplain Headroom#heapBytes spare heap}. */
public final class HeapCosts {
    /** Joining a link without a kind, with its edge, its hook and its messages. */
    public static final int BYTES_PER_LINK = 384;

    /** A link's kind is in each of those, and in the changes. */
    private static final int COPIES_OF_KIND = 10;

    /** A read gathers up to four times its limit from the runs, and sorts that into a copy. Each entry may have a kind of its own. */
    private static final int BYTES_PER_READ_ENTRY = 512;

    /** A read unpacks whole blocks anyway. */
    private static final int LEAST_READ_ENTRIES = 512;

    private HeapCosts() {}

    /** Returns how many entries of the {@link LinkStore} to read at once, up to so many. */
    public static int entriesPerRead(Superstep step, int most) {
        return (int) Math.min(most, Math.max(LEAST_READ_ENTRIES, step.headroom().heapBytes() / BYTES_PER_READ_ENTRY));
    }

    /** Returns what it takes to join the first so many of some links, whose bytes are their kinds. */
    public static long ofJoining(Rows links, int count) {
        return (long) BYTES_PER_LINK * count + (long) COPIES_OF_KIND * links.bytesOffset(count);
    }

    /** Adds the first of some links to those that are to be joined, as far as all fit, and returns how many. One link always fits. */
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
