package dev.windlass.components.contraction.tags;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsSpec;
import dev.windlass.api.SetsView;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Drops each {@linkplain TagRows#withExtras stamped} change that has come before. So a file's old rows, when they are sent again beside
 * new ones, do not bring back a tag that was removed in between.
 */
final class Stamps {
    /** Partition 0 keeps each stamped change here, as its account's key and a hash of all else. */
    static final SetsSpec STORED = new SetsSpec("tag-stamps-v1");

    private static final int AT_ONCE = 8_192;

    private record Entry(long account, long hash) {
        static final Comparator<Entry> ORDER =
                Comparator.comparingLong(Entry::account).thenComparingLong(Entry::hash);

        static Entry of(Rows batch, int row) {
            byte[] subject = TagRows.subject(batch, row);
            long hash = Keys.hash(subject, 0, subject.length) + (TagRows.adds(batch, row) ? 0 : 1);
            return new Entry(batch.get(row, TagRows.ACCOUNT), Keys.mix(Keys.mix(hash) + TagRows.stamp(batch, row)));
        }
    }

    private final KeyedRows seen = new KeyedRows(1);

    /** Knows only the changes that it is shown. That is enough for a window whose changes are all {@link #isInOwnWindow}. */
    Stamps() {}

    /** Also knows which of the changes in {@code input} have come in earlier passes. */
    Stamps(LoopPhase phase, List<Rows> input) {
        SortedSet<Entry> wanted = new TreeSet<>(Entry.ORDER);
        TagRows.forEach(input, (batch, row) -> {
            if (TagRows.isStamped(batch, row) && wanted.add(Entry.of(batch, row)) && wanted.size() == AT_ONCE) {
                lookUp(phase, wanted);
            }
        });
        lookUp(phase, wanted);
    }

    /** Tells whether a change counts from the time that is its stamp. No earlier window can then have had it. */
    static boolean isInOwnWindow(Rows batch, int row) {
        return TagRows.isDated(batch, row) && TagRows.stamp(batch, row) == batch.get(row, TagRows.TIME);
    }

    /** Stores a stamped change, once its window is being finished. */
    static void store(LoopPhase phase, long window, Rows batch, int row) {
        Entry entry = Entry.of(batch, row);
        phase.sets(STORED).add(entry.account, entry.hash, window);
    }

    /** Tells whether the next change counts. */
    boolean admits(Rows batch, int row) {
        return !TagRows.isStamped(batch, row) || note(Entry.of(batch, row));
    }

    private void lookUp(LoopPhase phase, SortedSet<Entry> wanted) {
        if (!wanted.isEmpty() && !phase.sets(STORED).isEmpty()) {
            Rows ranges = new Rows(SetsView.LIMIT + 1, wanted.size());
            wanted.forEach(entry -> ranges.add(entry.account, entry.hash, entry.hash, 1));
            Rows found = phase.sets(STORED).readEach(ranges);
            for (int row = 0; row < found.size(); row++) {
                var _ = note(new Entry(found.get(row, SetsView.KEY), found.get(row, SetsView.VALUE)));
            }
        }
        wanted.clear();
    }

    /** Tells whether the entry is new. */
    private boolean note(Entry entry) {
        int known = seen.size();
        byte[] hash = ByteBuffer.allocate(Long.BYTES).putLong(entry.hash).array();
        return seen.insert(entry.account, hash, 0, hash.length) == known;
    }
}
