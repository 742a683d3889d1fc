package dev.windlass.bench.http;

import dev.windlass.client.FailedNodes;
import dev.windlass.client.Login;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** The nodes of a cluster. Spreads calls over them, and repeats each on the next node until one answers. */
public final class Nodes implements AutoCloseable {
    /** The longest that a client may wait for a node, if its links are never to be late. */
    static final Duration TIMEOUT = Duration.ofSeconds(4);

    private static final Duration FIRST_PAUSE = Duration.ofMillis(5);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(200);

    private final List<URI> urls;
    private final Login login;
    private final Duration patience;
    private final AtomicInteger turn = new AtomicInteger();
    private final HttpClient http;
    private final FailedNodes failed;

    /** One try of a call. An {@link IOException} means that there is no answer yet. */
    interface Attempt<T> {
        T on(URI node) throws IOException, InterruptedException;
    }

    /** A 429 or 503. */
    static final class Refusal extends IOException {
        Refusal(String message) {
            super(message);
        }
    }

    public Nodes(List<URI> urls, Login login, Duration patience) {
        this.urls = List.copyOf(urls);
        this.login = login;
        this.http = login.httpClient().connectTimeout(Duration.ofSeconds(2)).build();
        this.failed = new FailedNodes(http, TIMEOUT);
        this.patience = patience;
    }

    public int count() {
        return urls.size();
    }

    /** Fails if something that was due at a time has been waited for too long. */
    public void checkPatience(String awaited, long dueMs) {
        if (System.currentTimeMillis() - dueMs > patience.toMillis()) {
            throw new RequestFailure("waited " + patience.toSeconds() + " s for " + awaited);
        }
    }

    public Duration patience() {
        return patience;
    }

    <T> T untilAnswered(String call, Attempt<T> attempt) throws InterruptedException {
        return untilAnswered(call, turn.getAndIncrement(), attempt);
    }

    <T> T untilAnswered(String call, int firstNode, Attempt<T> attempt) throws InterruptedException {
        long startNanos = System.nanoTime();
        Duration pause = FIRST_PAUSE;
        for (int node = firstNode; ; node++) {
            int id = Math.floorMod(node, urls.size());
            if (isAvoided(id)) {
                continue;
            }
            URI url = urls.get(id);
            try {
                return attempt.on(url);
            } catch (IOException e) {
                if (e instanceof HttpTimeoutException) {
                    failed.noteFailure(url, e);
                }
                if (System.nanoTime() - startNanos > patience.toNanos()) {
                    throw new RequestFailure("%s had no answer for %d s; last, from %s: %s"
                            .formatted(call, patience.toSeconds(), url, e));
                }
            }
            // Retry-After counts whole seconds, and obeying it would measure that rounding instead of the cluster.
            Thread.sleep(pause);
            pause = Duration.ofNanos(Math.min(2 * pause.toNanos(), LONGEST_PAUSE.toNanos()));
        }
    }

    /** A node that has let a call time out is left alone until its health answers, while there is another. */
    private boolean isAvoided(int node) {
        return isSilent(node) && IntStream.range(0, urls.size()).anyMatch(other -> !isSilent(other));
    }

    private boolean isSilent(int node) {
        return failed.standingOf(urls.get(node)) == FailedNodes.Standing.SILENT;
    }

    <T> HttpResponse<T> send(HttpRequest.Builder request, HttpResponse.BodyHandler<T> body)
            throws IOException, InterruptedException {
        return http.send(login.authorized(request), body);
    }

    /** Throws unless the call succeeded: a {@link Refusal} if the call may be repeated, and otherwise a failure. */
    static void requireOk(HttpResponse<?> response, String body) throws Refusal {
        int status = response.statusCode();
        if (status == 429 || status == 503) {
            throw new Refusal(status + " " + body);
        }
        if (status / 100 != 2) {
            throw new RequestFailure(
                    "%s %s gave %d %s".formatted(response.request().method(), response.uri(), status, body));
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
