package dev.windlass.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's nodes, and how far a change of them has come.
 *
 * @param settled whether no step is left and the cluster is fully replicated
 * @param waitingFor what keeps it from being settled, in words
 * @param nodesOption the value of {@code --nodes} for a node that is expected
 */
public record NodeListing(
        int version, boolean settled, @Nullable String waitingFor, String nodesOption, List<Node> nodes) {
    /** {@code state} is {@code member}, {@code expected}, {@code retiring} or {@code retired}. Only a running node has a {@code release}, and a {@code process}, which changes with each start. */
    public record Node(
            int id,
            @Nullable String address,
            boolean voter,
            String state,
            @Nullable String release,
            @Nullable String process) {}

    public List<Node> inState(String state) {
        return nodes.stream().filter(node -> node.state().equals(state)).toList();
    }
}
