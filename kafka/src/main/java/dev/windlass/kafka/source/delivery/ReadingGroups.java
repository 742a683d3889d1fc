package dev.windlass.kafka.source.delivery;

import dev.windlass.client.Turn;

/**
 * The cluster's list of the groups that read topics for it, by which a backup finds their keys. Each has the first free one of the keys
 * {@code kafka-readers-0} and on. Its memo is {@code PREFIX/WRITER}, and its turn is one more than the number of its partitions.
 */
public final class ReadingGroups {
    /** A source that closes windows as time passes gives this key a turn. A backup has it also if the wall clock did that. */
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

    /** Makes sure that backups see a partition, which must come before its first batch. */
    public void enter(int partition) {
        String own = keys.prefix() + "/" + keys.writer();
        if (isLive && listedPartitions == 0) {
            keys.offer(LIVE_KEY, new Turn(1, ""));
        }
        while (listedPartitions <= partition) {
            Turn entry = keys.get(KEY + slot);
            if (entry.number() == 0) {
                // Offer turn 1 only: a higher turn could take the slot from a group that has just got it.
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
