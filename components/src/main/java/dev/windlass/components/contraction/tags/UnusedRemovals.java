package dev.windlass.components.contraction.tags;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.PartitionView;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsSpec;
import dev.windlass.api.SetsView;
import dev.windlass.api.SetsView.Position;
import dev.windlass.api.TableView;
import java.util.Optional;

/**
 * The removals of tags that no account had ever been given. They change nothing here, and take none of the places for names. But an export
 * must have them, since the new cluster may give such a tag by a prefix. Partition 0 keeps them on disk.
 */
public final class UnusedRemovals {
    /** An entry has an account's key, the value 0, and a {@link TagRows#subject}. */
    static final SetsSpec STORED = new SetsSpec("unused-tag-removals-v1");

    private UnusedRemovals() {}

    static void store(LoopPhase phase, long window, Rows batch, int row) {
        byte[] subject = TagRows.subject(batch, row);
        phase.sets(STORED).add(batch.get(row, TagRows.ACCOUNT), 0, window, window, subject, 0, subject.length);
    }

    /** Adds up to {@code limit} removals to {@code out}, as {@link TagRows}. Returns where to go on, or nothing at the end. */
    public static Optional<Position> read(PartitionView state, Position from, int limit, Rows out) {
        Rows entries = state.sets(STORED).read(from, Long.MAX_VALUE, limit);
        for (int entry = 0; entry < entries.size(); entry++) {
            TagRows.addRemoval(out, entries.get(entry, SetsView.KEY), entries.copyBytes(entry));
        }
        return entries.size() < limit ? Optional.empty() : Optional.of(Position.after(entries, limit - 1));
    }

    /** Tells, at its account's owner, whether a removal is still the last change of its account and tag. Any that is marked came later. */
    public static boolean isLastChange(PartitionView state, TagBook book, RowView removals, int row) {
        int tag = book.numberOf(TagRows.nameBytes(removals, row));
        KeyedRows account = new KeyedRows(1);
        byte[] text = account.copyBytes(TagRows.insertAccount(removals, row, account));
        TableView marks = state.table(TagBook.MARKS);
        int mark = marks.find(removals.get(row, TagRows.ACCOUNT), text, 0, text.length);
        return tag == TagBook.UNKNOWN
                || mark == KeyedRows.ABSENT
                || !TagBook.has(marks.get(mark, TagBook.ADDED) | marks.get(mark, TagBook.REMOVED), tag);
    }
}
