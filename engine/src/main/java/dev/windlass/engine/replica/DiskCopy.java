package dev.windlass.engine.replica;

import static dev.windlass.engine.platform.Disk.IMAGE;

import dev.windlass.engine.page.DamagedCopy;
import dev.windlass.engine.page.ImageFile;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Folder;
import dev.windlass.engine.state.StateImage;
import dev.windlass.engine.wire.StoredFormat;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A partition's state on this node's disk: an image of a published window, and a {@link Tail} of later records. Without an
 * image, the tail starts from nothing.
 *
 * <p>Methods that use the disk are for compute threads, one at a time. They may throw {@link UncheckedIOException}, and
 * those that read {@link DamagedCopy}.
 */
final class DiskCopy {
    private static final StoredFormat<Description> DESCRIPTION =
            new StoredFormat<>("image", Description.class, "ImageDescription", 11);
    private static final String DRAFT = "image.draft";

    /** An empty file, which is there while this node is the partition's standby. */
    private static final String STANDBY_MARK = "standby";

    /** The tail that makes a new image worth writing, as a share of the last. Replaying it takes a few times as long as reading that. */
    private static final int IMAGE_BYTES_PER_TAIL_BYTE = 8;

    /** The share of its rows that a table may gain in a tail, where a row takes a little less than in an image. */
    static final double GROWTH_IN_A_TAIL = 1.25 / IMAGE_BYTES_PER_TAIL_BYTE;

    private final Folder folder;
    private final Identity identity;
    private final PagePool pool;
    private final long minTailBytes;
    private final Tail tail;
    private volatile long imageBytes;
    private volatile boolean markedAsStandby;

    /** Whether an earlier process had marked the copy as a standby, and about how much memory its image would take. */
    record Glance(boolean wasStandby, long memoryBytes) {}

    private record Description(Identity identity, StateImage.Outline state, MemoryCopy.Standing journal) {}

    DiskCopy(Folder folder, Identity identity, PagePool pool, long minTailBytes) {
        this.identity = identity;
        this.folder = folder;
        this.pool = pool;
        this.minTailBytes = minTailBytes;
        this.tail = new Tail(folder, identity, minTailBytes);
    }

    Anchor end() {
        return tail.end();
    }

    long tailBytes() {
        return tail.bytes();
    }

    /** Returns how many bytes of records are enough for a new image. */
    long tailLimit() {
        return Math.max(minTailBytes, imageBytes / IMAGE_BYTES_PER_TAIL_BYTE);
    }

    boolean hasImage() {
        return imageBytes > 0;
    }

    /** Returns the size of the image and the tail, which is also about how much memory the copy would take. */
    long bytes() {
        return imageBytes + tail.bytes();
    }

    /** Finds out what is on the disk. */
    void survey() {
        read((_, _) -> {}, _ -> {});
    }

    /** Fills an empty copy with all that is on the disk. */
    void loadInto(MemoryCopy copy, Consumer<ChainedRecord> replay) {
        read(
                (description, pages) -> {
                    copy.state().load(description.state(), pages);
                    copy.startFromImage(
                            description.state().window(), description.state().floor(), description.journal());
                },
                replay);
    }

    /** Adds a record if it is the one that follows {@link #end}. */
    void append(ChainedRecord record) {
        tail.append(record);
    }

    /** Tells whether this process has set the mark. It does not use the disk. */
    boolean isMarkedAsStandby() {
        return markedAsStandby;
    }

    /** Returns nothing unless there is an image. */
    Optional<Glance> glance() {
        List<String> names = folder.names();
        if (!names.contains(IMAGE)) {
            return Optional.empty();
        }
        try (Folder.File file = folder.open(IMAGE)) {
            return Optional.of(new Glance(names.contains(STANDBY_MARK), file.size()));
        }
    }

    void markAsStandby(boolean standby) {
        markedAsStandby = standby;
        if (standby) {
            folder.open(STANDBY_MARK).close();
        } else {
            folder.delete(STANDBY_MARK);
        }
    }

    Folder.File openDraft() {
        folder.delete(DRAFT);
        return folder.open(DRAFT);
    }

    /** Makes a draft, whose pages have all been written, the image. */
    void finishDraft(Folder.File draft, StateImage image, MemoryCopy.Standing standing) {
        image.pages().finish(folder, draft, DESCRIPTION.encode(new Description(identity, image.outline(), standing)));
        folder.rename(DRAFT, IMAGE);
        imageBytes = draft.size();
        tail.restartAt(standing.anchor());
    }

    void deleteDraft() {
        folder.delete(DRAFT);
    }

    /**
     * Deletes the image and the tail, and leaves the spilled pages, which a copy in memory may be using. This copy is empty
     * afterwards even if the disk refuses. What is left there is checked like any other file, if it is ever read again.
     */
    void deleteImage() {
        imageBytes = 0;
        tail.delete();
        folder.delete(IMAGE);
    }

    /** Like {@link #deleteImage}, for every file. No copy in memory may still be using one. */
    void delete() {
        markedAsStandby = false;
        deleteImage();
        folder.names().forEach(folder::delete);
    }

    private void read(BiConsumer<Description, ImageFile.Reader> imageHandler, Consumer<ChainedRecord> recordHandler) {
        Anchor start = Anchor.EMPTY;
        imageBytes = 0;
        if (folder.names().contains(IMAGE)) {
            try (Folder.File file = folder.open(IMAGE)) {
                ImageFile.Reader pages = ImageFile.Reader.open(file, pool)
                        .filter(reader -> DESCRIPTION.isCurrent(reader.description()))
                        .orElseThrow(() -> new DamagedCopy("Its image is cut short, damaged or of another format"));
                Description description = DESCRIPTION.decode(pages.description());
                identity.require(description.identity());
                imageHandler.accept(description, pages);
                start = description.journal().anchor();
                imageBytes = file.size();
            }
        }
        tail.read(start, recordHandler);
    }
}
