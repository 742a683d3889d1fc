package dev.windlass.server.endpoints;

import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.endpoints.Routes.post;
import static dev.windlass.server.http.Access.ADMIN;
import static dev.windlass.server.http.Access.ANY_ROLE;

import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.resize.Resizer;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.calls.ClusterStatus.NodeStatus;
import dev.windlass.server.Addresses;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.server.input.JsonValues;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Lists, adds, retires, replaces and restarts nodes. */
record Resizing(Backend backend) {
    record Listing(int version, boolean settled, @Nullable String waitingFor, String nodesOption, List<Listed> nodes) {}

    record Listed(
            int id,
            @Nullable String address,
            boolean voter,
            String state,
            @Nullable String release,
            @Nullable String process) {
        Listed(int id, NodeAddress address, String state, Optional<NodeStatus> status) {
            this(
                    id,
                    address.equals(NodeAddress.NONE) ? null : address.toString(),
                    id < EngineSettings.MAX_VOTERS,
                    state,
                    status.map(NodeStatus::release).orElse(null),
                    status.map(NodeStatus::incarnation)
                            .map(HexFormat.of()::toHexDigits)
                            .orElse(null));
        }
    }

    List<Route> routes(Lanes lanes) {
        return List.of(
                get("/v1/nodes", ANY_ROLE, lanes.controls(), this::list),
                post("/v1/nodes/add", ADMIN, lanes.controls(), this::add).withBody(),
                post("/v1/nodes/retire", ADMIN, lanes.controls(), this::retire).withBody(),
                post("/v1/nodes/replace", ADMIN, lanes.controls(), this::replace)
                        .withBody(),
                post("/v1/nodes/cancel", ADMIN, lanes.controls(), this::cancel),
                post("/v1/nodes/restart", ADMIN, lanes.controls(), this::restart)
                        .withBody());
    }

    void list(Call call, Reply reply) throws InterruptedException {
        answer(reply, backend.resizer().outlook());
    }

    void add(Call call, Reply reply) throws InterruptedException {
        List<NodeAddress> addresses = call.jsonField("addresses", value -> listOf(value, Resizing::address));
        answer(reply, backend.resizer().add(addresses));
    }

    void retire(Call call, Reply reply) throws InterruptedException {
        List<Integer> ids = call.jsonField("ids", value -> listOf(value, Resizing::id));
        answer(reply, backend.resizer().retire(ids));
    }

    void replace(Call call, Reply reply) throws InterruptedException {
        List<Integer> id = new ArrayList<>();
        List<NodeAddress> address = new ArrayList<>();
        call.jsonFields(Map.of("id", value -> id.add(id(value)), "address", value -> address.add(address(value))));
        if (id.isEmpty() || address.isEmpty()) {
            throw Problem.badRequest("The body needs the fields id and address");
        }
        answer(reply, backend.resizer().replace(id.getFirst(), address.getFirst()));
    }

    void cancel(Call call, Reply reply) throws InterruptedException {
        answer(reply, backend.resizer().cancel());
    }

    void restart(Call call, Reply reply) throws InterruptedException {
        List<Integer> id = new ArrayList<>();
        List<Long> process = new ArrayList<>();
        call.jsonFields(Map.of("id", value -> id.add(id(value)), "process", value -> process.add(process(value))));
        if (id.isEmpty()) {
            throw Problem.badRequest("The body needs the field id");
        }
        answer(reply, backend.resizer().restart(id.getFirst(), process.stream().findFirst()));
    }

    private static void answer(Reply reply, Resizer.Outlook outlook) {
        NodeList list = outlook.list();
        Map<Integer, NodeStatus> statuses = new HashMap<>();
        outlook.status().nodes().forEach(node -> statuses.put(node.id(), node));
        List<Listed> nodes = new ArrayList<>();
        for (NodeList.Entry entry : list.entries()) {
            nodes.add(new Listed(
                    nodes.size(),
                    entry.address(),
                    entry.state().name().toLowerCase(Locale.ROOT),
                    Optional.ofNullable(statuses.get(nodes.size()))));
        }
        list.step()
                .newcomers()
                .forEach(node -> nodes.add(new Listed(node.id(), node.address(), "expected", Optional.empty())));
        reply.json(new Listing(
                list.version(),
                outlook.waitingFor().isEmpty(),
                outlook.waitingFor().orElse(null),
                NodeAddress.join(list.addressesAfterStep(), Port.HTTP),
                nodes));
    }

    private static <T> List<T> listOf(JsonParser value, Function<JsonParser, T> element) {
        List<T> list = new ArrayList<>();
        if (value.currentToken() == JsonToken.START_ARRAY) {
            while (value.nextToken() != JsonToken.END_ARRAY && list.size() <= NodeList.MAX_NODES) {
                list.add(element.apply(value));
            }
        }
        if (list.isEmpty() || list.size() > NodeList.MAX_NODES) {
            throw new IllegalArgumentException("Name the nodes in an array of 1 to " + NodeList.MAX_NODES);
        }
        return list;
    }

    private static int id(JsonParser value) {
        if (value.currentToken() != JsonToken.VALUE_NUMBER_INT) {
            throw new IllegalArgumentException("A node's id is a whole number");
        }
        return value.getIntValue();
    }

    private static long process(JsonParser value) {
        String text = JsonValues.text("A process", value);
        if (!text.matches("[0-9a-f]{16}")) {
            throw new IllegalArgumentException("A process is named by 16 hexadecimal digits, as in GET /v1/nodes");
        }
        return HexFormat.fromHexDigitsToLong(text);
    }

    private static NodeAddress address(JsonParser value) {
        return Addresses.parse(JsonValues.text("An address", value));
    }
}
