package dev.windlass.engine.replica;

import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.log.JournalView;
import dev.windlass.engine.log.Span;

/** How far into which history of its journal a copy reaches. */
sealed interface Anchor {
    long NO_CHECKPOINT = Long.MIN_VALUE;

    /** That of a copy that holds nothing. */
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

    /** The copy holds the checkpoint of that window, and no record. Any journal may have such a one, so no image ends here. */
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
