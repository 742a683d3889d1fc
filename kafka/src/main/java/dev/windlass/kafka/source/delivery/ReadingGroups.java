package dev.windlass.kafka.source.delivery;

import dev.windlass.client.Turn;

/**
 * The cluster's list of the groups that read topics for it, by which a backup finds their keys. Each has the first free one of the keys
 * {@code kafka-readers-0} and on. Its memo is {@code PREFIX/WRITER}, and its turn is one more than the number of its partitions.
 */
public final class ReadingGroups {
    /**
     * The key that a source sets if it closes windows as time passes. A backup also has it if the cluster ran on
     * the wall clock.
     */
    public static final String LIVE_KEY = "kafka-live";

    private static final String KEY = "kafka-readers-";

    private final LastingKeys keys;
    private final boolean isLive;
    private int slot;
    private long listedPartitions;

    public ReadingGroups(LastingKeys keys, boolean isLive) {
        this.isLive = isLive;
        this.keys = keys;
    }

    /**
     * Lists this group and a partition in the cluster, so that backups include the partition's progress. Call it
     * before the partition's first batch.
     */
    public void enter(int partition) {
        String own = keys.prefix() + "/" + keys.writer();
        if (isLive && listedPartitions == 0) {
            keys.offer(LIVE_KEY, new Turn(1, ""));
        }
        while (listedPartitions <= partition) {
            Turn entry = keys.get(KEY + slot);
            if (entry.number() == 0) {
                // Write with sequence number 1 only, which succeeds only on a free key. A higher one could take the key
                // from a group that has just got it.
                keys.offer(KEY + slot, new Turn(1, own));
            } else if (!entry.memo().equals(own)) {
                slot++;
            } else if (entry.number() - 1 > partition) {
                listedPartitions = entry.number() - 1;
            } else {
                keys.offer(KEY + slot, new Turn(partition + 2L, own));
            }
        }
    }
}
