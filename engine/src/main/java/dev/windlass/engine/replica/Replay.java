package dev.windlass.engine.replica;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.log.JournalView;
import dev.windlass.engine.log.Logged;
import dev.windlass.engine.log.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Feeds a journal to a copy in memory, which must have come from that journal. Each step on a compute thread leaves it
 * consistent, so the fiber may be cancelled at any wait.
 */
record Replay(Fibers fibers, ReplicaSpace space) {
    /**
     * The fewest bytes of records for one task on a compute thread. Each task waits for a core, which takes long on an
     * overloaded machine.
     */
    private static final int LEAST_STEP_BYTES = 16 << 10;

    /**
     * The state is spilled to disk after this many bytes of records, and not after each. Each spill measures the whole
     * state, and a day of short windows has too many records for that.
     */
    private static final int MAX_UNSPILLED_BYTES = 256 << 10;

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
        copy.setLacksRuns(Attachment.Sets.among(journal.attachments()).isPresent());
    }

    /** Brings a copy to the journal's end, runs {@code lastStep} on a compute thread, and returns how many bytes it has read. */
    long toEnd(MemoryCopy copy, JournalView journal, Runnable lastStep) {
        if (!copy.end().isIn(journal)) {
            throw new IllegalStateException("The journal does not go on from " + copy.end());
        }
        Optional<Attachment.Sets> sets = Attachment.Sets.among(journal.attachments());
        sets.ifPresent(copy::noteAttached);
        List<Logged> waiting = new ArrayList<>();
        long[] bytes = {0};
        journal.read(new Span(copy.end().position(), Long.MAX_VALUE), records -> {
            waiting.addAll(records);
            bytes[0] += bytesOf(records);
            if (bytesOf(waiting) >= LEAST_STEP_BYTES) {
                fibers.compute(1, () -> apply(waiting, copy, journal));
                waiting.clear();
            }
            return true;
        });
        Runnable end = () -> {
            copy.noteCheckpoint(Anchor.checkpointOf(journal));
            lastStep.run();
        };
        fibers.compute(1, () -> {
            apply(waiting, copy, journal);
            if (!copy.lacksRuns()) {
                end.run();
            }
        });
        if (copy.lacksRuns()) {
            adopt(sets.orElseThrow(), copy, journal);
            fibers.compute(1, end);
        }
        return bytes[0];
    }

    private void adopt(Attachment.Sets sets, MemoryCopy copy, JournalView journal) {
        fibers.compute(1, () -> copy.state().sets().startAdopting());
        journal.readAttachment(
                sets,
                pages -> fibers.compute(1, () -> {
                    pages.forEach(page -> copy.state().sets().adopt(StateRecord.CHECKPOINT_PAGE.decode(page.bytes())));
                    space.spill(copy);
                }));
        fibers.compute(1, () -> copy.state().sets().endAdopting(sets.window()));
        copy.setLacksRuns(false);
    }

    private void apply(List<Logged> records, MemoryCopy copy, JournalView journal) {
        long unspilled = 0;
        for (Logged record : records) {
            copy.replay(record, journal.stampOf(record.span()));
            unspilled += record.bytes().length;
            if (unspilled >= MAX_UNSPILLED_BYTES) {
                space.spill(copy);
                unspilled = 0;
            }
        }
        if (unspilled > 0) {
            space.spill(copy);
        }
    }

    private static long bytesOf(List<Logged> records) {
        return records.stream().mapToLong(record -> record.bytes().length).sum();
    }
}
