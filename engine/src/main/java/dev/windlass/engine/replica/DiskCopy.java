package dev.windlass.engine.replica;

import static dev.windlass.engine.platform.Disk.IMAGE;

import dev.windlass.engine.page.DamagedCopy;
import dev.windlass.engine.page.ImageFile;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Folder;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.state.StateImage;
import dev.windlass.engine.wire.StoredFormat;
import java.io.UncheckedIOException;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * A partition's state on this node's disk: a snapshot, or <em>image</em>, as of a published window, and the spilled
 * pages that it refers to. The journal has all that came later.
 *
 * <p>Methods that use the disk are for compute threads, one at a time. They may throw {@link UncheckedIOException}, and
 * those that read {@link DamagedCopy}.
 */
final class DiskCopy {
    private static final StoredFormat<Description> DESCRIPTION =
            new StoredFormat<>("image", Description.class, "ImageDescription", 12);

    /**
     * The format of release 0.3.0's images, which still read the same way. Today's have a higher version, since that
     * release would overlook their packed history of older windows.
     */
    private static final StoredFormat<Description> EARLIER_DESCRIPTION =
            new StoredFormat<>("image", Description.class, "ImageDescription", 11);

    private static final String DRAFT = "image.draft";

    /** An empty file, which is there while this node is the partition's standby. */
    private static final String STANDBY_MARK = "standby";

    private final Folder folder;
    private final Identity identity;
    private final PagePool pool;
    private volatile Image image = Image.NONE;
    private volatile boolean markedAsStandby;

    /**
     * What is known of an image without its rows.
     *
     * @param journalBytes how many of the journal's bytes it covers
     * @param memoryBytes about what it takes when it is loaded
     */
    record Image(Anchor end, long window, long journalBytes, long fileBytes, long memoryBytes) {
        static final Image NONE = new Image(Anchor.EMPTY, CarriedState.NO_WINDOW, 0, 0, 0);

        boolean exists() {
            return fileBytes > 0;
        }
    }

    private record Description(
            Identity identity, StateImage.Outline state, MemoryCopy.Standing journal, long memoryBytes) {
        Image inFileOf(long bytes) {
            return new Image(journal.anchor(), state.window(), journal.journalBytes(), bytes, memoryBytes);
        }
    }

    DiskCopy(Folder folder, Identity identity, PagePool pool) {
        this.identity = identity;
        this.folder = folder;
        this.pool = pool;
    }

    /** Returns the image that was last read or written. It does not use the disk. */
    Image image() {
        return image;
    }

    /** Finds out what is on the disk. */
    void survey() {
        read((_, _) -> {});
    }

    /** Fills an empty copy with the image, if there is one. */
    void loadInto(MemoryCopy copy) {
        read((description, pieces) -> {
            copy.state().load(description.state(), pieces);
            copy.startFromImage(
                    description.state().window(), description.state().floor(), description.journal());
        });
    }

    /** Tells whether this process has created the {@link #STANDBY_MARK} file. It does not use the disk. */
    boolean isMarkedAsStandby() {
        return markedAsStandby;
    }

    boolean hasStandbyMark() {
        return folder.names().contains(STANDBY_MARK);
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

    /** Turns a draft file, whose pieces have all been written, into the current image. */
    void finishDraft(Folder.File draft, StateImage state, MemoryCopy.Standing standing, long memoryBytes) {
        Description description = new Description(identity, state.outline(), standing, memoryBytes);
        state.pieces().finish(folder, draft, DESCRIPTION.encode(description));
        folder.rename(DRAFT, IMAGE);
        image = description.inFileOf(draft.size());
    }

    void deleteDraft() {
        folder.delete(DRAFT);
    }

    /**
     * Deletes the image, and leaves the spilled pages, which a copy in memory may be using. This copy is empty
     * afterwards even if the disk refuses. What is left there is checked like any other file, if it is ever read again.
     */
    void deleteImage() {
        image = Image.NONE;
        folder.delete(IMAGE);
    }

    /** Like {@link #deleteImage}, for every file. No copy in memory may still be using one. */
    void delete() {
        markedAsStandby = false;
        deleteImage();
        folder.names().forEach(folder::delete);
    }

    private void read(BiConsumer<Description, ImageFile.Reader> handler) {
        image = Image.NONE;
        if (folder.names().contains(IMAGE)) {
            try (Folder.File file = folder.open(IMAGE)) {
                ImageFile.Reader pieces = ImageFile.Reader.open(file, pool).orElseThrow(DiskCopy::unreadable);
                Description description = Stream.of(DESCRIPTION, EARLIER_DESCRIPTION)
                        .filter(format -> format.isCurrent(pieces.description()))
                        .findFirst()
                        .orElseThrow(DiskCopy::unreadable)
                        .decode(pieces.description());
                identity.require(description.identity());
                handler.accept(description, pieces);
                image = description.inFileOf(file.size());
            }
        }
    }

    private static DamagedCopy unreadable() {
        return new DamagedCopy("Its image is cut short, damaged or of another format");
    }
}
