package dev.windlass.cluster.ledgers;

import java.io.File;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * Decides when the disk is full. The limit is in bytes and not a share of the disk, since a large disk that is 95% full
 * has plenty of room.
 *
 * @param reserveBytes is kept free, for replaying the journal, for sealing and for ZooKeeper
 */
public record DiskSpace(LongSupplier freeBytes, long reserveBytes) {
    private static final long MAX_RESERVE_BYTES = 512L << 20;

    public static DiskSpace of(Path directory) {
        File file = directory.toFile();
        return new DiskSpace(file::getUsableSpace, Math.min(MAX_RESERVE_BYTES, file.getTotalSpace() / 4));
    }

    /** Returns the size at which the journal is emptied. A start after a crash must have room to write it again. */
    long journalBytes() {
        return reserveBytes / 32;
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
