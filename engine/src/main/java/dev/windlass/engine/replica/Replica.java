package dev.windlass.engine.replica;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Limit;
import dev.windlass.engine.budget.Footprint;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.log.JournalView;
import dev.windlass.engine.log.Logged;
import dev.windlass.engine.log.Span;
import dev.windlass.engine.page.DamagedCopy;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Folder;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.read.QueryQueue;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.state.StateImage;
import dev.windlass.engine.state.Version;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this node has of one partition's state: a {@link DiskCopy}, and perhaps a {@link MemoryCopy}.
 *
 * <p>It is for the one fiber that {@linkplain #use uses} it. Each step on a compute thread leaves it consistent, so that
 * fiber may be cancelled at any wait, and the next goes on from there.
 */
public final class Replica {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

    /** After the disk has refused something, it is left alone for this long. */
    private static final long DISK_REST_MILLIS = 10_000;

    private final NodeContext node;
    private final Fibers fibers;
    private final int partition;
    private final Folder folder;
    private final PagePool pages;
    private final CacheRoom room;
    private final DiskCopy disk;
    private final Permits user;
    private volatile @Nullable MemoryCopy memory;
    private volatile long diskRestsUntil = Long.MIN_VALUE;
    private boolean surveyed;
    private boolean restoring;

    /** Whether the disk copy is known to come from this very journal. */
    private boolean matched;

    /** Whether the files must be deleted before anything else is done. */
    private volatile boolean condemned;

    private long lastImageTry = CarriedState.NO_WINDOW;
    private long spilledBytes;

    /** As this node last heard it as a standby. */
    private volatile Footprint atOwner;

    Replica(NodeContext node, int partition) {
        this.node = node;
        this.fibers = node.fibers();
        this.partition = partition;
        this.folder = node.platform().disk().folderOf(partition);
        this.pages = node.platform().pages().newAccount();
        this.room = new CacheRoom(node.platform().disk());
        this.atOwner = new Footprint(partition, 0, 0);
        this.disk = new DiskCopy(folder, pages, node.tuning().segmentBytes());
        this.user = new Permits(fibers, 1);
    }

    /** Runs an action once no other fiber uses this replica. */
    public void use(Runnable action) {
        user.hold(action);
    }

    /** Returns the copy in memory. Any fiber may ask it about the windows that it knows to be published. */
    public Optional<MemoryCopy> memory() {
        return Optional.ofNullable(memory).filter(_ -> matched);
    }

    /** Brings the state to the journal's end in memory, from whatever this node has. It adds nothing to the disk copy. */
    public MemoryCopy restore(JournalView journal) {
        long start = fibers.now();
        boolean wasInMemory = memory != null;
        MemoryCopy copy = load(journal);
        long loaded = fibers.now();
        long[] bytesRead = {0};
        journal.read(after(copy.end()), records -> {
            records.forEach(record -> bytesRead[0] += record.bytes().length);
            fibers.compute(1, () -> records.forEach(record -> replay(copy, record)));
            return true;
        });
        LOG.info(
                "Partition {} is restored: {}, and {} KiB of its journal in {} ms",
                partition,
                wasInMemory
                        ? "from memory"
                        : "with " + (disk.bytes() >> 20) + " MiB from the disk in " + (loaded - start) + " ms",
                bytesRead[0] >> 10,
                fibers.now() - loaded);
        copy.noteCheckpoint(Anchor.checkpointOf(journal));
        restoring = false;
        return copy;
    }

    /**
     * Like {@link #restore}, while the journal has a writer. It keeps the disk copy up as far as that is worth it.
     *
     * @param published the last window that was published when the journal had that end
     */
    void followInMemory(JournalView journal, long published) {
        MemoryCopy copy = load(journal);
        boolean extendsTail = isOnDisk(journal) && hasRoomInTail();
        boolean diskIsBehind = extendsTail && disk.end().position() < copy.end().position();
        Anchor[] previous = {diskIsBehind ? disk.end() : copy.end()};
        journal.read(after(previous[0]), records -> {
            fibers.compute(
                    1,
                    () -> records.forEach(record -> {
                        if (extendsTail && hasRoomInTail()) {
                            takeOnDisk(previous[0], record);
                        }
                        if (previous[0].equals(copy.end())) {
                            replay(copy, record);
                        }
                        previous[0] = Anchor.after(record);
                    }));
            return true;
        });
        fibers.compute(1, () -> copy.applyHeldThrough(Version.endOf(published)));
        copy.noteCheckpoint(Anchor.checkpointOf(journal));
        settle(published);
    }

    /**
     * Adds the journal's new records to the disk copy, and tells whether that has reached the end. It stops where the tail
     * becomes long, so that a long journal goes into an image without lying on the disk first.
     */
    boolean followOnDisk(JournalView journal) {
        deleteIfCondemned();
        if (!surveyed) {
            readDisk(disk::survey);
        }
        requireInJournal(disk.end(), journal);
        boolean wasLong = disk.tailBytes() > disk.tailLimit();
        Anchor[] previous = {disk.end()};
        return hasRoomOnDisk()
                && isOnDisk(journal)
                && journal.read(after(disk.end()), records -> {
                    fibers.compute(
                            1,
                            () -> records.forEach(record -> {
                                takeOnDisk(previous[0], record);
                                previous[0] = Anchor.after(record);
                            }));
                    boolean written =
                            disk.end().position() >= records.getLast().span().end();
                    return written && hasRoomOnDisk() && (wasLong || disk.tailBytes() <= disk.tailLimit());
                });
    }

    /** Notes that the state in memory holds all of a published window, and frees what it no longer needs in memory. */
    public void settle(long published) {
        MemoryCopy copy = Objects.requireNonNull(memory);
        long horizon = published - node.settings().keptWindows();
        copy.extents().expireThrough(horizon);
        fibers.compute(1, () -> {
            onDisk(() -> copy.state().forgetBefore(horizon));
            copy.state().forgetChecks();
            spill(copy);
            copy.measure();
            spilledBytes = copy.state().spilledBytes();
            if (disk.bytes() > 0 && !room.keepsImages()) {
                onDisk(disk::deleteImage);
                lastImageTry = CarriedState.NO_WINDOW;
            }
        });
        copy.notePublished(published);
    }

    /** Returns what the state takes while it is in memory. */
    public Footprint footprint() {
        return new Footprint(partition, pages.usedBytes(), spilledBytes);
    }

    /** Tells whether a new image would save a restore enough. If the state is not in memory, this is a guess. */
    public boolean wantsImage(JournalView journal, long published) {
        MemoryCopy copy = memory;
        boolean longTail = (copy == null ? disk.tailBytes() : copy.settledBytes()) > disk.tailLimit();
        return surveyed && published > lastImageTry && (longTail || !isOnDisk(journal)) && hasRoomOnDisk();
    }

    /** Replaces the disk copy with an image of the last window that has been {@linkplain #settle settled}. */
    public void writeImage() {
        MemoryCopy copy = Objects.requireNonNull(memory);
        MemoryCopy.Standing standing = copy.standing();
        // Without a record, nothing would tell this image from one of another backup of the same window.
        if (!(standing.anchor() instanceof Anchor.After)) {
            lastImageTry = copy.published();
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
                more = fibers.compute(
                        () -> image.pages().writeSome(draft[0], node.tuning().limit(Limit.IMAGE_SLICE_BYTES)));
            }
            fibers.compute(1, () -> disk.finishDraft(draft[0], image, standing));
            copy.noteImage(coveredBytes);
            lastImageTry = image.outline().window();
        } catch (UncheckedIOException e) {
            restDisk(e);
            fibers.compute(1, () -> onDisk(disk::deleteDraft));
        } finally {
            if (draft[0] != null) {
                draft[0].close();
            }
        }
    }

    /** Like {@link #writeImage}, for state that no window waits for. An index that grew in the tail's replay would triple its time. */
    void writeImageWithRoomForTail() {
        CarriedState state = Objects.requireNonNull(memory).state();
        fibers.compute(1, () -> state.makeRoom(DiskCopy.GROWTH_IN_A_TAIL));
        writeImage();
    }

    /** Frees the memory, without waiting. */
    public void unload() {
        MemoryCopy copy = memory;
        memory = null;
        if (copy != null) {
            close(copy);
        }
    }

    /** Frees the memory before it returns. */
    void unloadAndWait() {
        MemoryCopy copy = memory;
        unload();
        if (copy != null) {
            fibers.compute(1, copy.state()::close);
        }
    }

    /** Drops all that this node has of the partition. */
    void delete() {
        unload();
        condemned = true;
        lastImageTry = CarriedState.NO_WINDOW;
        fibers.compute(1, () -> {
            try {
                disk.delete();
            } catch (UncheckedIOException | DamagedCopy e) {
                throw EngineException.unavailable(
                        "Cannot delete the local copy of partition " + partition + ": " + e.getMessage());
            }
        });
        condemned = false;
        surveyed = true;
        matched = true;
    }

    void expectRestore() {
        restoring = true;
    }

    /** Tells whether an owner has yet to bring the state to the journal's end. */
    boolean isRestoring() {
        return restoring;
    }

    void noteOwners(Footprint footprint) {
        atOwner = footprint;
    }

    /** Returns about how much memory the state would take if it were loaded. */
    long memoryBytes() {
        return atOwner.pageBytes() > 0 ? atOwner.pageBytes() : disk.bytes();
    }

    long imageAndTailBytes() {
        return disk.bytes();
    }

    /** Returns about how large a standby's files are. Spilled pages lie in sparse files, so the disk cannot tell. */
    long standbyBytes() {
        return disk.bytes() + (hasSpilled() ? atOwner.spilledBytes() : 0);
    }

    /** Tells whether a whole further image may be written. */
    boolean hasRoomOnDisk() {
        long imageBytes = memory == null ? memoryBytes() : pages.usedBytes();
        return !diskRests() && room.takes(imageBytes + (hasSpilled() ? 0 : atOwner.spilledBytes()));
    }

    private boolean hasSpilled() {
        return memory != null || disk.hasImage();
    }

    /** Tells whether the journal goes on from the disk copy. */
    boolean isOnDisk(JournalView journal) {
        return disk.end().isIn(journal);
    }

    private boolean diskRests() {
        return fibers.now() < diskRestsUntil;
    }

    /**
     * A copy takes a record only if it ends at the one that was read before it, and so never has a gap. Positions cannot show
     * that, since the pieces of a torn record may lie between two records.
     */
    private void takeOnDisk(Anchor previous, Logged record) {
        if (previous.equals(disk.end())) {
            onDisk(() -> disk.append(record));
        }
    }

    private boolean hasRoomInTail() {
        return disk.tailBytes() <= 2 * disk.tailLimit() && hasRoomOnDisk();
    }

    /** Returns a copy in memory from which the journal goes on. */
    private MemoryCopy load(JournalView journal) {
        deleteIfCondemned();
        if (memory == null) {
            readDisk(this::loadFromDisk);
        }
        MemoryCopy copy = memory;
        if (copy != null) {
            requireInJournal(copy.end(), journal);
        }
        if (memory == null) {
            loadCheckpoint(journal);
        }
        return Objects.requireNonNull(memory);
    }

    private void loadFromDisk() {
        MemoryCopy copy = newCopy();
        try {
            disk.loadInto(copy, record -> replay(copy, record));
            memory = copy;
        } finally {
            if (memory == null) {
                copy.state().close();
            }
        }
    }

    private void loadCheckpoint(JournalView journal) {
        long window = Anchor.checkpointOf(journal);
        MemoryCopy copy = newCopy();
        try {
            if (window != Anchor.NO_CHECKPOINT) {
                journal.readAttachment(
                        new Attachment.Checkpoint(window), pages -> fibers.compute(1, () -> apply(copy, pages)));
                fibers.compute(1, () -> copy.state().forgetBefore(window));
                copy.startFromCheckpoint(window);
            }
            memory = copy;
        } finally {
            if (memory == null) {
                close(copy);
            }
        }
    }

    private void apply(MemoryCopy copy, List<Logged> checkpointPages) {
        checkpointPages.forEach(page -> copy.state().apply(StateRecord.CHECKPOINT_PAGE.decode(page.bytes()), 0));
        spill(copy);
    }

    private void replay(MemoryCopy copy, Logged record) {
        copy.replay(record);
        spill(copy);
    }

    private void spill(MemoryCopy copy) {
        onDisk(() -> {
            boolean more = !diskRests();
            while (more) {
                more = copy.state().spill();
            }
        });
    }

    private MemoryCopy newCopy() {
        CarriedState state = new CarriedState(
                node.catalog().job(), partition, node.settings().partitions(), pages, folder);
        var _ = state.damage().thenRun(() -> condemned = true);
        return new MemoryCopy(state, new QueryQueue(state, node.platform().scheduler()));
    }

    /** A step or a query may still hold the state, and a fiber must not wait for its monitor. */
    private void close(MemoryCopy copy) {
        copy.state().retire();
        var _ = node.platform().scheduler().compute(copy.state()::close);
    }

    private void readDisk(Runnable reading) {
        try {
            fibers.compute(1, reading);
            surveyed = true;
        } catch (DamagedCopy | UncheckedIOException e) {
            drop("cannot be used: " + e.getMessage());
        }
    }

    /** Drops a copy that ends at an anchor, unless the journal goes on from there. */
    private void requireInJournal(Anchor end, JournalView journal) {
        if (matched ? end.isIn(journal) : end.matches(journal)) {
            matched = true;
        } else if (end.equals(Anchor.EMPTY)) {
            delete();
        } else {
            drop("ends at a record that the journal does not have");
        }
    }

    private void deleteIfCondemned() {
        if (condemned) {
            drop("is damaged");
        }
    }

    private void drop(String why) {
        LOG.info("The local copy of partition {} {}. It is made again from the ledgers", partition, why);
        delete();
    }

    /** Does something that the disk may refuse without harm, and tells whether it was done. */
    private boolean onDisk(Runnable writing) {
        try {
            writing.run();
            return true;
        } catch (UncheckedIOException e) {
            restDisk(e);
            return false;
        }
    }

    private void restDisk(UncheckedIOException cause) {
        LOG.debug("The local copy of partition {} falls behind: {}", partition, cause.getMessage());
        diskRestsUntil = fibers.now() + DISK_REST_MILLIS;
    }

    private static Span after(Anchor anchor) {
        return new Span(anchor.position(), Long.MAX_VALUE);
    }
}
