package dev.windlass.engine.ingest;

import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.protocol.NodeContext;
import java.util.function.IntSupplier;

/** The memory that all partitions of a node share for idempotency keys, and the rate of new keys that it has room for. */
final class KeyRoom {
    private static final int PAGE_BYTES_PER_FILTER_BYTE = 4;
    private static final int HEAP_PER_RECENT_BYTE = 8;

    /**
     * Recent verdicts are moved from the heap to a stored {@link Run} once they fill a quarter of their room, because
     * moving takes time.
     */
    private static final int ROOM_PER_MOVED_BYTE = 4;

    /**
     * A partition also moves its recent verdicts to storage once they take 1/32 of a journal segment: about 2,000 by
     * default. A restore reads a record for each that is not moved.
     */
    private static final int SEGMENT_PER_MOVED_BYTE = 32;

    /**
     * The memory that is planned for each key: 2.5 bytes of Bloom filter, and as much again for runs that outlive the
     * key, part-filled pages and a lost node's share.
     */
    private static final int BYTES_PER_KEY = 5;

    private static final long MIN_KEYS_PER_SECOND = 500;
    private static final long MAX_KEYS_PER_SECOND = 1_000_000;

    private final NodeContext node;
    private final PagePool pool;
    private final IntSupplier partitions;
    private final long filterRoom;
    private final KeyRate rate;
    private final Permits merging;
    private long filterBytes;

    /** {@code partitions} counts those whose input this node has open. */
    KeyRoom(NodeContext node, IntSupplier partitions) {
        this.node = node;
        this.pool = node.platform().pages();
        this.partitions = partitions;
        this.filterRoom = Math.min(node.tuning().filterBytes(), pool.capacityBytes() / PAGE_BYTES_PER_FILTER_BYTE);
        long seconds = Math.max(1, node.settings().keyRetention().toSeconds());
        this.rate = new KeyRate(
                node.fibers()::now,
                Math.clamp(filterRoom / BYTES_PER_KEY / seconds, MIN_KEYS_PER_SECOND, MAX_KEYS_PER_SECOND));
        this.merging = new Permits(node.fibers(), 1);
    }

    KeyRate rate() {
        return rate;
    }

    /** Lets one partition at a time merge runs. */
    Permits merging() {
        return merging;
    }

    /** Returns how much of the heap all recent verdicts may take. */
    long recentBytes() {
        return node.settings().memoryBytes() / HEAP_PER_RECENT_BYTE;
    }

    /** Returns how many bytes of recent verdicts a partition gathers before it stores them as a {@link Run}. */
    long recentBytesPerPartition() {
        return Math.min(
                node.tuning().segmentBytes() / SEGMENT_PER_MOVED_BYTE,
                recentBytes() / ROOM_PER_MOVED_BYTE / Math.max(1, partitions.getAsInt()));
    }

    long filterBytes() {
        return filterBytes;
    }

    boolean hasRoomForFilter(long bytes) {
        return filterBytes + inPages(bytes) <= filterRoom;
    }

    boolean isOverfull() {
        return filterBytes > filterRoom;
    }

    /** Returns an empty filter even if there is no room, since a run cannot be written without one. */
    KeyFilter takeFilter(long bytes) {
        KeyFilter filter = new KeyFilter(pool, bytes);
        filterBytes += inPages(bytes);
        return filter;
    }

    void give(KeyFilter filter) {
        filterBytes -= inPages(filter.bytes());
        filter.close();
    }

    private long inPages(long bytes) {
        return Math.ceilDiv(bytes, pool.pageBytes()) * pool.pageBytes();
    }
}
