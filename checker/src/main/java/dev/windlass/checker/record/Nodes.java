package dev.windlass.checker.record;

import dev.windlass.checker.history.Call;
import dev.windlass.checker.history.Event;
import dev.windlass.client.Exchanges;
import dev.windlass.client.FailedNodes;
import dev.windlass.client.LatestAccounts;
import dev.windlass.client.Login;
import dev.windlass.client.LookupPipeline;
import dev.windlass.client.WindlassException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.io.IOUtils;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls the cluster's nodes. It tells "no answer now" from a reply that breaks the interface, and records the latter. */
public final class Nodes implements AutoCloseable {
    static final String CLUSTER = "Windlass-Cluster";

    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final Duration PIPELINED_PATIENCE = Duration.ofSeconds(1);

    record Request(String path, HttpRequest.Builder builder, boolean slow) {
        static Request get(String path) {
            return new Request(path, HttpRequest.newBuilder(), false);
        }

        static Request delete(String path) {
            return new Request(path, HttpRequest.newBuilder().DELETE(), false);
        }

        static Request post(String path, String contentType, byte[] body) {
            var builder = HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.ofByteArray(body));
            return new Request(path, builder, false).with("Content-Type", contentType);
        }

        static Request postJson(String path, Object body) {
            return post(path, "application/json", JsonMapper.shared().writeValueAsBytes(body));
        }

        Request with(String header, String value) {
            return new Request(path, builder.copy().header(header, value), slow);
        }

        /** Returns this request with a longer time-out, since an export may be silent for longer than other calls. */
        Request patiently() {
            return new Request(path, builder, true);
        }
    }

    interface Parser<T> {
        T parse(Reply reply) throws IOException, InterruptedException;
    }

    private final List<URI> urls;

    /** The places in {@link #urls} of the nodes that make up the cluster now. */
    private volatile List<Integer> members;

    private final Duration timeout;
    private final Login login;
    private final Consumer<Event> history;
    private final HttpClient client;
    private final FailedNodes failed;

    /** A client of the Redis protocol for each node. Each talks only to its own node, and is shared by all readers. */
    private final Map<Integer, LookupPipeline> pipelines = new ConcurrentHashMap<>();

    private volatile Optional<String> clusterId = Optional.empty();

    public Nodes(List<URI> urls, Duration timeout, Login login, Consumer<Event> history) {
        this.urls = new CopyOnWriteArrayList<>(urls);
        this.members = IntStream.range(0, urls.size()).boxed().toList();
        this.timeout = timeout;
        this.login = login;
        this.client = login.httpClient().build();
        this.failed = new FailedNodes(client, timeout);
        this.history = history;
    }

    /** Returns how many nodes the checker knows, including those that are only expected and those that have left. */
    int count() {
        return urls.size();
    }

    URI url(int node) {
        return urls.get(node);
    }

    /** Returns the number by which this run knows a node, which is the next free one if the URL is new. */
    public synchronized int meet(URI url) {
        if (!urls.contains(url)) {
            urls.add(url);
        }
        return urls.indexOf(url);
    }

    List<Integer> members() {
        return members;
    }

    void setMembers(List<Integer> members) {
        this.members = members;
    }

    /** Draws a member. */
    int any() {
        List<Integer> now = members;
        return now.get(ThreadLocalRandom.current().nextInt(now.size()));
    }

    int memberAfter(int node) {
        List<Integer> now = members;
        return now.get((now.indexOf(node) + 1) % now.size());
    }

    public Optional<JsonNode> status(int node) throws InterruptedException {
        return ask(node, Request.get("/v1/status"), Reply::json);
    }

    /** Returns the cluster's id. Until that is known it asks a node, and returns nothing if that has no answer. */
    Optional<String> clusterId(int node) throws InterruptedException {
        if (clusterId.isEmpty()) {
            ask(node, Request.get("/v1/status"), reply -> reply.header(CLUSTER))
                    .filter(id -> !id.isEmpty())
                    .ifPresent(id -> clusterId = Optional.of(id));
        }
        return clusterId;
    }

    <T> T askUntilAnswered(Request request, Parser<T> parser) throws InterruptedException {
        return askUntilAnswered(any(), request, parser);
    }

    /** Tries one node, and then the members in turn until one answers. Like any client that must not be late, it avoids silent ones. */
    <T> T askUntilAnswered(int first, Request request, Parser<T> parser) throws InterruptedException {
        for (int node = first; ; node = memberAfter(node)) {
            if (isSilent(node) && !members.stream().allMatch(this::isSilent)) {
                continue;
            }
            Optional<T> answer = ask(node, request, parser);
            if (answer.isPresent()) {
                return answer.get();
            }
        }
    }

    private boolean isSilent(int node) {
        return failed.standingOf(urls.get(node)) == FailedNodes.Standing.SILENT;
    }

    /** Makes one attempt at a request. When there is no answer it pauses briefly, so that callers may simply loop. */
    <T> Optional<T> ask(int node, Request request, Parser<T> parser) throws InterruptedException {
        long startUs = Clock.nowUs();
        try {
            return Optional.of(exchange(node, request, parser));
        } catch (Reply.MalformedException | JacksonException | NumberFormatException | CSVException e) {
            var call = new Call(node, startUs, Clock.nowUs());
            history.accept(new Event.Malformed(call, request.path(), String.valueOf(e.getMessage())));
        } catch (HttpTimeoutException silence) {
            failed.noteFailure(urls.get(node), silence);
        } catch (IOException noAnswer) {
            // Like a time-out, a broken connection, 429 and 503 are allowed at any time.
        }
        Thread.sleep(RETRY_PAUSE);
        return Optional.empty();
    }

    /** Looks up by the Redis protocol, and returns nothing if the node has no answer now. */
    Optional<LatestAccounts> lookUpPipelined(int node, List<String> ids) throws InterruptedException {
        long startUs = Clock.nowUs();
        LookupPipeline pipeline =
                pipelines.computeIfAbsent(node, _ -> new LookupPipeline(() -> List.of(urls.get(node)), login));
        try {
            return Optional.of(pipeline.lookUp(ids, PIPELINED_PATIENCE).get());
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof WindlassException refusal
                    && refusal.status() == WindlassException.NO_ANSWER)) {
                history.accept(new Event.Malformed(
                        new Call(node, startUs, Clock.nowUs()), "MGET", String.valueOf(e.getCause())));
            }
            return Optional.empty();
        }
    }

    private <T> T exchange(int node, Request request, Parser<T> parser) throws IOException, InterruptedException {
        Duration limit = request.slow() ? timeout.multipliedBy(4) : timeout;
        HttpRequest.Builder builder =
                request.builder().copy().uri(urls.get(node).resolve(request.path()));
        long startUs = Clock.nowUs();
        HttpResponse<InputStream> response =
                Exchanges.begin(client, login.authorized(builder), HttpResponse.BodyHandlers.ofInputStream(), limit);
        try {
            var reply = new Reply(node, startUs, response, limit);
            if (reply.status() == 429 || reply.status() == 503) {
                Reply.require(!reply.header("Retry-After").isEmpty(), reply.status() + " without Retry-After");
                throw new IOException(reply.problem().toString());
            }
            return parser.parse(reply);
        } catch (UncheckedIOException e) {
            throw e.getCause() == null ? new IOException(e) : e.getCause();
        } finally {
            IOUtils.closeQuietly(response.body());
        }
    }

    @Override
    public void close() {
        client.shutdownNow();
        pipelines.values().forEach(LookupPipeline::close);
    }
}
