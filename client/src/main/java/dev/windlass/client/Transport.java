package dev.windlass.client;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Sends a call again and again, to one node after another, until it has an answer or patience runs out. */
final class Transport implements AutoCloseable {
    private static final String CLUSTER = "Windlass-Cluster";
    private static final int UNKNOWN_TOKEN = 401;
    private static final int OVERLOADED = 429;

    /**
     * The statuses after which a call is retried. 408 means that the body came too slowly. 502 and 504 come from a proxy whose node
     * is gone.
     */
    private static final Set<Integer> ASK_AGAIN = Set.of(408, OVERLOADED, 502, 503, 504);

    private static final Set<Integer> FROM_PROXY = Set.of(502, 504);

    /**
     * Refusals that say nothing about earlier attempts of the call: a token may have expired since, and another node may have had
     * more memory.
     */
    private static final Set<Integer> OF_ONE_ATTEMPT = Set.of(UNKNOWN_TOKEN, 403, 413);

    private static final int MAX_TIMEOUT_DOUBLINGS = 3;
    private static final int MAX_PROBLEM_BYTES = 1 << 16;
    private static final long FIRST_BACKOFF_MILLIS = 10;
    private static final long MAX_BACKOFF_MILLIS = 1_000;
    private static final long LOOK_AGAIN_NANOS = Duration.ofMillis(50).toNanos();

    private static final ScopedValue<Boolean> IN_BACKGROUND = ScopedValue.newInstance();

    /** Reads a successful reply's body, and either closes it or passes it on. */
    private interface BodyReader<T> {
        T read(HttpResponse<InputStream> response) throws IOException;
    }

    /** A call that may change from one attempt to the next. */
    interface Attempts {
        Call next();

        /** Hears that an attempt has failed, and another will follow. */
        default void noteFailure(String failure, boolean wasOverloaded) {}
    }

    /** Hears of the calls that the program makes. */
    interface Watcher {
        /** Returns what is to be run when the call has ended. */
        default Runnable begin(Call call) {
            return () -> {};
        }

        /** Returns a call as its next attempt is to be sent, given whether an earlier one got a 429. */
        default Call beforeAttempt(Call call, boolean wasOverloaded) {
            return call;
        }
    }

    private record Unchanging(Call next) implements Attempts {}

    private final Nodes nodes;
    private final ClientOptions options;
    private final Login login;
    private final HttpClient http;
    private final FailedNodes failed;
    private final Pulse pulse;
    private final OwnCluster cluster = new OwnCluster();
    private volatile Watcher watcher = new Watcher() {};
    private volatile boolean closing;

    Transport(Nodes nodes, ClientOptions options) {
        this.nodes = nodes;
        this.options = options;
        login = new Login(options.token(), options.tls());
        http = login.httpClient().build();
        failed = new FailedNodes(http, options.attemptTimeout());
        pulse = new Pulse(failed::isLive);
    }

    /** Wraps a task of the client's own, so that its calls are not reported as the program's. */
    static Runnable inBackground(Runnable calls) {
        return () -> ScopedValue.where(IN_BACKGROUND, true).run(calls);
    }

    void reportTo(Watcher given) {
        watcher = given;
    }

    OwnCluster cluster() {
        return cluster;
    }

    private void noteAnswerOf(String id) {
        if (!cluster.admits(id)) {
            throw OwnCluster.refusalOf("A node", "This is cluster " + id);
        }
    }

    /** Returns the reply as a record. One that is cut short is asked for again. */
    <T> T json(Call call, Class<T> type) {
        return json(new Unchanging(call), type);
    }

    /** Like {@link #json(Call, Class)}, for a call that changes between its attempts. */
    <T> T json(Attempts attempts, Class<T> type) {
        try {
            return exchange(attempts, response -> Json.readReply(readAll(response.body()), type));
        } catch (JacksonException e) {
            throw new WindlassException(
                    WindlassException.NO_ANSWER,
                    "The reply to " + attempts.next().target() + " is not from a Windlass node",
                    e);
        }
    }

    /** Makes a call that is worth a few more attempts although the client is closing. */
    void lastWord(Call call) {
        var _ = exchange(
                () -> call,
                response -> readAll(response.body()),
                _ -> false,
                spent -> spent.compareTo(options.attemptTimeout()) > 0);
    }

    /** Returns a reply that shows by itself whether it is whole, as by a checksum. After a broken connection it asks again. */
    byte[] bytes(Call call) {
        return exchange(() -> call, response -> readAll(response.body()));
    }

    /** Returns all of a streamed reply. One that is cut short is asked for again. */
    byte[] provenBytes(Call call) {
        EndMark mark = EndMark.random();
        return exchange(() -> mark.askedFor(call), response -> readAll(mark.checking(response.body())));
    }

    private static byte[] readAll(InputStream body) throws IOException {
        try (body) {
            return body.readAllBytes();
        }
    }

    /** Returns the reply while its body arrives. Nothing is asked again once it has begun. */
    HttpResponse<InputStream> stream(Call call) {
        return exchange(() -> call, response -> response);
    }

    /**
     * Like {@link #stream}, for an export, which the node may pause in favour of windows. The stream waits as long as the node
     * answers other calls, and throws if the body ends early.
     */
    InputStream export(Call call) {
        EndMark mark = EndMark.random();
        return exchange(
                () -> mark.askedFor(call),
                response -> mark.checking(response.body()),
                failed::answers,
                this::isOutOfPatience);
    }

    /** Returns all rows of an export, and starts again if it is cut short. */
    <T> List<T> csv(Call call, Function<CsvRecord, T> reader) {
        EndMark mark = EndMark.random();
        return exchange(
                () -> mark.askedFor(call),
                response -> {
                    try (InputStream body = mark.checking(response.body())) {
                        String text = new String(body.readAllBytes(), StandardCharsets.UTF_8);
                        return CsvReader.builder().ofCsvRecord(text).stream()
                                .skip(1)
                                .map(reader)
                                .toList();
                    }
                },
                failed::answers,
                this::isOutOfPatience);
    }

    private <T> T exchange(Attempts attempts, BodyReader<T> reader) {
        return exchange(attempts, reader, _ -> false, this::isOutOfPatience);
    }

    private boolean isOutOfPatience(Duration spent) {
        return closing || spent.compareTo(options.patience()) > 0;
    }

    private <T> T exchange(
            Attempts attempts, BodyReader<T> reader, Predicate<URI> isAtWork, Predicate<Duration> givesUp) {
        Runnable end = IN_BACKGROUND.isBound() ? () -> {} : watcher.begin(attempts.next());
        try {
            return keepTrying(attempts, reader, isAtWork, givesUp);
        } finally {
            end.run();
        }
    }

    private <T> T keepTrying(
            Attempts attempts, BodyReader<T> reader, Predicate<URI> isAtWork, Predicate<Duration> givesUp) {
        long start = System.nanoTime();
        int timeouts = 0;
        UUID id = UUID.randomUUID();
        // The number rises only after an attempt that no node has answered, since only such an attempt can still be
        // waiting somewhere.
        int attempt = 1;
        long backoffMillis = FIRST_BACKOFF_MILLIS;
        String refusal = null;
        boolean mayBeStored = false;
        boolean wasOverloaded = false;
        Set<Nodes.Node> strangers = new HashSet<>();
        String key = attempts instanceof Unchanging(Call batch) && batch.isSubmission() ? batch.key() : null;
        boolean isMark = attempts.next().isMarkOrHold();
        Nodes.Choice choice = nodes.choose(failed, null, key, isMark);
        Duration pause = attempts instanceof Unchanging(Call only) && only.isLookup() ? Duration.ZERO : choice.delay();
        Runnable onSuccess = () -> {};
        while (true) {
            sleep(pause);
            pause = Duration.ofMillis(ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis + 1));
            backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
            Nodes.Node node = choice.node();
            Call call = watcher.beforeAttempt(attempts.next(), wasOverloaded);
            int doublings = call.isUrgent() ? 0 : Math.min(timeouts, MAX_TIMEOUT_DOUBLINGS);
            String failure;
            try {
                long sentNanos = System.nanoTime();
                HttpResponse<InputStream> response = send(
                        call.asAttempt(id, attempt),
                        node.url,
                        options.attemptTimeout().multipliedBy(1L << doublings),
                        isAtWork,
                        haste(call, node, timeouts));
                if (call.isHasty()) {
                    pulse.noteReply(node.url, sentNanos);
                }
                InputStream body = response.body();
                Duration retryAfter = retryAfter(response);
                failed.noteAnswer(node.url);
                if (response.statusCode() / 100 == 2) {
                    onSuccess.run();
                    requireOwnCluster(response);
                    if (key != null) {
                        nodes.notePartitions(
                                node,
                                response.headers().firstValue(KeyOwners.HEADER).orElse(""));
                    }
                    return reader.read(response);
                }
                if (call.isLookup()) {
                    // The refusal may be about these accounts and not about this node. So the node is avoided only if
                    // the second attempt succeeds elsewhere.
                    onSuccess = refusal == null ? () -> nodes.leaveAlone(node, retryAfter) : () -> {};
                } else if (response.statusCode() != OVERLOADED
                        || !call.headers().containsKey("Windlass-Holding")) {
                    // The cluster grants room window by window, so batches that hold an earlier window open must not be
                    // paused along with this one.
                    nodes.leaveAlone(node, retryAfter);
                }
                failure = detail(response.statusCode(), body);
                if (response.statusCode() == OwnCluster.OTHER_CLUSTER) {
                    passOver(node, strangers, OwnCluster.refusalOf(node.url, failure));
                } else if (!ASK_AGAIN.contains(response.statusCode())) {
                    WindlassException refused =
                            mayBeStored && call.isBatch() && OF_ONE_ATTEMPT.contains(response.statusCode())
                                    ? WindlassException.afterUnansweredAttempt(failure)
                                    : new WindlassException(response.statusCode(), failure, null);
                    if (response.statusCode() != UNKNOWN_TOKEN) {
                        throw refused;
                    }
                    // A node of another cluster that has security on refuses the token before it checks the cluster's
                    // id.
                    passOver(node, strangers, refused);
                }
                mayBeStored |= response.statusCode() / 100 == 5;
                refusal = failure;
                attempt += FROM_PROXY.contains(response.statusCode()) ? 1 : 0;
                if (response.statusCode() == OVERLOADED) {
                    wasOverloaded = true;
                    // Overload affects the whole cluster, so trying another node at once would only add to it.
                    pause = longer(pause, retryAfter);
                }
            } catch (IOException e) {
                distrustIn(e, node.url).ifPresent(distrust -> passOver(node, strangers, distrust));
                failure = e instanceof ConnectException ? "cannot connect" : String.valueOf(e.getMessage());
                // A time-out is not held against a node that answers other calls: all nodes may be waiting for one that
                // has stopped.
                if (!(e instanceof HttpTimeoutException && call.isHasty() && pulse.isAlive(node.url))) {
                    failed.noteFailure(node.url, e);
                }
                mayBeStored |= !(e instanceof ConnectException);
                attempt += e instanceof ConnectException ? 0 : 1;
                timeouts += e instanceof HttpTimeoutException ? 1 : 0;
            }
            choice = nodes.choose(failed, node, key, isMark);
            pause = call.isLookup() ? pause : longer(pause, choice.delay());
            if (givesUp.test(pause.plusNanos(System.nanoTime() - start))) {
                throw WindlassException.outOfPatience(node.url.toString(), failure, refusal);
            }
            attempts.noteFailure(failure, wasOverloaded);
            if (!IN_BACKGROUND.isBound()) {
                options.onRetry().accept(node.url + ": " + failure);
            }
        }
    }

    private void requireOwnCluster(HttpResponse<InputStream> response) throws IOException {
        try {
            response.headers().firstValue(CLUSTER).ifPresent(this::noteAnswerOf);
        } catch (WindlassException e) {
            response.body().close();
            throw e;
        }
    }

    /**
     * Stops using a node that seems to belong to another cluster, or throws {@code otherwise} if none is left. The address of a node
     * that has left may have been reused, as for a drill.
     */
    private void passOver(Nodes.Node node, Set<Nodes.Node> strangers, WindlassException otherwise) {
        strangers.add(node);
        if (!nodes.canDoWithout(strangers)) {
            throw otherwise;
        }
        failed.noteFailure(node.url, new IOException(otherwise));
    }

    /** Returns when to leave a node before the time-out, given the moment from which the request has been waiting. */
    private @Nullable LongUnaryOperator haste(Call call, Nodes.Node node, int timeouts) {
        if (!call.isHasty() || timeouts > MAX_TIMEOUT_DOUBLINGS || nodes.count() == 1) {
            return null;
        }
        return since -> {
            long stopped = pulse.deadline(node.url, since, timeouts);
            long deadline = call.isUrgent() ? earlier(stopped, since + pulse.longestWaitNanos(timeouts)) : stopped;
            long now = System.nanoTime();
            return deadline - now > 0 || nodes.hasAnotherThatAnswers(failed, node) ? deadline : now + LOOK_AGAIN_NANOS;
        };
    }

    private HttpResponse<InputStream> send(
            Call call, URI url, Duration timeout, Predicate<URI> isAtWork, @Nullable LongUnaryOperator haste)
            throws IOException {
        HttpRequest.Builder request = HttpRequest.newBuilder(Urls.of(url, call.target()));
        call.headers().forEach(request::header);
        cluster.id().ifPresent(id -> request.header(CLUSTER, id));
        byte[] body = call.body();
        WatchedUpload upload = new WatchedUpload(body == null ? new byte[0] : body);
        request.method(call.method(), body == null ? BodyPublishers.noBody() : upload);
        Silence silence = new Silence(timeout.plus(call.hold()), () -> isAtWork.test(url));
        try {
            return Exchanges.begin(http, login.authorized(request), _ -> new WatchedBody(silence), () -> {
                long since = upload.busyUntilNanos();
                long deadline = silence.deadline(since);
                return haste == null ? deadline : earlier(deadline, haste.applyAsLong(since));
            });
        } catch (InterruptedException e) {
            throw WindlassException.interrupted(e);
        }
    }

    private static Duration retryAfter(HttpResponse<?> response) {
        return response.headers()
                .firstValue("Retry-After")
                .filter(seconds -> seconds.matches("[0-9]{1,6}"))
                .map(seconds -> Duration.ofSeconds(Long.parseLong(seconds)))
                .orElse(Duration.ZERO);
    }

    private static String detail(int status, InputStream body) throws IOException {
        try (body) {
            JsonNode detail =
                    Json.MAPPER.readTree(body.readNBytes(MAX_PROBLEM_BYTES)).path("detail");
            return detail.isString() ? detail.asString() : "HTTP status " + status;
        } catch (JacksonException e) {
            return "HTTP status " + status;
        }
    }

    private static Optional<WindlassException> distrustIn(IOException failure, URI url) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof CertificateException) {
                return Optional.of(new WindlassException(
                        WindlassException.NO_ANSWER,
                        url + " is not trusted (see WINDLASS_CA): " + cause.getMessage(),
                        failure));
            }
        }
        return Optional.empty();
    }

    private static long earlier(long oneNanos, long otherNanos) {
        return oneNanos - otherNanos < 0 ? oneNanos : otherNanos;
    }

    private static Duration longer(Duration one, Duration other) {
        return one.compareTo(other) >= 0 ? one : other;
    }

    private static void sleep(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException e) {
            throw WindlassException.interrupted(e);
        }
    }

    /** From now on a call gets one attempt. */
    void stopRetrying() {
        closing = true;
    }

    @Override
    public void close() {
        stopRetrying();
        http.shutdownNow();
    }
}
