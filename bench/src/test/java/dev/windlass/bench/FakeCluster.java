package dev.windlass.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A one-thread stand-in for a cluster on the manual clock, with naive components and one planted fault. */
final class FakeCluster implements AutoCloseable {
    static final long WINDOW_MS = 6000;

    private static final JsonMapper JSON = JsonMapper.shared();
    private static final long FAULTY_WINDOW = 1;
    private static final Comparator<String> ID_ORDER =
            (a, b) -> a.startsWith("acc") ? a.compareTo(b) : Long.compare(Long.parseLong(a), Long.parseLong(b));

    enum Fault {
        NONE,
        /** Not a wrong answer: takes each batch but says 503 the first time, and cuts each export once. */
        FLAKY,
        WRONG_LABEL,
        MISSING_ACCOUNT,
        DOUBLED_ACCOUNT,
        WRONG_SIZE,
        WRONG_COUNT,
        LOST_LINK,
        REJECTED_LINK,
        STALLED_EXPORT,
        /** Answers every export from the latest window. */
        NO_HISTORY
    }

    private final HttpServer server;
    private final Fault fault;
    private final Map<String, List<String[]>> batches = new HashMap<>();
    private final Set<String> cutExports = new HashSet<>();
    private long published = -1;

    FakeCluster(Fault fault) throws IOException {
        this.fault = fault;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::handle);
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handle(HttpExchange exchange) throws IOException {
        byte[] body = exchange.getRequestBody().readAllBytes();
        String path = exchange.getRequestURI().getPath();
        switch (path) {
            case "/v1/status" ->
                reply(
                        exchange,
                        200,
                        JSON.createObjectNode()
                                .put("ready", true)
                                .put("fully_replicated", true)
                                .put("published", published < 0 ? null : Long.valueOf(published)));
            case "/v1/links" -> ingest(exchange, body);
            case "/v1/watermark" -> {
                published = JSON.readTree(body).get("time").asLong() / WINDOW_MS - 1;
                reply(exchange, 200, "{}");
            }
            case "/v1/lookup" -> reply(exchange, 200, lookUp(parameter(exchange, "window"), JSON.readTree(body)));
            case "/v1/labels" -> export(exchange);
            default -> reply(exchange, 200, summary(Long.parseLong(path.substring("/v1/windows/".length()))));
        }
    }

    private void ingest(HttpExchange exchange, byte[] body) throws IOException {
        List<String[]> links = new ArrayList<>();
        switch (exchange.getRequestHeaders().getFirst("Content-Type")) {
            case "text/csv" -> new String(body, UTF_8).lines().forEach(line -> links.add(line.split(",")));
            case "application/x-ndjson" ->
                new String(body, UTF_8)
                        .lines()
                        .map(JSON::readTree)
                        .forEach(link -> links.add(new String[] {
                            link.get("src").asString(),
                            link.get("dst").asString(),
                            link.get("time").asString()
                        }));
            default -> {
                for (var longs = ByteBuffer.wrap(body)
                                .order(ByteOrder.LITTLE_ENDIAN)
                                .asLongBuffer();
                        longs.hasRemaining(); ) {
                    links.add(new String[] {"" + longs.get(), "" + longs.get(), "" + longs.get()});
                }
            }
        }
        ObjectNode verdict = JSON.createObjectNode().put("accepted", links.size());
        if (fault == Fault.REJECTED_LINK) {
            verdict.put("accepted", links.size() - 1)
                    .putArray("rejected")
                    .addObject()
                    .put("index", 0)
                    .put("reason", "late");
        } else if (fault == Fault.LOST_LINK && batches.isEmpty()) {
            links.removeLast();
        }
        boolean first = batches.put(exchange.getRequestHeaders().getFirst("Idempotency-Key"), links) == null;
        reply(exchange, fault == Fault.FLAKY && first ? 503 : 200, verdict);
    }

    private ObjectNode summary(long window) {
        Map<String, NavigableSet<String>> components = components(window);
        long count =
                components.values().stream().map(NavigableSet::first).distinct().count();
        return JSON.createObjectNode()
                .put("window", window)
                .put("start", window * WINDOW_MS)
                .put("end", (window + 1) * WINDOW_MS)
                .put("links", linksUpTo(window).size() - linksUpTo(window - 1).size())
                .put("accounts", components.size())
                .put("components", count + (strikes(Fault.WRONG_COUNT, window) ? 1 : 0))
                .put("supersteps", 1);
    }

    private ObjectNode lookUp(long window, JsonNode request) {
        Map<String, NavigableSet<String>> components = components(window);
        ObjectNode reply = JSON.createObjectNode().put("window", window);
        ArrayNode results = reply.putArray("results");
        for (JsonNode account : request.get("accounts")) {
            NavigableSet<String> members = components.getOrDefault(account.asString(), new TreeSet<>());
            results.addObject()
                    .put("account", account.asString())
                    .put("label", members.isEmpty() ? null : members.first())
                    .put("size", members.size() + (strikes(Fault.WRONG_SIZE, window) ? 1 : 0));
        }
        return reply;
    }

    private void export(HttpExchange exchange) throws IOException {
        long window = parameter(exchange, "window");
        long part = parameter(exchange, "part");
        long parts = parameter(exchange, "of");
        List<String> rows = new ArrayList<>();
        components(fault == Fault.NO_HISTORY ? published : window).forEach((account, members) -> {
            if (Math.floorMod(account.hashCode(), parts) == part) {
                boolean wrong = part == 0 && rows.isEmpty() && strikes(Fault.WRONG_LABEL, window);
                rows.add(account + "," + (wrong ? members.last() : members.first()) + "\n");
            }
        });
        if (part == 0 && strikes(Fault.MISSING_ACCOUNT, window)) {
            rows.removeLast();
        } else if (part == 0 && strikes(Fault.DOUBLED_ACCOUNT, window)) {
            rows.set(0, rows.get(1));
        }
        byte[] csv = ("account,label\n" + String.join("", rows)).getBytes(UTF_8);
        boolean cut =
                fault == Fault.FLAKY && cutExports.add(exchange.getRequestURI().toString());
        exchange.getResponseHeaders().add("Windlass-Window", Long.toString(window));
        exchange.sendResponseHeaders(200, csv.length);
        boolean stall = fault == Fault.STALLED_EXPORT;
        exchange.getResponseBody().write(csv, 0, cut || stall ? csv.length / 2 : csv.length);
        exchange.getResponseBody().flush();
        if (!stall) {
            exchange.getResponseBody().close();
        }
    }

    private Map<String, NavigableSet<String>> components(long window) {
        Map<String, NavigableSet<String>> components = new HashMap<>();
        for (String[] link : linksUpTo(window)) {
            NavigableSet<String> kept = components.computeIfAbsent(link[0], FakeCluster::alone);
            NavigableSet<String> joining = components.computeIfAbsent(link[1], FakeCluster::alone);
            if (!kept.contains(link[1])) {
                kept.addAll(joining);
                joining.forEach(member -> components.put(member, kept));
            }
        }
        return components;
    }

    private List<String[]> linksUpTo(long window) {
        return batches.values().stream()
                .flatMap(List::stream)
                .filter(link -> Long.parseLong(link[2]) / WINDOW_MS <= window)
                .toList();
    }

    private boolean strikes(Fault kind, long window) {
        return fault == kind && window == FAULTY_WINDOW;
    }

    private static NavigableSet<String> alone(String account) {
        NavigableSet<String> members = new TreeSet<>(ID_ORDER);
        members.add(account);
        return members;
    }

    private static long parameter(HttpExchange exchange, String name) {
        return Long.parseLong(exchange.getRequestURI().getQuery().replaceAll(".*\\b" + name + "=(\\d+).*", "$1"));
    }

    private static void reply(HttpExchange exchange, int status, Object body) throws IOException {
        byte[] bytes = body.toString().getBytes(UTF_8);
        exchange.sendResponseHeaders(status, bytes.length);
        exchange.getResponseBody().write(bytes);
        exchange.close();
    }
}
