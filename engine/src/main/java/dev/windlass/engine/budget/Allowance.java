package dev.windlass.engine.budget;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How much input one process may let in. The limit is a total since the process started, so an allowance that arrives
 * late or twice never lets in more.
 *
 * @param untilBytes the limit for its {@link Usage#admittedBytes}
 * @param clusterBytes how much more input the whole cluster has room for
 * @param shortage what writes are being refused for, if anything
 * @param diskIsScarce whether freeing deleted ledgers is worth copying much that is still needed
 * @param nextUntilBytes like {@code untilBytes}, for the next window to close, which may have more
 * @param nextClusterBytes like {@code clusterBytes}, for that window
 * @param warnings what was nearly full when all nodes were last up, for a node that becomes the coordinator while
 *     one is down
 * @param ownUntilBytes like {@code nextUntilBytes}, leaving out the memory of later input. It is for batches
 *     without which that window cannot close.
 * @param ownClusterBytes like {@code clusterBytes}, for those
 * @param afterCloseBytes the room that the cluster would have without its waiting input, if only a close can make
 *     that run, or 0
 * @param besideMemoryBytes like {@code clusterBytes}, by all resources but memory. It is for input that removes records.
 * @param overdrawnBelow batches for windows before this one may use {@code ownUntilBytes} too, which is then above the limit
 */
public record Allowance(
        long incarnation,
        long untilBytes,
        long clusterBytes,
        @Nullable Room shortage,
        boolean diskIsScarce,
        long nextUntilBytes,
        long nextClusterBytes,
        List<Room> warnings,
        long ownUntilBytes,
        long ownClusterBytes,
        long afterCloseBytes,
        long besideMemoryBytes,
        long overdrawnBelow) {}
