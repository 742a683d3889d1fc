package dev.windlass.api;

/** How field 0 of a row picks the partition that receives it. */
public enum Routing {
    /** Field 0 is the long part of a {@linkplain Keys key}, and the row goes to the key's owner. */
    BY_KEY,
    /** Field 0 is an {@linkplain Keys#address address}. */
    BY_ADDRESS;

    public int partitionOf(long firstField, int partitions) {
        return this == BY_KEY ? Keys.partitionOf(firstField, partitions) : Keys.addressPartition(firstField);
    }
}
