package dev.windlass.engine.budget;

import dev.windlass.engine.platform.Disk;
import java.util.List;

/**
 * What a node has and uses.
 *
 * @param pageCapacityBytes what it can spend on state
 * @param owned its own partitions, as far as they are restored. Standbys give way, and so are no need.
 * @param admittedBytes all the input that this process has ever let in
 * @param pendingBytes the input that it has let in, and that has not become state yet
 * @param wantedBytes the size of a batch that it has lately turned away for lack of allowance, or 0
 * @param laterBytes how much of the pending input is for windows after the next one to close
 * @param metadataBytes how much of its heap, which is {@code heapBytes}, it needs as a voter
 */
public record Usage(
        long pageCapacityBytes,
        List<Footprint> owned,
        Disk.Space disk,
        long admittedBytes,
        long pendingBytes,
        long wantedBytes,
        long laterBytes,
        long metadataBytes,
        long heapBytes) {}
