package dev.windlass.engine.budget;

/**
 * What a partition's state takes on the node that has it loaded.
 *
 * @param spilledBytes its old values, archives and sets, which are on the disk
 * @param rows of its table or archive that is nearest to its {@code rowLimit}, which is 0 if it is not known
 * @param setsBytes the runs of its sets, which are now and then written anew as a whole
 * @param freeBytes the part of its pages that removed keys have left for new ones
 */
public record Footprint(
        int partition, long pageBytes, long spilledBytes, long rows, long rowLimit, long setsBytes, long freeBytes) {
    public Footprint(int partition, long pageBytes, long spilledBytes) {
        this(partition, pageBytes, spilledBytes, 0, 0);
    }

    public Footprint(int partition, long pageBytes, long spilledBytes, long rows, long rowLimit) {
        this(partition, pageBytes, spilledBytes, rows, rowLimit, 0, 0);
    }

    /** Returns the part of its pages that new keys cannot use. */
    public long takenBytes() {
        return Math.max(0, pageBytes - freeBytes);
    }
}
