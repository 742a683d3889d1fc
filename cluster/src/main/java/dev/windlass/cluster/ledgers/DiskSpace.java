package dev.windlass.cluster.ledgers;

import java.io.File;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * Decides when the disk is full. The limit is in bytes and not a share of the disk, since a large disk that is 95% full
 * has plenty of room.
 *
 * @param reserveBytes is kept free, for flushing what has been confirmed, for sealing, for compaction and for ZooKeeper
 */
public record DiskSpace(LongSupplier freeBytes, long reserveBytes) {
    private static final long MAX_RESERVE_BYTES = 512L << 20;

    public static DiskSpace of(Path directory) {
        File file = directory.toFile();
        return new DiskSpace(file::getUsableSpace, Math.min(MAX_RESERVE_BYTES, file.getTotalSpace() / 4));
    }

    /** The files being written cannot be freed, so on a small disk they must be small, or it would stay full. */
    long fileMib() {
        return Math.max(2, (reserveBytes >> 20) / 16);
    }

    /** Returns what can be written before the disk is full. */
    public long spareBytes() {
        return Math.max(0, freeBytes.getAsLong() - reserveBytes);
    }

    boolean isFull() {
        return freeBytes.getAsLong() < reserveBytes;
    }

    /** Sealing writes a few entries again, and must come before a ledger can be read and then deleted. */
    boolean hasRoomToSeal() {
        return freeBytes.getAsLong() >= reserveBytes / 8;
    }
}
