package dev.windlass.engine.budget;

/**
 * What a partition's state takes on the node that has it loaded.
 *
 * @param spilledBytes its old values and archives, which are on the disk
 * @param rows of its table or archive that is nearest to its {@code rowLimit}, which is 0 if it is not known
 */
public record Footprint(int partition, long pageBytes, long spilledBytes, long rows, long rowLimit) {
    public Footprint(int partition, long pageBytes, long spilledBytes) {
        this(partition, pageBytes, spilledBytes, 0, 0);
    }
}
