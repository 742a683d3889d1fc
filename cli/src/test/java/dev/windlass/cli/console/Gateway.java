package dev.windlass.cli.console;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Stands between a browser and a node, and delays or drops replies. To a browser it is another node of the cluster. */
final class Gateway implements AutoCloseable {
    private static final List<String> HEADERS = List.of("Content-Type", "Idempotency-Key", "Content-Security-Policy");

    private record Hold(String call, boolean isOfRequests, CountDownLatch reached, CountDownLatch released) {}

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final HttpServer server;
    private final int nodePort;
    private volatile @Nullable Hold hold;
    private volatile boolean isDown;

    Gateway(int nodePort) throws IOException {
        this.nodePort = nodePort;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::serve);
        server.setExecutor(threads);
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort() + "/";
    }

    /** Keeps back the node's replies to a call, such as {@code GET /v1/status}. */
    void hold(String call) {
        hold = new Hold(call, /* isOfRequests= */ false, new CountDownLatch(1), new CountDownLatch(1));
    }

    /** Keeps a call's requests from the node. */
    void holdRequests(String call) {
        hold = new Hold(call, /* isOfRequests= */ true, new CountDownLatch(1), new CountDownLatch(1));
    }

    /** Lets later calls pass, and never those that are held. */
    void loseHeld() {
        hold = null;
    }

    void awaitHeld() {
        Hold held = Objects.requireNonNull(hold);
        RunningCluster.await("a held reply", () -> held.reached.getCount() == 0);
    }

    void release() {
        Hold held = hold;
        hold = null;
        if (held != null) {
            held.released.countDown();
        }
    }

    /** Drops the held replies and every later call, as a node does that has died. */
    void goDown() {
        isDown = true;
        release();
    }

    void comeBack() {
        isDown = false;
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            awaitRelease(exchange, /* isRequest= */ true);
            if (isDown) {
                return;
            }
            HttpResponse<InputStream> reply = client.send(requestOf(exchange), BodyHandlers.ofInputStream());
            try (InputStream body = reply.body()) {
                awaitRelease(exchange, /* isRequest= */ false);
                if (!isDown) {
                    HEADERS.forEach(name -> reply.headers()
                            .firstValue(name)
                            .ifPresent(value -> exchange.getResponseHeaders().set(name, value)));
                    exchange.sendResponseHeaders(reply.statusCode(), 0);
                    stream(body, exchange);
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void awaitRelease(HttpExchange exchange, boolean isRequest) throws InterruptedException {
        String call =
                exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
        Hold held = hold;
        if (held != null && held.call.equals(call) && held.isOfRequests == isRequest) {
            held.reached.countDown();
            held.released.await();
        }
    }

    private HttpRequest requestOf(HttpExchange exchange) throws IOException {
        var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + nodePort + exchange.getRequestURI()))
                .method(
                        exchange.getRequestMethod(),
                        BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
        HEADERS.stream()
                .filter(exchange.getRequestHeaders()::containsKey)
                .forEach(name ->
                        request.header(name, exchange.getRequestHeaders().getFirst(name)));
        return request.build();
    }

    /** Events must not wait in a buffer. */
    private static void stream(InputStream body, HttpExchange exchange) throws IOException {
        byte[] buffer = new byte[8192];
        for (int length = body.read(buffer); length >= 0; length = body.read(buffer)) {
            exchange.getResponseBody().write(buffer, 0, length);
            exchange.getResponseBody().flush();
        }
    }

    @Override
    public void close() {
        server.stop(0);
        client.shutdownNow();
        threads.shutdownNow();
    }
}
