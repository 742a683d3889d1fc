package dev.windlass.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/** A server that records each request, and gives scripted replies in turn, the last one for ever. */
final class FakeNode implements AutoCloseable {
    record Request(String target, String key, String body, long nanos, String attempt) {}

    final List<Request> requests = new CopyOnWriteArrayList<>();

    /** Whether {@code /health} and {@code /live} answer. Calls to them are neither recorded nor scripted. */
    volatile boolean healthy;

    private final List<HttpHandler> script = new CopyOnWriteArrayList<>();
    private final CountDownLatch closed = new CountDownLatch(1);
    private final HttpServer server;

    FakeNode() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", exchange -> {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            String key = exchange.getRequestHeaders().getFirst("Idempotency-Key");
            requests.add(new Request(
                    exchange.getRequestURI().toString(),
                    key,
                    body,
                    System.nanoTime(),
                    exchange.getRequestHeaders().getFirst("Windlass-Attempt")));
            script.get(Math.min(requests.size(), script.size()) - 1).handle(exchange);
        });
        HttpHandler probe = exchange -> {
            while (!healthy && closed.getCount() > 0) {
                LockSupport.parkNanos(10_000_000);
            }
            exchange.sendResponseHeaders(200, -1);
        };
        server.createContext("/health", probe);
        server.createContext("/live", probe);
        server.start();
    }

    URI url() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    /** Takes the calls under a path out of the script. */
    FakeNode serve(String path, HttpHandler handler) {
        server.createContext(path, handler);
        return this;
    }

    static void answer(HttpExchange exchange, int status, String body) throws IOException {
        exchange.sendResponseHeaders(status, 0);
        write(exchange, body);
        end(exchange);
    }

    private static void end(HttpExchange exchange) throws IOException {
        String mark = exchange.getRequestHeaders().getFirst("Windlass-End-Mark");
        if (mark != null && exchange.getResponseCode() == 200) {
            write(exchange, mark + "\n");
        }
        exchange.close();
    }

    FakeNode reply(int status, String body) {
        return then(exchange -> answer(exchange, status, body));
    }

    FakeNode askAgain(int status, int seconds) {
        return then(exchange -> {
            exchange.getResponseHeaders().add("Retry-After", Integer.toString(seconds));
            exchange.sendResponseHeaders(status, -1);
        });
    }

    FakeNode hang() {
        return then(_ -> awaitClose());
    }

    FakeNode hangAfter(String start) {
        return then(exchange -> {
            exchange.sendResponseHeaders(200, 0);
            write(exchange, start);
            awaitClose();
        });
    }

    /** Sends each part after a pause. */
    FakeNode trickle(List<String> parts, Duration pause) {
        return then(exchange -> {
            exchange.sendResponseHeaders(200, 0);
            for (String part : parts) {
                LockSupport.parkNanos(pause.toNanos());
                write(exchange, part);
            }
            end(exchange);
        });
    }

    /** Ends a reply early, and as cleanly as a proxy can when its node dies. */
    FakeNode cutByProxy(String start) {
        return then(exchange -> {
            exchange.sendResponseHeaders(200, 0);
            write(exchange, start);
            exchange.close();
        });
    }

    FakeNode breakAfter(String start) {
        return then(exchange -> {
            exchange.sendResponseHeaders(200, 0);
            write(exchange, start);
            throw new IOException("The server drops the connection");
        });
    }

    private FakeNode then(HttpHandler step) {
        script.add(step);
        return this;
    }

    private static void write(HttpExchange exchange, String text) throws IOException {
        exchange.getResponseBody().write(text.getBytes(UTF_8));
        exchange.getResponseBody().flush();
    }

    private void awaitClose() {
        try {
            closed.await();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void close() {
        closed.countDown();
        server.stop(0);
    }
}
