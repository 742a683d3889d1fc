package dev.windlass.engine.sets;

import dev.windlass.engine.page.Bisection;

/**
 * Joins the {@link Entries} that a value has in several runs. Its spans of time become one unless a tombstone lies
 * between them, or a <em>fence</em>: a time across which spans must stay apart.
 *
 * @param enacted for each lane, the time up to which a tombstone drops all that is before it
 * @param fences in order
 * @param apartBefore spans that begin before this time all stay as they are, since their tombstones may be in
 *     other runs
 */
public record Folding(long[] enacted, long[] fences, long apartBefore) {
    /** Is told of each two spans that become one, in order. */
    interface Listener {
        Listener NONE = (_, _, _) -> {};

        void folded(int entry, long end, long otherEnd);
    }

    /** Adds entries to others, which all come before them. {@code order} sorts them by value, and is changed. */
    void fold(Entries source, int[] order, Entries out, Listener listener) {
        if (fences.length == 0 && apartBefore == 0 && !source.hasTombstones()) {
            out.addFolded(source, order, listener);
            return;
        }
        out.reserve(source.size);
        for (int start = 0, end; start < source.size; start = end) {
            for (end = start + 1; end < source.size && source.isSameValue(order[start], order[end]); end++) {
                insertByTime(source, order, start, end);
            }
            foldValue(source, order, start, end, out, listener);
        }
    }

    private void foldValue(Entries source, int[] order, int start, int end, Entries out, Listener listener) {
        int first = end - 1;
        while (first > start && !source.isTombstoneThrough(order[first], enacted)) {
            first--;
        }
        out.addReserved(source, order[first]);
        for (int rank = first + 1; rank < end; rank++) {
            int next = order[rank];
            int last = out.size - 1;
            if (out.isTombstone(last) || source.isTombstone(next) || areApart(out.firsts[last], source.firsts[next])) {
                if (out.firsts[last] != source.firsts[next] || out.ends[last] != source.ends[next]) {
                    out.addReserved(source, next);
                }
            } else {
                out.extendTo(last, source.ends[next], listener);
            }
        }
    }

    private boolean areApart(long earlier, long later) {
        int next = Bisection.first(fences.length, fence -> fences[fence] > earlier);
        return earlier < apartBefore || (next < fences.length && fences[next] <= later);
    }

    /**
     * Inserts one entry among those of its value, in the order of time. Runs come oldest first, so an entry seldom
     * moves. A tombstone sorts before a span that begins at its time.
     */
    private static void insertByTime(Entries source, int[] order, int start, int rank) {
        int entry = order[rank];
        int place = rank;
        for (; place > start && source.compareTimes(order[place - 1], entry) > 0; place--) {
            order[place] = order[place - 1];
        }
        order[place] = entry;
    }
}
