package dev.windlass.components.contraction.split;

import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.components.contraction.store.LinkStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/** The sets of links that a partition has yet to read, each for some purpose of its caller's. */
final class LinkReads {
    private static final int ACCOUNT = 0;
    private static final int FROM_VALUE = 1;
    private static final int TAG = 2;
    private static final int SKIPPED = 3;
    private static final int MAX_ENTRIES_AT_ONCE = 1 << 16;

    /** In place of a neighbour to skip. */
    static final long NOBODY = -1;

    interface Reader {
        /** Returns how many entries to read now of a set with this tag, which may be 0. */
        int limit(int tag);

        /** Takes a link, whose time and kind are in a row of {@link SetsView}. */
        void link(int tag, long account, long neighbour, Rows entries, int row);

        /** Is told that another partition has some of the account's links too. */
        void elsewhere(int tag, long account, long skipped, int partition);

        /** Is told what a read has cost, and tells whether to go on. */
        boolean spend(int tag, int entries);
    }

    private final int partition;
    private final Rows unread;

    LinkReads(LoopContext context) {
        partition = context.partition();
        unread = context.rows("unread-links", SKIPPED + 1);
    }

    void add(int tag, long account, long skipped) {
        unread.add(account, Long.MIN_VALUE, tag, skipped);
    }

    int size() {
        return unread.size();
    }

    int tag(int row) {
        return (int) unread.get(row, TAG);
    }

    /** Reads on in each set. One that is not finished goes on at its last neighbour, so limits must grow. */
    void read(SetsView links, Reader reader) {
        Rows all = new Rows(unread.width());
        all.addRange(unread, 0, unread.size());
        unread.truncate(0);
        List<Integer> wanted = new ArrayList<>();
        for (int row = 0; row < all.size(); row++) {
            if (reader.limit((int) all.get(row, TAG)) > 0) {
                wanted.add(row);
            } else {
                unread.addCopy(all, row);
            }
        }
        wanted.sort(Comparator.comparingLong(row -> keyOf(all, row)));
        for (int from = 0, to; from < wanted.size(); from = to) {
            Rows ranges = new Rows(SetsView.LIMIT + 1);
            long entries = 0;
            for (to = from;
                    to < wanted.size()
                            && entries < MAX_ENTRIES_AT_ONCE
                            && (to == from || keyOf(all, wanted.get(to)) != keyOf(all, wanted.get(to - 1)));
                    to++) {
                int row = wanted.get(to);
                int limit = reader.limit((int) all.get(row, TAG));
                ranges.add(keyOf(all, row), all.get(row, FROM_VALUE), Long.MAX_VALUE, limit);
                entries += limit;
            }
            if (!handOver(links.readEach(ranges), ranges, all, wanted.subList(from, to), reader)) {
                return;
            }
        }
    }

    /** Forgets the sets with some tags. */
    void drop(IntPredicate tags) {
        Rows kept = new Rows(unread.width());
        for (int row = 0; row < unread.size(); row++) {
            if (!tags.test(tag(row))) {
                kept.addCopy(unread, row);
            }
        }
        unread.truncate(0);
        unread.addRange(kept, 0, kept.size());
    }

    private boolean handOver(Rows entries, Rows ranges, Rows all, List<Integer> rows, Reader reader) {
        int end = 0;
        for (int range = 0; range < ranges.size(); range++) {
            int row = rows.get(range);
            int start = end;
            for (; end < entries.size() && entries.get(end, SetsView.KEY) == ranges.get(range, 0); end++) {
                handOver(entries, end, all, row, reader);
            }
            if (end - start >= ranges.get(range, SetsView.LIMIT)) {
                unread.set(unread.addCopy(all, row), FROM_VALUE, entries.get(end - 1, SetsView.VALUE));
            }
            if (!reader.spend((int) all.get(row, TAG), Effort.ENTRIES_PER_ACCOUNT + end - start)) {
                return false;
            }
        }
        return true;
    }

    private static void handOver(Rows entries, int entry, Rows all, int row, Reader reader) {
        long value = entries.get(entry, SetsView.VALUE);
        if (entries.get(entry, SetsView.FIRST_TIME) == SetsView.REMOVED) {
            return;
        }
        if (LinkStore.isMark(value)) {
            reader.elsewhere(
                    (int) all.get(row, TAG),
                    all.get(row, ACCOUNT),
                    all.get(row, SKIPPED),
                    LinkStore.partitionIn(value));
        } else if (LinkStore.neighbourIn(value) != all.get(row, SKIPPED)) {
            reader.link((int) all.get(row, TAG), all.get(row, ACCOUNT), LinkStore.neighbourIn(value), entries, entry);
        }
    }

    private long keyOf(Rows all, int row) {
        return LinkStore.keyOf(all.get(row, ACCOUNT), partition);
    }
}
