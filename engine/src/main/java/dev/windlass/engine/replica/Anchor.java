package dev.windlass.engine.replica;

import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.log.JournalView;
import dev.windlass.engine.log.Logged;
import dev.windlass.engine.log.Span;
import dev.windlass.engine.wire.Checksummed;
import java.util.ArrayList;
import java.util.List;

/** How far into its journal a copy reaches. */
sealed interface Anchor {
    long NO_CHECKPOINT = Long.MIN_VALUE;

    /** That of a copy that holds nothing. */
    Anchor EMPTY = new Start(NO_CHECKPOINT);

    /** Returns where the records start that the copy lacks. */
    long position();

    /** Tells whether the journal still has all that the copy lacks. */
    boolean isIn(JournalView journal);

    /** Like {@link #isIn}, for a copy that may come from another history of the journal. It may read a record. */
    boolean matches(JournalView journal);

    static long checkpointOf(JournalView journal) {
        return journal.attachments().stream()
                .filter(Attachment.Checkpoint.class::isInstance)
                .mapToLong(checkpoint -> ((Attachment.Checkpoint) checkpoint).window())
                .findFirst()
                .orElse(NO_CHECKPOINT);
    }

    static Anchor after(Logged record) {
        return new After(record.span(), Checksummed.checksum(record.bytes()));
    }

    /** The copy holds the checkpoint of that window, and no record. */
    record Start(long checkpoint) implements Anchor {
        @Override
        public long position() {
            return 0;
        }

        @Override
        public boolean isIn(JournalView journal) {
            return checkpoint == checkpointOf(journal);
        }

        @Override
        public boolean matches(JournalView journal) {
            return isIn(journal);
        }
    }

    /** The copy holds everything up to a record. */
    record After(Span span, int checksum) implements Anchor {
        @Override
        public long position() {
            return span.end();
        }

        @Override
        public boolean isIn(JournalView journal) {
            return journal.holds(span);
        }

        @Override
        public boolean matches(JournalView journal) {
            List<Logged> found = new ArrayList<>();
            return isIn(journal)
                    && journal.read(span, found::addAll)
                    && found.size() == 1
                    && equals(after(found.getFirst()));
        }
    }
}
