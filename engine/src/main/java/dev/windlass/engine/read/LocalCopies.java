package dev.windlass.engine.read;

import java.util.Optional;

/** The partitions that this node has in memory. */
public interface LocalCopies {
    /** Returns a partition's queue, if its copy holds a window that was published by an epoch. Any thread may call this. */
    Optional<QueryQueue> queriesOf(int partition, long window, long epoch);

    /** Keeps everything that a backup of a window needs, for the given time. */
    void holdForBackup(long window, long millis);

    /** Says whether this node has yet to learn which windows are being backed up, and so must assume that any is. */
    void setHoldsUnknown(boolean unknown);
}
