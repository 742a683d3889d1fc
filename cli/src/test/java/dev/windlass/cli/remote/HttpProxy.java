package dev.windlass.cli.remote;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.Executors;
import java.util.function.BiPredicate;

/** Stands before one node, and shows a test each request's path and body. One that does not pass gets the status {@code refusal}. */
final class HttpProxy implements AutoCloseable {
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final HttpServer proxy;
    private final int refusal;
    private final BiPredicate<String, byte[]> passes;

    HttpProxy(int port, int refusal, BiPredicate<String, byte[]> passes) throws IOException {
        this.refusal = refusal;
        this.passes = passes;
        proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        proxy.createContext("/", exchange -> {
            try (exchange) {
                forward(exchange, port);
            } catch (InterruptedException e) {
                throw new IOException(e);
            }
        });
        proxy.start();
    }

    String url() {
        return "http://127.0.0.1:" + proxy.getAddress().getPort();
    }

    @Override
    public void close() {
        proxy.stop(0);
        http.close();
    }

    private void forward(HttpExchange exchange, int port) throws IOException, InterruptedException {
        byte[] body = exchange.getRequestBody().readAllBytes();
        if (!passes.test(exchange.getRequestURI().getPath(), body)) {
            exchange.sendResponseHeaders(refusal, -1);
            return;
        }
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create("http://127.0.0.1:" + port + exchange.getRequestURI()))
                .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body));
        exchange.getRequestHeaders().forEach((name, values) -> {
            if (name.matches("(?i)windlass-.*|idempotency-key|content-type")) {
                request.header(name, values.getFirst());
            }
        });
        HttpResponse<byte[]> reply = http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        exchange.sendResponseHeaders(reply.statusCode(), 0);
        exchange.getResponseBody().write(reply.body());
    }
}
