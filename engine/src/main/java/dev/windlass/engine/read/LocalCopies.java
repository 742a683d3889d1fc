package dev.windlass.engine.read;

import java.util.Optional;

/** The partitions that this node has in memory. */
public interface LocalCopies {
    /** Returns a partition's queue, if its copy holds a window that was published by an epoch. Any thread may call this. */
    Optional<QueryQueue> queriesOf(int partition, long window, long epoch);

    /** Keeps all that a backup of a window needs for so long. */
    void holdForBackup(long window, long millis);

    /** Says whether any window may be held, for all that this node knows. */
    void setHoldsUnknown(boolean unknown);
}
