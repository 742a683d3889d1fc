package dev.windlass.cli.remote.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.windlass.cli.Main;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class RestartCommandTest {
    private static final String STATUS = """
            {"ready":true,"fully_replicated":false,"blocked_by":"","window_ms":60000,"future_windows":8,"nodes":[]}""";
    private static final String LISTING = """
            {"version":0,"settled":false,"waiting_for":"node 2, which has a full disk","nodes_option":"","nodes":[]}""";
    private static final String REFUSAL = """
            {"status":503,"detail":"A restart must wait for node 0 to start again"}""";

    private final List<String> orders = new CopyOnWriteArrayList<>();
    private volatile boolean refused;
    private volatile boolean firstIsBack;

    /** The first node stays away until the client has given up its retries, and the command looks at the listing again. */
    @Test
    void aRestartThatTheListingDidNotShowYetIsWaitedFor() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/v1/status", call -> answer(call, 200, STATUS));
        server.createContext("/v1/nodes", call -> {
            firstIsBack = refused;
            answer(call, 200, LISTING);
        });
        server.createContext("/v1/nodes/restart", this::restart);
        server.start();
        try {
            String url = "http://127.0.0.1:" + server.getAddress().getPort();

            assertThat(Main.commandLine().execute("nodes", "restart", "0", "1", "--url", url))
                    .isZero();
            assertThat(orders).containsExactly("{\"id\":0}", "{\"id\":1}");
        } finally {
            server.stop(0);
        }
    }

    private void restart(HttpExchange call) throws IOException {
        if (orders.isEmpty() || firstIsBack) {
            orders.add(new String(call.getRequestBody().readAllBytes(), UTF_8));
            answer(call, 200, LISTING);
        } else {
            refused = true;
            answer(call, 503, REFUSAL);
        }
    }

    private static void answer(HttpExchange call, int status, String json) throws IOException {
        try (call) {
            byte[] body = json.getBytes(UTF_8);
            call.getResponseHeaders().set("Content-Type", "application/json");
            call.sendResponseHeaders(status, body.length);
            call.getResponseBody().write(body);
        }
    }
}
