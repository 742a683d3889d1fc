package dev.windlass.checker.record;

import dev.windlass.checker.record.Nodes.Request;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/**
 * What a cluster says of its nodes.
 *
 * @param settled no step is left, and every copy is in place
 * @param nodesOption the {@code --nodes} with which an expected node is started
 */
public record Roster(long version, boolean settled, String waitingFor, String nodesOption, List<Entry> entries) {
    public record Entry(int id, String address, String state) {
        public boolean isMember() {
            return state.equals("member") || state.equals("retiring");
        }
    }

    /** Asks one member, once. */
    public static Optional<Roster> ask(Nodes nodes) throws InterruptedException {
        return nodes.ask(nodes.any(), Request.get("/v1/nodes"), Roster::of);
    }

    /** Tries once to have one member take a step: add, retire, replace or restart. */
    public static Optional<Roster> announce(Nodes nodes, String step, Map<String, ?> body) throws InterruptedException {
        return nodes.ask(
                nodes.any(), Request.postJson("/v1/nodes/" + step, body).patiently(), Roster::of);
    }

    public Optional<Entry> at(String address) {
        return entries.stream().filter(entry -> entry.address().equals(address)).findAny();
    }

    private static Roster of(Reply reply) throws IOException {
        JsonNode json = reply.json();
        return new Roster(
                Replies.number(json, "version"),
                json.required("settled").booleanValue(),
                json.path("waiting_for").asString(""),
                json.required("nodes_option").stringValue(),
                json.required("nodes")
                        .valueStream()
                        .map(node -> new Entry(
                                node.required("id").intValue(),
                                node.path("address").asString(""),
                                node.required("state").stringValue()))
                        .toList());
    }
}
