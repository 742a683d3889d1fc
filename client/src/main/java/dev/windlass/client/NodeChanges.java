package dev.windlass.client;

import java.util.List;
import java.util.Map;

/**
 * Changes a cluster's nodes, with the role {@code admin}. A call returns once its step is stored, and the cluster then
 * carries it out: ask for the {@link #list} until it is settled. A step that would be unsafe is a 409.
 */
public final class NodeChanges {
    private final Transport transport;

    NodeChanges(Transport transport) {
        this.transport = transport;
    }

    /** Any role may call this. */
    public NodeListing list() {
        return transport.json(Call.get("/v1/nodes"), NodeListing.class);
    }

    /** Gives the next ids to nodes that are then to be started. An address is {@code HOST} or {@code HOST:PORT}. */
    public NodeListing add(List<String> addresses) {
        return post("add", Map.of("addresses", addresses));
    }

    public NodeListing retire(List<Integer> ids) {
        return post("retire", Map.of("ids", ids));
    }

    /** Gives an id, and its vote if it has one, to a node that is then to be started on an empty disk. */
    public NodeListing replace(int id, String address) {
        return post("replace", Map.of("id", id, "address", address));
    }

    /** Drops a step that has not begun, or a retirement that is not complete. */
    public NodeListing cancel() {
        return post("cancel", Map.of());
    }

    /** Has a node end its process, for its supervisor to start it again. The cluster must be settled. */
    public NodeListing restart(int id) {
        return list().nodes().stream()
                .filter(node -> node.id() == id)
                .findFirst()
                .map(this::restart)
                .orElseGet(() -> post("restart", Map.of("id", id)));
    }

    /** Like {@link #restart(int)}, but it does nothing if a node that was listed as running has restarted since. So it is safe to repeat. */
    public NodeListing restart(NodeListing.Node node) {
        String process = node.process();
        return post("restart", process == null ? Map.of("id", node.id()) : Map.of("id", node.id(), "process", process));
    }

    private NodeListing post(String step, Map<String, ?> body) {
        return transport.json(Call.postJson("/v1/nodes/" + step, body), NodeListing.class);
    }
}
