package dev.windlass.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;

/** The read side of a cluster in which each new account joins the account {@code hub}. */
final class ModelWindows implements AutoCloseable {
    volatile String id = "first";
    volatile long firstKept;
    volatile boolean isDown;

    /** So many of the next exports lack their end. */
    final AtomicInteger cutExports = new AtomicInteger();

    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final NavigableMap<Long, List<String>> newAccounts = new TreeMap<>();
    private final NavigableMap<Long, String> splits = new TreeMap<>();

    ModelWindows() throws IOException {
        server.createContext("/", this::handle);
        server.start();
    }

    URI url() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    /** The windows since the last one are empty. */
    synchronized void publish(long window, List<String> accounts) {
        newAccounts.put(window, accounts);
    }

    /** Publishes a window with one retraction, which leaves the totals of accounts and components as they would be. */
    synchronized void publish(long window, List<String> accounts, String splitRows) {
        publish(window, accounts);
        splits.put(window, splitRows);
    }

    private synchronized void handle(HttpExchange exchange) throws IOException {
        String meant = exchange.getRequestHeaders().getFirst("Windlass-Cluster");
        String[] path = exchange.getRequestURI().getPath().split("/", -1);
        long published = newAccounts.isEmpty() ? -1 : newAccounts.lastKey();
        if (isDown) {
            reply(exchange, 503, "{}");
            return;
        }
        if (meant != null && !meant.equals(id)) {
            reply(exchange, 412, "{}");
            return;
        }
        if (path[2].equals("status")) {
            reply(
                    exchange,
                    200,
                    "{\"window_ms\": 1, \"nodes\": [], \"cluster_id\": \"%s\", \"published\": %s}"
                            .formatted(id, published < 0 ? null : published));
            return;
        }
        long window = path[3].equals("latest") ? Math.max(0, published) : Long.parseLong(path[3]);
        if (window > published || window < firstKept) {
            reply(exchange, window > published ? 404 : 410, "{}");
        } else if (path.length == 4) {
            long accounts = newAccounts.headMap(window, true).values().stream()
                    .mapToLong(List::size)
                    .sum();
            reply(
                    exchange,
                    200,
                    "{\"window\": %d, \"accounts\": %d, \"components\": %d, \"retractions\": %d, \"total_retractions\": %d}"
                            .formatted(
                                    window,
                                    accounts,
                                    Math.min(1, accounts),
                                    splits.containsKey(window) ? 1 : 0,
                                    splits.headMap(window, true).size()));
        } else if (path[4].equals("splits")) {
            export(exchange, "account,label\n" + splits.getOrDefault(window, ""));
        } else if (splits.containsKey(window)
                && !"splits=known".equals(exchange.getRequestURI().getQuery())) {
            reply(exchange, 409, "{}");
        } else {
            String rows = newAccounts.getOrDefault(window, List.of()).stream()
                    .map(account -> "\"" + account.replace("\"", "\"\"") + "\",hub,7\n")
                    .collect(joining());
            export(exchange, "old_label,label,size\n" + rows);
        }
    }

    private void export(HttpExchange exchange, String csv) throws IOException {
        boolean isCut = cutExports.getAndUpdate(left -> Math.max(0, left - 1)) > 0;
        reply(exchange, 200, isCut ? csv : csv + exchange.getRequestHeaders().getFirst("Windlass-End-Mark") + "\n");
    }

    private static void reply(HttpExchange exchange, int status, String body) throws IOException {
        byte[] bytes = body.getBytes(UTF_8);
        try (exchange) {
            exchange.sendResponseHeaders(status, bytes.length);
            exchange.getResponseBody().write(bytes);
        }
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
