package dev.windlass.components.contraction.split;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.removal.LinksLeft;
import dev.windlass.components.contraction.store.HeapCosts;
import dev.windlass.components.contraction.store.LinkStore;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Filters out the notes of accounts that {@linkplain Removed#mayBeUnlinked may have lost their last link}, if a quick read shows
 * that they still have one. Otherwise a repair would search through all links of an account none of whose links binds, and then move
 * it for nothing.
 */
final class StillLinked {
    /**
     * How many entries of an account are read in the first and in the second try. The second is for an account whose first entries
     * are all removed.
     */
    private static final int[] LIMITS = {8, 1_024};

    private static final int MOST_ENTRIES_AT_ONCE = 1 << 16;

    private StillLinked() {}

    /** Returns the given rows of {@link Removed}, less the notes of single accounts that are found to have a link still. */
    static Rows dropFrom(Rows notes, Superstep step, int partition, Cut cut) {
        int[] slots = IntStream.range(0, notes.size())
                .filter(row -> isOfOneAccount(notes, row))
                .map(row -> Keys.addressIndex(notes.get(row, Removed.OWN)))
                .sorted()
                .distinct()
                .toArray();
        if (slots.length == 0) {
            return notes;
        }
        SetsView links = LinksLeft.view(step, cut);
        KeyedRows linked = new KeyedRows(1);
        for (int limit : LIMITS) {
            int atOnce = Math.ceilDiv(HeapCosts.entriesPerRead(step, MOST_ENTRIES_AT_ONCE), 2 * limit);
            for (int from = 0; from < slots.length; from += atOnce) {
                int[] some = Arrays.copyOfRange(slots, from, Math.min(slots.length, from + atOnce));
                addLinked(links.readEach(rangesOf(some, partition, limit)), linked);
            }
            slots = Arrays.stream(slots)
                    .filter(slot -> linked.find(slot) == KeyedRows.ABSENT)
                    .toArray();
        }
        Rows kept = new Rows(notes.width());
        IntStream.range(0, notes.size())
                .filter(row -> !isOfOneAccount(notes, row)
                        || linked.find(Keys.addressIndex(notes.get(row, Removed.OWN))) == KeyedRows.ABSENT)
                .forEach(row -> kept.addCopy(notes, row));
        return kept;
    }

    private static boolean isOfOneAccount(Rows notes, int row) {
        return notes.get(row, Removed.OWN) == notes.get(row, Removed.OTHER);
    }

    /**
     * Returns two ranges of entries to read for each account. A hub's first entries here may all be removed links, or pointers to
     * other partitions, so the second range starts at its neighbours in this partition.
     */
    private static Rows rangesOf(int[] slots, int partition, int limit) {
        Rows ranges = new Rows(SetsView.LIMIT + 1);
        for (int slot : slots) {
            ranges.add(slot, Long.MIN_VALUE, LinkStore.markOf(partition) - 1, limit);
            ranges.add(slot, LinkStore.markOf(partition), Long.MAX_VALUE, limit);
        }
        return ranges;
    }

    private static void addLinked(Rows entries, KeyedRows linked) {
        for (int row = 0; row < entries.size(); row++) {
            if (entries.get(row, SetsView.FIRST_TIME) != SetsView.REMOVED
                    && !LinkStore.isMark(entries.get(row, SetsView.VALUE))) {
                linked.insert(entries.get(row, SetsView.KEY));
            }
        }
    }
}
