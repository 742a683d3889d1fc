package dev.windlass.engine.replica;

import dev.windlass.engine.Tuning;
import dev.windlass.engine.budget.Footprint;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Disk;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.state.Fullness;
import java.io.UncheckedIOException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How much one replica takes in memory and on the disk, and whether the disk may be given more of it now. */
final class ReplicaSpace {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaSpace.class);

    /** After a write to the disk has failed, no optional writes are tried for this long. */
    private static final long DISK_REST_MILLIS = 10_000;

    /**
     * The most that is moved to disk in one step. A step that filled the disk would cost the node its partitions, which frees the
     * room and brings them back, in an endless cycle.
     */
    private static final long SPILL_STEP_BYTES = 8 << 20;

    private final Fibers fibers;
    private final int partition;
    private final PagePool pages;
    private final DiskCopy disk;
    private final Disk device;
    private final BooleanSupplier hasStandby;
    private final Supplier<ReplicaState> state;
    private volatile long diskRestsUntil = Long.MIN_VALUE;
    private volatile long spilledBytes;
    private volatile long setsBytes;
    private volatile long freeBytes;
    private volatile Fullness fullness = Fullness.NONE;

    /** The partition's footprint at its owner, as this node last heard it while it was a standby. */
    private volatile Footprint atOwner;

    ReplicaSpace(NodeContext node, int partition, PagePool pages, DiskCopy disk, Supplier<ReplicaState> state) {
        this.fibers = node.fibers();
        this.partition = partition;
        this.pages = pages;
        this.disk = disk;
        this.device = node.platform().disk();
        this.hasStandby = () -> node.tuning().standbys() != Tuning.Standbys.NONE
                && node.lineup().count() > 1;
        this.state = state;
        this.atOwner = new Footprint(partition, 0, 0);
    }

    /** Returns what the state takes while it is in memory. */
    Footprint footprint() {
        Fullness fullest = fullness;
        return new Footprint(
                partition, pages.usedBytes(), spilledBytes, fullest.rows(), fullest.limit(), setsBytes, freeBytes);
    }

    void noteOwners(Footprint footprint) {
        atOwner = footprint;
    }

    /** Returns about how much memory the state would take if it were loaded. */
    long memoryBytes() {
        return atOwner.pageBytes() > 0 ? atOwner.pageBytes() : disk.image().memoryBytes();
    }

    /**
     * Tells whether this copy's image is dispensable, because this node is the owner and a standby has the image that a
     * failover would use.
     */
    boolean isSpare() {
        return state.get() == ReplicaState.OWNED && hasStandby.getAsBoolean();
    }

    /** Tells whether a whole further image may be written. None is larger than its state in memory. */
    boolean hasRoomOnDisk() {
        long imageBytes = state.get().isInMemory() ? pages.usedBytes() : memoryBytes();
        return !diskRests() && room().takes(device.space(), imageBytes + (hasSpilled() ? 0 : atOwner.spilledBytes()));
    }

    /** Tells whether the disk has room for a merge's output beside its inputs. Afterwards the merge frees at least as much. */
    boolean hasRoomToMerge(long bytes) {
        return !diskRests() && CacheRoom.NEEDED.keepsBeside(device.space(), bytes);
    }

    boolean keepsImage() {
        return room().keeps(device.space());
    }

    /** Tells whether a standby has files whose room the ledgers need. */
    boolean crowdsLedgers() {
        return hasSpilled() && !keepsImage();
    }

    /**
     * Moves what is seldom read from memory to the disk, but leaves the last room to the ledgers. An owner cannot free
     * spilled files, and on a full disk it would lose its partitions. For compute threads.
     */
    void spill(MemoryCopy copy) {
        tryOnDisk(() -> {
            boolean more = !diskRests();
            while (more
                    && CacheRoom.NEEDED.keepsBeside(device.space(), Math.min(pages.usedBytes(), SPILL_STEP_BYTES))) {
                more = copy.state().spill(copy.finishedThrough());
            }
        });
        spilledBytes = copy.state().spilledBytes();
        setsBytes = copy.state().sets().bytes();
        fullness = copy.state().fullness();
        freeBytes = copy.state().freeBytes();
    }

    /** Runs an optional write. If it fails, that does no harm, and the disk is left alone for a while. */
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

    private CacheRoom room() {
        return isSpare() ? CacheRoom.SPARE : CacheRoom.NEEDED;
    }

    private boolean hasSpilled() {
        return state.get().isInMemory() || disk.image().exists();
    }

    private boolean diskRests() {
        return fibers.now() < diskRestsUntil;
    }
}
