package dev.windlass.engine.platform;

import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Where a node keeps its local copies of partitions. */
public interface Disk {
    /** The name of the file in a partition's folder that is loaded into memory. */
    String IMAGE = "image";

    /** Returns the partitions that had any files when this process started. It does not block. */
    Set<Integer> partitionsAtStart();

    /** Returns a partition's files. It does not block. */
    Folder folderOf(int partition);

    /** Returns the room on the disk. It does not block. */
    Space space();

    /**
     * Writes and syncs at least so many dummy bytes, to show how fast the disk is. Any thread may call this. The future
     * never fails, and calls that overlap may share one write.
     */
    CompletableFuture<Void> probe(int bytes);

    /** Tells whether some call to the disk, by any part of the node, has not returned for seconds. It does not block. */
    boolean hasHungCall();

    /**
     * The room on the whole disk, which the copies share with the ledgers.
     *
     * @param device the same for nodes that share a disk
     * @param freeBytes what can be written before the disk counts as full
     * @param copyBytes all files in the partitions' folders, whether or not this process has read them
     */
    record Space(long device, long freeBytes, long ledgerBytes, long copyBytes) {

        /** Tells whether the two differ only in free space, and by at most a thousandth of it. */
        public boolean isNear(Space other) {
            return ledgerBytes == other.ledgerBytes
                    && copyBytes == other.copyBytes
                    && Math.abs(freeBytes - other.freeBytes) <= freeBytes / 1_000;
        }
    }
}
