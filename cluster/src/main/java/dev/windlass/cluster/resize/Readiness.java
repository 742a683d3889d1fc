package dev.windlass.cluster.resize;

import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.NodeList.Newcomer;
import dev.windlass.cluster.metadata.PeerCalls;
import dev.windlass.engine.budget.Layout;
import dev.windlass.engine.budget.MemoryForecast;
import dev.windlass.engine.budget.Resource;
import dev.windlass.engine.budget.Room;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.calls.ClusterStatus.NodeState;
import dev.windlass.engine.calls.ClusterStatus.NodeStatus;
import dev.windlass.engine.platform.Ledgers.Copies;
import dev.windlass.engine.platform.Zones;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Judges whether the cluster is fit for the announced change of its nodes, called a step.
 *
 * @param takesWrites asks a node whose disk counts as full, since the status does not tell that from one that has
 *     failed
 * @param hasCurrentStore asks a node that is checking its copies, since the status does not tell that from a
 *     refill
 * @param pageBytesOf asks a newcomer for its memory for state, which is 0 if it does not tell
 */
record Readiness(
        NodeList list,
        Zones zones,
        ClusterStatus status,
        IntPredicate takesWrites,
        IntPredicate hasCurrentStore,
        ToLongFunction<Newcomer> pageBytesOf) {
    /**
     * A cluster of so few nodes cannot write while one is down, so the others cannot count as up until it is replaced.
     */
    private static final int NODES_WITHOUT_SPARE = 3;

    Readiness(NodeList list, ClusterStatus status, IntPredicate takesWrites) {
        this(list, Zones.NONE, status, takesWrites, _ -> true, _ -> 0);
    }

    static Readiness of(NodeConfig config, NodeList list, ClusterStatus status) {
        return new Readiness(
                list,
                config.known().lineup().zones(),
                status,
                node -> {
                    try {
                        return !PeerCalls.isDiskRefusingWrites(config, node);
                    } catch (IOException _) {
                        return false;
                    }
                },
                node -> {
                    try {
                        return PeerCalls.hasCurrentStore(config, node);
                    } catch (IOException _) {
                        return false;
                    }
                },
                newcomer -> {
                    try {
                        return PeerCalls.pageBytesOf(config, newcomer);
                    } catch (IOException _) {
                        return 0;
                    }
                });
    }

    /** Returns what the cluster waits for, in words, or nothing if it is fully replicated and no step is left. */
    Optional<String> waitingFor() {
        if (!list.nodes(NodeList.State.RETIRING).isEmpty()) {
            return Optional.of("the partitions and copies of nodes "
                    + new TreeSet<>(list.nodes(NodeList.State.RETIRING)) + " to move");
        }
        if (!list.isChanging()) {
            return obstacleToRestart().or(() -> fullDisks().findFirst().map(Readiness::forRoom));
        }
        String newcomers = list.step().newcomers().stream()
                .map(newcomer -> "node " + newcomer.id() + " to start at " + newcomer.address())
                .collect(Collectors.joining(", and "));
        return obstacle().or(() -> Optional.of(newcomers.isEmpty() ? "the retirement to begin" : newcomers));
    }

    /**
     * Returns what a node's restart must wait for, in words. Full disks do not hold it up, since a restart takes no
     * copy away, and may be their remedy.
     */
    Optional<String> obstacleToRestart() {
        if (list.isChanging()) {
            return waitingFor();
        }
        Optional<String> stopping = status.nodes().stream()
                .filter(node -> node.detail().equals(NodeStatus.STOPPING))
                .findFirst()
                .map(node -> "node " + node.id() + " to start again");
        if (status.fullyReplicated()) {
            return stopping;
        }
        return obstacle()
                .or(() -> stopping)
                .or(() -> Optional.of("all nodes to answer and to have their partitions")
                        .filter(_ -> fullDisks().findAny().isEmpty()));
    }

    List<Integer> votersWithFullDisks() {
        return fullDisks().map(NodeStatus::id).filter(id -> id < voters()).toList();
    }

    /** Tells whether a node's restart would stop the metadata only because some other voters are out of the vote. */
    boolean restartEndsQuorum(int id, List<Integer> mute) {
        return id < voters() && !mute.isEmpty() && !mute.contains(id) && voters() - mute.size() - 1 <= voters() / 2;
    }

    /**
     * Returns what the announced change must wait for, in words. It needs every node to be up and checked, apart from
     * those that it takes away. Adding takes no copy away, and is the remedy for nodes that lack disk or memory, so it
     * needs them only to answer. A full disk keeps its copies, so it holds nothing up, unless two of them might be all
     * that a running node leaves when it is replaced. One that takes no writes has stopped its bookie and its voter, so
     * no running node may go. A dead one still may, or the two would block each other's replacement.
     */
    Optional<String> obstacle() {
        if (status.coordinator() == null) {
            return Optional.of("a coordinator");
        }
        List<Integer> leavers = list.step().leavers();
        if (!leavers.isEmpty() && leavers.stream().allMatch(this::isDown)) {
            // Retiring dead nodes needs nothing more. It only makes their copies again, and two dead nodes must not
            // block each other's removal.
            return Optional.empty();
        }
        List<Integer> going = leavers.isEmpty()
                ? list.step().newcomers().stream().map(Newcomer::id).toList()
                : leavers;
        boolean adding = !going.isEmpty() && going.stream().allMatch(id -> id >= list.size());
        Predicate<NodeStatus> stays = node -> !going.contains(node.id());
        boolean takingRunning = !adding && !going.stream().allMatch(this::isDown);
        boolean replacingRunning = takingRunning && leavers.isEmpty();
        // Growing from three nodes restarts the voters, and all of them must then answer.
        boolean needsAllToWrite = takingRunning || (adding && list.size() == NODES_WITHOUT_SPARE);
        boolean canStore = canStore();
        boolean replacingDead = !going.isEmpty() && !adding && !takingRunning;
        List<NodeStatus> staying = status.nodes().stream().filter(stays).toList();
        return staying.stream()
                .filter(node -> (replacingDead || adding) ? node.state() == NodeState.DOWN : !isFit(node, canStore))
                .findFirst()
                .map(node -> "node " + node.id() + ", which " + node.detail())
                .or(() -> replacingDead ? riskToLastCopies(staying) : Optional.empty())
                .or(() -> fullDisks()
                        .filter(stays)
                        .skip(1)
                        .findFirst()
                        .filter(_ -> replacingRunning)
                        .map(Readiness::forRoom))
                .or(() -> fullDisks()
                        .filter(stays)
                        .filter(node -> needsAllToWrite && !takesWrites.test(node.id()))
                        .findFirst()
                        .map(node -> "node " + node.id() + ", whose disk takes no writes"))
                .or(() ->
                        replacingRunning ? lackOfMemory(list.step().newcomers().getFirst()) : Optional.empty());
    }

    /**
     * Says in words if a replacement has too little memory. The smallest node sets the limit for all, so it would stop
     * the cluster's writes.
     */
    private Optional<String> lackOfMemory(Newcomer newcomer) {
        long bytes = pageBytesOf.applyAsLong(newcomer);
        long before = statusOf(newcomer.id()).map(NodeStatus::pageCapacityBytes).orElse(0L);
        return status.reserves().rooms().stream()
                .filter(room -> room.resource() == Resource.MEMORY && 0 < bytes && bytes < before)
                .map(room -> new Room(Resource.MEMORY, newcomer.id(), room.neededBytes(), (long)
                        (bytes * MemoryForecast.LIMIT_SHARE)))
                .filter(room -> room.share() > 1)
                .findFirst()
                .map(room -> "the node at " + newcomer.address() + " to start with more --memory. " + room.warning());
    }

    /**
     * Says in words if a dead node may have a ledger's last copy. A ledger has three, so that is not so while at most one other node has
     * an empty or old disk. The others need not have finished checking their copies, which may be waiting for the dead one.
     */
    private Optional<String> riskToLastCopies(List<NodeStatus> others) {
        List<Integer> lacking = others.stream()
                .filter(node -> node.copies() != Copies.COMPLETE && !hasCurrentStore.test(node.id()))
                .map(NodeStatus::id)
                .limit(2)
                .toList();
        return lacking.size() < 2
                ? Optional.empty()
                : Optional.of(
                        "nodes %s, which have empty or old disks, so the dead node may have the last copy of some data"
                                .formatted(lacking));
    }

    /** Returns how full the fullest node would be without some others, if writes would then be refused. Dead nodes have left already. */
    Optional<Room> shortageWithout(List<Integer> leavers) {
        List<NodeStatus> staying = status.nodes().stream()
                .filter(node -> !leavers.contains(node.id()))
                .toList();
        int partitions =
                status.nodes().stream().mapToInt(NodeStatus::partitions).sum();
        Optional<NodeStatus> smallest = staying.stream()
                .filter(node -> node.partitions() > 0 && node.pageCapacityBytes() > 0)
                .min(Comparator.comparingLong(NodeStatus::pageCapacityBytes));
        if (smallest.isEmpty() || leavers.stream().allMatch(this::isDown)) {
            return Optional.empty();
        }
        double growth = (double) mostAfterLoss(partitions, staying) / mostAfterLoss(partitions, status.nodes());
        long limitBytes = (long) (smallest.get().pageCapacityBytes() * MemoryForecast.LIMIT_SHARE);
        return status.reserves().rooms().stream()
                .filter(room -> room.resource() == Resource.MEMORY)
                .map(room -> new Room(
                        Resource.MEMORY, smallest.get().id(), Math.round(room.neededBytes() * growth), limitBytes))
                .filter(room -> growth > 1 && room.share() > 1)
                .findFirst();
    }

    private int mostAfterLoss(int partitions, List<NodeStatus> nodes) {
        return Layout.mostAfterLoss(
                partitions,
                nodes.stream().map(NodeStatus::id).toList(),
                list.lineup().withZones(zones).losableZones());
    }

    boolean hasHandedOverWork(int id) {
        return statusOf(id).filter(node -> node.partitions() == 0).isPresent();
    }

    boolean isDown(int id) {
        return statusOf(id).filter(node -> node.state() == NodeState.DOWN).isPresent();
    }

    /**
     * Tells whether a node is fit for a change. While too few nodes can store, none can be up, so it is then enough
     * that its copies are whole.
     */
    private static boolean isFit(NodeStatus node, boolean canStore) {
        return node.state() == NodeState.UP
                || node.copies() == Copies.DISK_FULL
                || (!canStore && node.copies() == Copies.COMPLETE);
    }

    private int voters() {
        return list.electorate().voters().size();
    }

    private boolean canStore() {
        if (list.size() == NODES_WITHOUT_SPARE
                && list.step().newcomers().stream()
                        .flatMap(newcomer -> statusOf(newcomer.id()).stream())
                        .anyMatch(node -> node.state() != NodeState.UP)) {
            return false;
        }
        return status.nodes().size() - fullDisks().count()
                >= Math.min(NODES_WITHOUT_SPARE, status.nodes().size());
    }

    private Stream<NodeStatus> fullDisks() {
        return status.nodes().stream().filter(node -> node.copies() == Copies.DISK_FULL);
    }

    private static String forRoom(NodeStatus node) {
        return "node " + node.id() + ", which " + NodeStatus.DISK_FULL;
    }

    private Optional<NodeStatus> statusOf(int id) {
        return status.nodes().stream().filter(node -> node.id() == id).findFirst();
    }
}
