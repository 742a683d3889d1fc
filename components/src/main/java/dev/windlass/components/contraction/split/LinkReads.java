package dev.windlass.components.contraction.split;

import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.HeapCosts;

/** Reads the starts of many sets of links, a bounded number of entries at a time. */
final class LinkReads {
    private static final int MAX_ENTRIES_AT_ONCE = 1 << 16;

    /** Most sets end long before their limits. */
    private static final int LIMITS_PER_ENTRY = 4;

    interface Reader {
        /** Takes the entries of one row of the ranges, and tells whether to go on. */
        boolean take(int range, Rows entries);
    }

    private LinkReads() {}

    /** The ranges are in order, and each has a key of its own. */
    static void read(Superstep step, SetsView links, Rows ranges, Reader reader) {
        int atOnce = LIMITS_PER_ENTRY * HeapCosts.entriesPerRead(step, MAX_ENTRIES_AT_ONCE);
        Rows own = new Rows(SetsView.WIDTH);
        for (int range = 0; range < ranges.size(); ) {
            Rows some = new Rows(ranges.width());
            int to = range;
            for (long most = 0; to < ranges.size() && most < atOnce; to++) {
                most += some.get(some.addCopy(ranges, to), SetsView.LIMIT);
            }
            Rows entries = links.readEach(some);
            for (int entry = 0; range < to; range++) {
                own.truncate(0);
                for (;
                        entry < entries.size() && entries.get(entry, SetsView.KEY) == ranges.get(range, SetsView.KEY);
                        entry++) {
                    own.addCopy(entries, entry);
                }
                if (!reader.take(range, own)) {
                    return;
                }
            }
        }
    }
}
