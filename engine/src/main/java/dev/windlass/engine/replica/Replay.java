package dev.windlass.engine.replica;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.log.JournalView;
import java.util.function.Consumer;

/**
 * Feeds a journal to one replica's copies, which must end in that journal. Each step on a compute thread leaves them consistent, so
 * the fiber may be cancelled at any wait.
 */
final class Replay {
    private final Fibers fibers;
    private final DiskCopy disk;
    private final ReplicaSpace space;

    Replay(Fibers fibers, DiskCopy disk, ReplicaSpace space) {
        this.fibers = fibers;
        this.disk = disk;
        this.space = space;
    }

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

    /** Brings a copy in memory to the journal's end, and returns how many bytes that took. */
    long intoMemory(MemoryCopy copy, JournalView journal) {
        return toEnd(copy, copy.end(), journal, _ -> {});
    }

    /** Like {@link #intoMemory}, and keeps the disk copy up as far as that is worth it. That one need not end in the journal. */
    void intoBoth(MemoryCopy copy, JournalView journal) {
        boolean extendsTail = disk.end().isIn(journal) && hasRoomInTail();
        boolean diskIsBehind = extendsTail && disk.end().position() < copy.end().position();
        var _ = toEnd(copy, diskIsBehind ? disk.end() : copy.end(), journal, record -> {
            if (extendsTail && hasRoomInTail()) {
                takeOnDisk(record);
            }
        });
    }

    /**
     * Adds the journal's new records to the disk copy, and tells whether that has reached the end. It stops where the tail
     * becomes long, so that a long journal goes into an image without lying on the disk first.
     */
    boolean ontoDisk(JournalView journal) {
        boolean wasLong = disk.tailBytes() > disk.tailLimit();
        return space.hasRoomOnDisk()
                && ChainedRecord.readAfter(disk.end(), journal, records -> {
                    fibers.compute(1, () -> records.forEach(this::takeOnDisk));
                    return disk.end().equals(records.getLast().anchor())
                            && space.hasRoomOnDisk()
                            && (wasLong || disk.tailBytes() <= disk.tailLimit());
                });
    }

    /** For compute threads. */
    void takeInMemory(MemoryCopy copy, ChainedRecord next) {
        copy.replay(next);
        space.spill(copy);
    }

    private long toEnd(MemoryCopy copy, Anchor start, JournalView journal, Consumer<ChainedRecord> alsoTo) {
        long[] bytes = {0};
        ChainedRecord.readAfter(start, journal, records -> {
            fibers.compute(
                    1,
                    () -> records.forEach(record -> {
                        bytes[0] += record.bytes().length;
                        alsoTo.accept(record);
                        if (record.anchor().position() > copy.end().position()) {
                            takeInMemory(copy, record);
                        }
                    }));
            return true;
        });
        copy.noteCheckpoint(Anchor.checkpointOf(journal));
        return bytes[0];
    }

    private void takeOnDisk(ChainedRecord record) {
        space.tryOnDisk(() -> disk.append(record));
    }

    private boolean hasRoomInTail() {
        return disk.tailBytes() <= 2 * disk.tailLimit() && space.hasRoomOnDisk();
    }
}
