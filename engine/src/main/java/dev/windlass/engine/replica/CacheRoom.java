package dev.windlass.engine.replica;

import dev.windlass.engine.platform.Disk;

/**
 * When local copies may take room on the disk. They only save time, so they go well before the ledgers need it: first the
 * standbys, and then the owners' images. The limits are shares of what the ledgers have and could have.
 */
public record CacheRoom(Disk disk) {
    private static final double FREE_TO_WRITE = 0.15;
    private static final double FREE_TO_KEEP_STANDBYS = 0.1;
    private static final double FREE_TO_KEEP_IMAGES = 0.07;

    /** Tells whether a disk has room for a further standby of that size. */
    public static boolean takesStandby(Disk.Space space, long bytes) {
        return leaves(space, FREE_TO_WRITE, bytes);
    }

    boolean takes(long bytes) {
        return takesStandby(disk.space(), bytes);
    }

    boolean keepsStandbys() {
        return leaves(disk.space(), FREE_TO_KEEP_STANDBYS, 0);
    }

    boolean keepsImages() {
        return leaves(disk.space(), FREE_TO_KEEP_IMAGES, 0);
    }

    private static boolean leaves(Disk.Space space, double share, long bytes) {
        return space.freeBytes() - bytes > share * (space.freeBytes() + space.ledgerBytes());
    }
}
