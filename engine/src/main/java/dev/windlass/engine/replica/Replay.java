package dev.windlass.engine.replica;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.log.JournalView;
import dev.windlass.engine.log.Logged;
import dev.windlass.engine.log.Span;

/**
 * Feeds a journal to a copy in memory, which must end in that journal. Each step on a compute thread leaves it consistent, so the
 * fiber may be cancelled at any wait.
 */
record Replay(Fibers fibers, ReplicaSpace space) {
    /** Fills an empty copy with the journal's checkpoint, if it has one. */
    void checkpointInto(MemoryCopy copy, JournalView journal) {
        long window = Anchor.checkpointOf(journal);
        if (window == Anchor.NO_CHECKPOINT) {
            return;
        }
        journal.readAttachment(
                new Attachment.Checkpoint(window),
                pages -> fibers.compute(1, () -> {
                    pages.forEach(page -> copy.state().apply(StateRecord.CHECKPOINT_PAGE.decode(page.bytes()), 0));
                    space.spill(copy);
                }));
        fibers.compute(1, () -> copy.state().forgetBefore(window));
        copy.startFromCheckpoint(window);
    }

    /** Brings a copy to the journal's end, and returns how many bytes that took. */
    long toEnd(MemoryCopy copy, JournalView journal) {
        if (!copy.end().isIn(journal)) {
            throw new IllegalStateException("The journal does not go on from " + copy.end());
        }
        long[] bytes = {0};
        journal.read(new Span(copy.end().position(), Long.MAX_VALUE), records -> {
            fibers.compute(1, () -> {
                for (Logged record : records) {
                    bytes[0] += record.bytes().length;
                    copy.replay(record, journal.stampOf(record.span()));
                    space.spill(copy);
                }
            });
            return true;
        });
        copy.noteCheckpoint(Anchor.checkpointOf(journal));
        return bytes[0];
    }
}
