package dev.windlass.cluster.resize;

import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.NodeList.Newcomer;
import dev.windlass.engine.ClusterStatus;
import dev.windlass.engine.ClusterStatus.NodeState;
import dev.windlass.engine.ClusterStatus.NodeStatus;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Judges whether the cluster is fit for its announced step. */
record Readiness(NodeList list, ClusterStatus status) {
    /** So few nodes cannot write while one is down, so the others cannot be up until it is replaced. */
    private static final int NODES_WITHOUT_SPARE = 3;

    /** Returns what the cluster waits for, in words, or nothing if it is fully replicated and no step is left. */
    Optional<String> waitingFor() {
        if (!list.nodes(NodeList.State.RETIRING).isEmpty()) {
            return Optional.of("the partitions and copies of nodes "
                    + new TreeSet<>(list.nodes(NodeList.State.RETIRING)) + " to move");
        }
        if (!list.isChanging()) {
            return status.fullyReplicated()
                    ? status.nodes().stream()
                            .filter(node -> node.detail().equals(NodeStatus.STOPPING))
                            .findFirst()
                            .map(node -> "node " + node.id() + " to start again")
                    : obstacle().or(() -> Optional.of("all nodes to answer"));
        }
        String newcomers = list.step().newcomers().stream()
                .map(newcomer -> "node " + newcomer.id() + " to start at " + newcomer.address())
                .collect(Collectors.joining(", and "));
        return obstacle().or(() -> Optional.of(newcomers.isEmpty() ? "the retirement to begin" : newcomers));
    }

    /**
     * A step needs every node to be up and checked, apart from those that it takes away. Adding takes no copy away, and is the
     * remedy for nodes that lack disk or memory, so it needs them only to answer.
     */
    Optional<String> obstacle() {
        if (status.coordinator() == null) {
            return Optional.of("a coordinator");
        }
        List<Integer> leavers = list.step().leavers();
        if (!leavers.isEmpty() && leavers.stream().allMatch(this::isDown)) {
            // This only makes their copies again, and two dead nodes must not block each other's removal.
            return Optional.empty();
        }
        List<Integer> going = leavers.isEmpty()
                ? list.step().newcomers().stream().map(Newcomer::id).toList()
                : leavers;
        boolean stalled = list.size() == NODES_WITHOUT_SPARE && going.stream().anyMatch(this::isDown);
        boolean adding = !going.isEmpty() && going.stream().allMatch(id -> id >= list.size());
        return status.nodes().stream()
                .filter(node -> !going.contains(node.id()))
                .filter(node -> (stalled || adding) ? node.state() == NodeState.DOWN : node.state() != NodeState.UP)
                .findFirst()
                .map(node -> "node " + node.id() + ", which " + node.detail());
    }

    boolean hasHandedOverWork(int id) {
        return statusOf(id).filter(node -> node.partitions() == 0).isPresent();
    }

    boolean isDown(int id) {
        return statusOf(id).filter(node -> node.state() == NodeState.DOWN).isPresent();
    }

    private Optional<NodeStatus> statusOf(int id) {
        return status.nodes().stream().filter(node -> node.id() == id).findFirst();
    }
}
