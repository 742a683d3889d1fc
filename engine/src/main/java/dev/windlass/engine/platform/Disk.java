package dev.windlass.engine.platform;

import java.util.Set;

/** Where a node keeps its local copies of partitions. */
public interface Disk {
    /** Returns the partitions that had any files when this process started. It does not block. */
    Set<Integer> partitionsAtStart();

    /** Returns a partition's files. It does not block. */
    Folder folderOf(int partition);
}
