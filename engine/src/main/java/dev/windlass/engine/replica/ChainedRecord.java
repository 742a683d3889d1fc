package dev.windlass.engine.replica;

import dev.windlass.engine.log.JournalView;
import dev.windlass.engine.log.Logged;
import dev.windlass.engine.log.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * A stored {@link StateRecord} that names the one before it. A copy takes it only if it ends at that one, and so never has a gap.
 * Positions cannot show that, since the pieces of a torn record may lie between two records.
 *
 * @param previous where a copy must end to take it
 * @param anchor where the copy ends then
 */
record ChainedRecord(Anchor previous, Anchor.After anchor, byte[] bytes) {
    /** Hands over the records after an anchor that is in the journal, in batches, and returns false as soon as the handler does. */
    static boolean readAfter(Anchor start, JournalView journal, Predicate<List<ChainedRecord>> handler) {
        Anchor[] previous = {start};
        return journal.read(new Span(start.position(), Long.MAX_VALUE), records -> {
            List<ChainedRecord> chained = new ArrayList<>();
            for (Logged record : records) {
                Anchor.After anchor = new Anchor.After(record.span(), journal.stampOf(record.span()));
                chained.add(new ChainedRecord(previous[0], anchor, record.bytes()));
                previous[0] = anchor;
            }
            return handler.test(chained);
        });
    }

    boolean follows(Anchor end) {
        return previous.equals(end);
    }
}
