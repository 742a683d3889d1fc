package dev.windlass.engine.replica;

import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.log.JournalView;
import dev.windlass.engine.log.Span;

/**
 * The point in its journal up to which a copy of state is complete. It also tells that journal from any other with the
 * same positions.
 */
sealed interface Anchor {
    long NO_CHECKPOINT = Long.MIN_VALUE;

    /** The anchor of a copy that holds nothing. */
    Anchor EMPTY = new Start(NO_CHECKPOINT);

    /** Returns where the records start that the copy lacks. */
    long position();

    /** Tells whether the copy comes from this very journal, and that still has all that the copy lacks. It reads nothing. */
    boolean isIn(JournalView journal);

    static long checkpointOf(JournalView journal) {
        return journal.attachments().stream()
                .filter(Attachment.Checkpoint.class::isInstance)
                .mapToLong(checkpoint -> ((Attachment.Checkpoint) checkpoint).window())
                .findFirst()
                .orElse(NO_CHECKPOINT);
    }

    /**
     * The copy holds the checkpoint of that window, and no record. That does not identify a journal, so no image on
     * disk is written at this point.
     */
    record Start(long checkpoint) implements Anchor {
        @Override
        public long position() {
            return 0;
        }

        @Override
        public boolean isIn(JournalView journal) {
            return checkpoint == checkpointOf(journal);
        }
    }

    /** The copy holds everything up to the record with that span and {@linkplain JournalView#stampOf stamp}. */
    record After(Span span, long stamp) implements Anchor {
        @Override
        public long position() {
            return span.end();
        }

        @Override
        public boolean isIn(JournalView journal) {
            return journal.holds(span) && journal.stampOf(span) == stamp;
        }
    }
}
