package dev.windlass.engine.budget;

/**
 * What a partition's state takes on the node that has it loaded.
 *
 * @param spilledBytes its old values, archives and sets, which are on the disk
 * @param rows the rows of the table or archive that is nearest to its limit, {@code rowLimit}. That is 0 if it is not known.
 * @param setsBytes the size of its sets' files, which are rewritten as a whole now and then
 * @param freeBytes the part of its pages that removed keys have left free for new ones
 */
public record Footprint(
        int partition, long pageBytes, long spilledBytes, long rows, long rowLimit, long setsBytes, long freeBytes) {
    public Footprint(int partition, long pageBytes, long spilledBytes) {
        this(partition, pageBytes, spilledBytes, 0, 0);
    }

    public Footprint(int partition, long pageBytes, long spilledBytes, long rows, long rowLimit) {
        this(partition, pageBytes, spilledBytes, rows, rowLimit, 0, 0);
    }

    /** Returns the bytes of the partition's pages that are in use, that is, not free for new keys. */
    public long takenBytes() {
        return Math.max(0, pageBytes - freeBytes);
    }
}
