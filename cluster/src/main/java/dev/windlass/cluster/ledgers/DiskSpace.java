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
        return new DiskSpace(
                new Gauge(file::getUsableSpace, System::nanoTime),
                Math.min(MAX_RESERVE_BYTES, file.getTotalSpace() / 4));
    }

    /**
     * Returns the size at which the store's write-ahead journal is emptied. A start after a crash must have room to
     * write its entries again.
     */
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

    /**
     * Tells whether there is room to seal a ledger, which may use most of the reserve. Sealing rewrites a few entries, and a ledger
     * cannot be read and deleted before it is sealed.
     */
    boolean hasRoomToSeal() {
        return freeBytes.getAsLong() >= reserveBytes / 8;
    }

    /**
     * Caches the disk's free space, which a bookie asks for before each entry. A reading is reused for 100 ms if it shows at least 4
     * GiB, since no disk fills that so quickly.
     */
    static final class Gauge implements LongSupplier {
        static final long AMPLE_BYTES = 4L << 30;
        static final long LIFE_NANOS = 100_000_000;

        private final LongSupplier freeBytes;
        private final LongSupplier nanos;
        private volatile Reading last = new Reading(0, 0);

        private record Reading(long bytes, long atNanos) {}

        Gauge(LongSupplier freeBytes, LongSupplier nanos) {
            this.freeBytes = freeBytes;
            this.nanos = nanos;
        }

        @Override
        public long getAsLong() {
            long now = nanos.getAsLong();
            Reading reading = last;
            if (reading.bytes() < AMPLE_BYTES || now - reading.atNanos() >= LIFE_NANOS) {
                reading = new Reading(freeBytes.getAsLong(), now);
                last = reading;
            }
            return reading.bytes();
        }
    }
}
