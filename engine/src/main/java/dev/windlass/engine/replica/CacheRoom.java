package dev.windlass.engine.replica;

import dev.windlass.engine.platform.Disk;

/**
 * When local copies may take room on the disk. They only save time, so they go well before the ledgers need it: first the
 * standbys, and then the owners' images. The limits are shares of what the ledgers have and could have.
 */
record CacheRoom(Disk disk) {
    private static final double FREE_TO_WRITE = 0.15;
    private static final double FREE_TO_KEEP_STANDBYS = 0.1;
    private static final double FREE_TO_KEEP_IMAGES = 0.07;

    boolean takes(long bytes) {
        return leaves(FREE_TO_WRITE, bytes);
    }

    boolean keepsStandbys() {
        return leaves(FREE_TO_KEEP_STANDBYS, 0);
    }

    boolean keepsImages() {
        return leaves(FREE_TO_KEEP_IMAGES, 0);
    }

    private boolean leaves(double share, long bytes) {
        Disk.Space space = disk.space();
        return space.freeBytes() - bytes > share * (space.freeBytes() + space.ledgerBytes());
    }
}
