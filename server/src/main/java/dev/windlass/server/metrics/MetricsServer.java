package dev.windlass.server.metrics;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Serves {@code GET /metrics} for a process that is not a node. */
public final class MetricsServer implements AutoCloseable {
    private static final int NO_BODY = -1;

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final HttpServer server;

    /** @throws IOException if the address cannot be bound */
    public MetricsServer(InetSocketAddress address, MultiCollector metrics) throws IOException {
        // Set limits for the JDK's HTTP server, which has none unless these are set before its first use.
        System.getProperties().putIfAbsent("jdk.httpserver.maxConnections", "100");
        System.getProperties().putIfAbsent("sun.net.httpserver.maxReqTime", "10");
        ProcessMetrics.builder().register(registry);
        registry.register(metrics);
        server = HttpServer.create(address, 0, "/metrics", this::answer);
        server.setExecutor(threads);
        server.start();
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            if (!exchange.getRequestMethod().equals("GET")) {
                exchange.getResponseHeaders().set("Allow", "GET");
                exchange.sendResponseHeaders(HttpURLConnection.HTTP_BAD_METHOD, NO_BODY);
                return;
            }
            ByteArrayOutputStream text = new ByteArrayOutputStream();
            PrometheusTextFormatWriter.create().write(text, registry.scrape());
            exchange.getResponseHeaders().set("Content-Type", Metrics.MEDIA_TYPE);
            exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, text.size());
            text.writeTo(exchange.getResponseBody());
        }
    }

    public int port() {
        return server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }
}
