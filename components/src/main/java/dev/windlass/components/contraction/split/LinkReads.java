package dev.windlass.components.contraction.split;

import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;

/** Reads the starts of many sets of links, a bounded number of entries at a time. */
final class LinkReads {
    private static final int MAX_ENTRIES_AT_ONCE = 1 << 18;

    interface Reader {
        /** Takes the entries of one row of the ranges, and tells whether to go on. */
        boolean take(int range, Rows entries);
    }

    private LinkReads() {}

    /** The ranges are in order, and each has a key of its own. */
    static void read(SetsView links, Rows ranges, Reader reader) {
        Rows own = new Rows(SetsView.WIDTH);
        for (int range = 0; range < ranges.size(); ) {
            Rows some = new Rows(ranges.width());
            int to = range;
            for (long most = 0; to < ranges.size() && most < MAX_ENTRIES_AT_ONCE; to++) {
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
