package dev.windlass.engine.health;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one node has measured in the last few seconds, with work that is the same on every node.
 *
 * @param peers the nodes that it probes
 * @param processorMillis how long it has itself mostly taken to wake up and do a fixed computation
 * @param highProcessorMillis a time that it has needed for this more than once
 * @param highDiskMillis a time that its own disk has needed more than once to sync a small write
 * @param lastStall the last time that its process stood still, if it has
 * @param leastCpuMicros the least CPU time that the computation has used, or 0 if that is unknown
 * @param diskHangs whether some call to its disk has not returned for seconds
 * @param wakeUps all that it has timed since its process started
 */
public record Timings(
        List<Peer> peers,
        int processorMillis,
        int highProcessorMillis,
        int highDiskMillis,
        @Nullable Stall lastStall,
        int leastCpuMicros,
        boolean diskHangs,
        WakeUps wakeUps) {
    /** The mean time that a node has taken to sync a small write for this one, with the way there and back. */
    public record Peer(int node, int millis) {}

    /** The process's stall with that number, counted from 1, which ended {@code ageMillis} ago. */
    public record Stall(int number, long millis, long ageMillis) {}

    /**
     * Says why this node's peers wait so long for it. A delay that its own timings do not explain is put down to its
     * network.
     */
    public Bottleneck explain(int seenMillis) {
        if (4 * Math.max(highProcessorMillis, highDiskMillis) < seenMillis) {
            return Bottleneck.NETWORK;
        }
        return highDiskMillis > highProcessorMillis ? Bottleneck.DISK : Bottleneck.PROCESSOR;
    }
}
