package dev.windlass.engine.replica;

import dev.windlass.engine.platform.Disk;

/**
 * When local copies may take room on the disk. They only save time, so they are deleted well before the ledgers need
 * it. The limits are shares of what the ledgers have and could have.
 */
public enum CacheRoom {
    /**
     * An owner's snapshot when its standby has one too, or a copy that is not kept up to date. It only shortens a
     * node's return after a restart.
     */
    SPARE(0.3, 0.2),

    /** A copy that a failover, or a start of all nodes, would wait for. */
    NEEDED(0.12, 0.07);

    private final double freeToWrite;
    private final double freeToKeep;

    CacheRoom(double freeToWrite, double freeToKeep) {
        this.freeToWrite = freeToWrite;
        this.freeToKeep = freeToKeep;
    }

    /** Tells whether a disk has room for that many further bytes of such copies. */
    public boolean takes(Disk.Space space, long bytes) {
        return leaves(space, freeToWrite, bytes);
    }

    boolean keeps(Disk.Space space) {
        return keepsBeside(space, 0);
    }

    boolean keepsBeside(Disk.Space space, long bytes) {
        return leaves(space, freeToKeep, bytes);
    }

    private static boolean leaves(Disk.Space space, double share, long bytes) {
        return space.freeBytes() - bytes > share * (space.freeBytes() + space.ledgerBytes());
    }
}
