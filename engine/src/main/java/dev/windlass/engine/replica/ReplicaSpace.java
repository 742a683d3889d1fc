package dev.windlass.engine.replica;

import dev.windlass.engine.budget.Footprint;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.protocol.NodeContext;
import java.io.UncheckedIOException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How much one replica takes in memory and on the disk, and whether the disk may be given more of it now. */
final class ReplicaSpace {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaSpace.class);

    /** After the disk has refused something, it is left alone for this long. */
    private static final long DISK_REST_MILLIS = 10_000;

    private final Fibers fibers;
    private final int partition;
    private final PagePool pages;
    private final DiskCopy disk;
    private final CacheRoom room;
    private final BooleanSupplier inMemory;
    private volatile long diskRestsUntil = Long.MIN_VALUE;
    private volatile long spilledBytes;

    /** As this node last heard it as a standby. */
    private volatile Footprint atOwner;

    ReplicaSpace(NodeContext node, int partition, PagePool pages, DiskCopy disk, BooleanSupplier inMemory) {
        this.fibers = node.fibers();
        this.partition = partition;
        this.pages = pages;
        this.disk = disk;
        this.room = new CacheRoom(node.platform().disk());
        this.inMemory = inMemory;
        this.atOwner = new Footprint(partition, 0, 0);
    }

    /** Returns what the state takes while it is in memory. */
    Footprint footprint() {
        return new Footprint(partition, pages.usedBytes(), spilledBytes);
    }

    void noteOwners(Footprint footprint) {
        atOwner = footprint;
    }

    /** Returns about how much memory the state would take if it were loaded. */
    long memoryBytes() {
        return atOwner.pageBytes() > 0 ? atOwner.pageBytes() : disk.bytes();
    }

    /** Returns about how large a standby's files are. It knows its own spilled pages only while it is in memory. */
    long standbyBytes() {
        return disk.bytes() + (hasSpilled() ? atOwner.spilledBytes() : 0);
    }

    /** Tells whether a whole further image may be written. */
    boolean hasRoomOnDisk() {
        long imageBytes = inMemory.getAsBoolean() ? pages.usedBytes() : memoryBytes();
        return !diskRests() && room.takes(imageBytes + (hasSpilled() ? 0 : atOwner.spilledBytes()));
    }

    boolean keepsImage() {
        return room.keepsImages();
    }

    /** Moves what is seldom read from memory to the disk, as far as that takes it. For compute threads. */
    void spill(MemoryCopy copy) {
        tryOnDisk(() -> {
            boolean more = !diskRests();
            while (more) {
                more = copy.state().spill(copy.finishedThrough());
            }
        });
        spilledBytes = copy.state().spilledBytes();
    }

    /** Does something that the disk may refuse without harm. */
    void tryOnDisk(Runnable writing) {
        try {
            writing.run();
        } catch (UncheckedIOException e) {
            restDisk(e);
        }
    }

    void restDisk(UncheckedIOException cause) {
        LOG.debug("The local copy of partition {} falls behind: {}", partition, cause.getMessage());
        diskRestsUntil = fibers.now() + DISK_REST_MILLIS;
    }

    private boolean hasSpilled() {
        return inMemory.getAsBoolean() || disk.hasImage();
    }

    private boolean diskRests() {
        return fibers.now() < diskRestsUntil;
    }
}
