package dev.windlass.engine.calls;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.Failure;
import dev.windlass.engine.WriterSummary;
import dev.windlass.engine.budget.Room;
import dev.windlass.engine.budget.Spare;
import dev.windlass.engine.health.Bottleneck;
import dev.windlass.engine.platform.Ledgers;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How a cluster is doing.
 *
 * @param ready whether input is being accepted
 * @param fullyReplicated whether every node is up and checked, every copy is in place, and no node is to come or go
 * @param published the latest published window; null if there is none, or if this node cannot be sure which it is
 * @param firstOpenWindow the earliest window that still takes input; null if this node cannot be sure
 * @param epoch counts the times that partitions have been assigned
 * @param backlogBytes memory for accepted input that no loop has finished with
 * @param blockedBy what the next window is waiting for, in words
 * @param jobFailure where and why the job's own code has failed on the next window; empty if it has not, or is cancelled
 * @param failures the latest ones, oldest first
 * @param restored whether release 0.4.0 or a later one has begun a restore here; false if this node cannot be sure
 */
public record ClusterStatus(
        boolean ready,
        boolean fullyReplicated,
        @Nullable Long published,
        @Nullable Long firstOpenWindow,
        ClockMode clock,
        @Nullable Integer coordinator,
        long epoch,
        long backlogBytes,
        String blockedBy,
        Reserves reserves,
        List<NodeStatus> nodes,
        String jobFailure,
        List<Failure> failures,
        boolean restored,
        WriterSummary writers) {

    /** Makes a status that tells of no restore and no writer. */
    public ClusterStatus(
            boolean ready,
            boolean fullyReplicated,
            @Nullable Long published,
            @Nullable Long firstOpenWindow,
            ClockMode clock,
            @Nullable Integer coordinator,
            long epoch,
            long backlogBytes,
            String blockedBy,
            Reserves reserves,
            List<NodeStatus> nodes,
            String jobFailure,
            List<Failure> failures) {
        this(
                ready,
                fullyReplicated,
                published,
                firstOpenWindow,
                clock,
                coordinator,
                epoch,
                backlogBytes,
                blockedBy,
                reserves,
                nodes,
                jobFailure,
                failures,
                /* restored= */ false,
                WriterSummary.NONE);
    }

    /** Returns the status that a node gives while it cannot be sure of the cluster's progress. */
    public static ClusterStatus unsure(ClockMode clock, long epoch, String cause, List<NodeStatus> nodes) {
        return new ClusterStatus(
                false, false, null, null, clock, null, epoch, 0, cause, Reserves.UNKNOWN, nodes, "", List.of());
    }

    /** Returns this status with another window as the latest published one. */
    public ClusterStatus showing(@Nullable Long latest) {
        return new ClusterStatus(
                ready,
                fullyReplicated,
                latest,
                latest != null && firstOpenWindow != null && firstOpenWindow <= latest
                        ? Long.valueOf(latest + 1)
                        : firstOpenWindow,
                clock,
                coordinator,
                epoch,
                backlogBytes,
                blockedBy,
                reserves,
                nodes,
                jobFailure,
                failures,
                restored,
                writers);
    }

    /**
     * What the cluster has in hand for growth and for a failure.
     *
     * @param rooms one for each resource
     * @param shortage the one for which writes are being refused, if any
     * @param partitionsWithoutStandby those that a failure would have to restore from their journals
     * @param zoneWarnings why the loss of a zone would cost more than it should, in words
     * @param spare null if it is not known
     */
    public record Reserves(
            List<Room> rooms,
            @Nullable Room shortage,
            int partitionsWithoutStandby,
            List<String> zoneWarnings,
            @Nullable Spare spare) {
        public static final Reserves UNKNOWN = new Reserves(List.of(), null, 0, List.of());

        public Reserves(
                List<Room> rooms, @Nullable Room shortage, int partitionsWithoutStandby, List<String> zoneWarnings) {
            this(rooms, shortage, partitionsWithoutStandby, zoneWarnings, null);
        }

        /** Says in words that one of the rooms is nearly or quite used up, if it is. */
        public Optional<String> warningOf(Room room) {
            return room.deservesWarning() || room.equals(shortage) ? Optional.of(room.warning()) : Optional.empty();
        }
    }

    /**
     * How one node is doing.
     *
     * @param detail what it is busy with, or what is wrong
     * @param slow why it is excluded as slow, if it is
     * @param release the one that it runs, if it answers
     * @param copies the state of its ledgers, which count as being repaired if it does not answer
     * @param pageCapacityBytes what it can spend on state, or 0 if that is not known
     * @param incarnation tells its process from earlier and later ones, if it answers
     */
    public record NodeStatus(
            int id,
            NodeState state,
            int partitions,
            String detail,
            @Nullable Bottleneck slow,
            @Nullable String release,
            Ledgers.Copies copies,
            long pageCapacityBytes,
            @Nullable Long incarnation) {
        public static final String DISK_FULL = "has a full disk";

        /** The detail of a node that has been told to stop. It still holds all its copies. */
        public static final String STOPPING = "is handing over its partitions before it stops";

        public NodeStatus(int id, NodeState state, int partitions, String detail) {
            this(id, state, partitions, detail, null, null, Ledgers.Copies.REPAIRING, 0, null);
        }
    }

    /** A node's part in the cluster. */
    public enum NodeState {
        UP,
        /** Restoring partitions or copies. */
        RECOVERING,
        /** Alive, but given no work, because it is slow, keeps failing or cannot reach other nodes. */
        EXCLUDED,
        /** Handing over its partitions and copies, to leave for good. */
        RETIRING,
        DOWN,
        /** The node that was asked cannot reach the coordinator. */
        UNKNOWN
    }
}
