package dev.windlass.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The calls whose replies are JSON. Each returns only once some node has answered. */
public record ClusterClient(Nodes nodes) implements WriterCalls {
    private static final JsonMapper JSON = JsonMapper.shared();
    private static final Duration TIMEOUT = Nodes.TIMEOUT;
    /** How long one request waits for a window. It is short, because while the client waits on a paused node it does not see the window. */
    private static final Duration WINDOW_WAIT = Duration.ofSeconds(1);

    /** Waits until the cluster accepts links, with every node up, and tells whether it has published a window. */
    public boolean awaitReady() throws InterruptedException {
        return nodes.untilAnswered("waiting for a ready cluster", node -> {
            JsonNode status = ok(get(node, "/v1/status", TIMEOUT));
            if (!isWhole(status)) {
                throw new IOException(status.toString());
            }
            return status.hasNonNull("published");
        });
    }

    public int coordinator() throws InterruptedException {
        return nodes.untilAnswered(
                "waiting for a coordinator",
                node -> ok(get(node, "/v1/status", TIMEOUT))
                        .path("coordinator")
                        .intValueOpt()
                        .orElseThrow(() -> new IOException("there is none")));
    }

    /** Returns the pages that the fullest node would need after the loss of another, which is what counts against its memory. */
    public long neededMemoryBytes() throws InterruptedException {
        return read("/v1/status")
                .required("budgets")
                .valueStream()
                .filter(budget -> budget.required("resource").asString().equals("memory"))
                .mapToLong(budget -> budget.required("needed_bytes").asLong())
                .sum();
    }

    private static boolean isWhole(JsonNode status) {
        return status.required("ready").asBoolean()
                && status.required("fully_replicated").asBoolean();
    }

    /** Sends a batch until it has a verdict, and fails unless every link is accepted. With no writer it is plain. */
    public Attempts send(Batch batch, @Nullable String writer) throws InterruptedException {
        AtomicInteger tries = new AtomicInteger();
        AtomicInteger refused = new AtomicInteger();
        JsonNode verdict = nodes.untilAnswered("batch " + batch.idempotencyKey(), node -> {
            tries.incrementAndGet();
            HttpRequest.Builder request = post(node, "/v1/links", batch.contentType(), batch.body())
                    .header("Idempotency-Key", batch.idempotencyKey());
            if (writer != null) {
                request.header("Windlass-Writer", writer);
            }
            try {
                return ok(nodes.send(request, BodyHandlers.ofString()));
            } catch (Nodes.Refusal e) {
                refused.incrementAndGet();
                throw e;
            }
        });
        JsonNode rejected = verdict.path("rejected");
        if (verdict.required("accepted").asInt() != batch.links() || !rejected.isEmpty()) {
            throw new RequestFailure("batch %s of %d links: %s accepted and %d rejected, the first as %s"
                    .formatted(
                            batch.idempotencyKey(),
                            batch.links(),
                            verdict.get("accepted"),
                            rejected.size(),
                            rejected.path(0)));
        }
        return new Attempts(refused.get(), tries.get() - refused.get() - 1);
    }

    @Override
    public void mark(String writer, long timeMs) throws InterruptedException {
        postJson("/v1/writers/" + writer, Map.of("mark", timeMs));
    }

    @Override
    public void endWriter(String writer) throws InterruptedException {
        String path = "/v1/writers/" + writer;
        nodes.untilAnswered(
                path,
                node -> ok(nodes.send(
                        HttpRequest.newBuilder(node.resolve(path))
                                .timeout(TIMEOUT)
                                .DELETE(),
                        BodyHandlers.ofString())));
    }

    /** Posts JSON under an idempotency key, and returns the reply. */
    public JsonNode postOnce(String path, String key, Map<String, ?> fields) throws InterruptedException {
        byte[] body = JSON.writeValueAsBytes(fields);
        return nodes.untilAnswered(
                path,
                node -> ok(nodes.send(
                        post(node, path, "application/json", body).header("Idempotency-Key", key),
                        BodyHandlers.ofString())));
    }

    /** Returns the window in which a retraction was applied, or nothing while it is pending. */
    public OptionalLong retractionWindow(String id) throws InterruptedException {
        JsonNode retraction = read("/v1/retractions/" + id);
        return retraction.required("state").asString().equals("applied")
                ? OptionalLong.of(retraction.required("window").asLong())
                : OptionalLong.empty();
    }

    public List<JsonNode> retractions() throws InterruptedException {
        JsonNode page = read("/v1/retractions");
        List<JsonNode> all = new ArrayList<>(page.required("retractions").values());
        while (page.hasNonNull("next")) {
            page = read("/v1/retractions?cursor="
                    + URLEncoder.encode(page.get("next").asString(), UTF_8));
            all.addAll(page.required("retractions").values());
        }
        return all;
    }

    public void moveWatermark(long timeMs) throws InterruptedException {
        postJson("/v1/watermark", Map.of("time", timeMs));
    }

    public void switchToWallClock() throws InterruptedException {
        postJson("/v1/clock", Map.of("mode", "wall"));
    }

    public WindowSummary awaitWindow(long window) throws InterruptedException {
        String path = "/v1/windows/" + window + "?wait=" + WINDOW_WAIT.toSeconds() + "s";
        JsonNode summary = nodes.untilAnswered("waiting for window " + window, node -> {
            long startNanos = System.nanoTime();
            HttpResponse<String> response = get(node, path, WINDOW_WAIT.multipliedBy(2));
            // Ask again at once: a pause between two waits would be counted as lag.
            while (response.statusCode() == 404) {
                if (System.nanoTime() - startNanos > nodes.patience().toNanos()) {
                    throw new IOException("not published; status: "
                            + get(node, "/v1/status", TIMEOUT).body());
                }
                response = get(node, path, WINDOW_WAIT.multipliedBy(2));
            }
            return ok(response);
        });
        return new WindowSummary(
                summary.required("window").asLong(),
                summary.required("start").asLong(),
                summary.required("end").asLong(),
                summary.required("links").asLong(),
                summary.required("accounts").asLong(),
                summary.required("components").asLong(),
                summary.required("supersteps").asInt());
    }

    public JsonNode read(String path) throws InterruptedException {
        return nodes.untilAnswered(path, node -> ok(get(node, path, TIMEOUT)));
    }

    /** Posts a JSON object to a read call, and returns the parsed reply. */
    public JsonNode ask(String path, Map<String, ?> fields) throws InterruptedException {
        return JSON.readTree(postJson(path, fields));
    }

    public List<Lookup> lookUp(long window, List<String> accounts) throws InterruptedException {
        JsonNode reply = JSON.readTree(postJson("/v1/lookup?window=" + window, Map.of("accounts", accounts)));
        JsonNode results = reply.required("results");
        if (reply.required("window").asLong() != window || results.size() != accounts.size()) {
            throw new RequestFailure("a lookup of %d accounts in window %d gave %d in window %s"
                    .formatted(accounts.size(), window, results.size(), reply.get("window")));
        }
        List<Lookup> lookups = new ArrayList<>();
        for (int i = 0; i < accounts.size(); i++) {
            lookups.add(lookup(reply, results.get(i), accounts.get(i)));
        }
        return lookups;
    }

    static Lookup lookup(JsonNode reply, JsonNode result, String account) {
        if (!result.required("account").asString().equals(account)) {
            throw new RequestFailure("a lookup of " + account + " gave " + result);
        }
        return new Lookup(
                reply.required("window").asLong(),
                account,
                result.required("label").stringValue(null),
                result.required("size").asLong(),
                result.path("tags")
                        .propertyStream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, tag -> tag.getValue().asLong())));
    }

    private String postJson(String path, Map<String, ?> fields) throws InterruptedException {
        byte[] body = JSON.writeValueAsBytes(fields);
        return nodes.untilAnswered(path, node -> {
            HttpResponse<String> response =
                    nodes.send(post(node, path, "application/json", body), BodyHandlers.ofString());
            Nodes.requireOk(response, response.body());
            return response.body();
        });
    }

    private HttpResponse<String> get(URI node, String path, Duration timeout) throws IOException, InterruptedException {
        return nodes.send(HttpRequest.newBuilder(node.resolve(path)).timeout(timeout), BodyHandlers.ofString());
    }

    private static HttpRequest.Builder post(URI node, String path, String contentType, byte[] body) {
        return HttpRequest.newBuilder(node.resolve(path))
                .timeout(TIMEOUT)
                .header("Content-Type", contentType)
                .POST(BodyPublishers.ofByteArray(body));
    }

    private static JsonNode ok(HttpResponse<String> response) throws Nodes.Refusal {
        Nodes.requireOk(response, response.body());
        return JSON.readTree(response.body());
    }
}
