package dev.windlass.engine.replica;

import dev.windlass.engine.Limit;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.log.JournalView;
import dev.windlass.engine.platform.Folder;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.state.StateImage;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Decides when one replica's image is written or given up, and writes it. */
final class Images {
    private final Fibers fibers;
    private final int sliceBytes;
    private final DiskCopy disk;
    private final ReplicaSpace space;

    /** A second image of the same window would be no better than the first. */
    private long lastTried = CarriedState.NO_WINDOW;

    Images(NodeContext node, DiskCopy disk, ReplicaSpace space) {
        this.fibers = node.fibers();
        this.sliceBytes = node.tuning().limit(Limit.IMAGE_SLICE_BYTES);
        this.disk = disk;
        this.space = space;
    }

    /** Tells whether a new image would save a restore enough. Without a copy in memory, this is a guess. */
    boolean isDue(@Nullable MemoryCopy copy, JournalView journal, long published) {
        boolean longTail = (copy == null ? disk.tailBytes() : copy.settledBytes()) > disk.tailLimit();
        return published > lastTried && (longTail || !disk.end().isIn(journal)) && space.hasRoomOnDisk();
    }

    /** Replaces the disk copy with an image of the last window that the copy knows to be published. */
    void write(MemoryCopy copy) {
        MemoryCopy.Standing standing = copy.standing();
        if (standing.anchor() instanceof Anchor.Start) {
            lastTried = copy.published();
            return;
        }
        long coveredBytes = copy.settledBytes();
        Folder.File[] draft = new Folder.File[1];
        try {
            StateImage image = fibers.compute(() -> {
                draft[0] = disk.openDraft();
                return copy.state().image(copy.published());
            });
            for (boolean more = true; more; ) {
                more = fibers.compute(() -> image.pages().writeSome(draft[0], sliceBytes));
            }
            fibers.compute(1, () -> disk.finishDraft(draft[0], image, standing));
            copy.noteImage(coveredBytes);
            lastTried = image.outline().window();
        } catch (UncheckedIOException e) {
            space.restDisk(e);
            fibers.compute(1, () -> space.tryOnDisk(disk::deleteDraft));
        } finally {
            if (draft[0] != null) {
                draft[0].close();
            }
        }
    }

    /** Deletes the image and its tail if the ledgers need their room. For compute threads. */
    void giveWayToLedgers() {
        if (disk.bytes() > 0 && !space.keepsImage()) {
            space.tryOnDisk(disk::deleteImage);
            noteDeleted();
        }
    }

    void noteDeleted() {
        lastTried = CarriedState.NO_WINDOW;
    }
}
