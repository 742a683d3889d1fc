package dev.windlass.checker.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.windlass.checker.history.Digest;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.record.Nodes.Request;
import dev.windlass.client.Login;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The recorder must not mistake a fault for an answer, nor a wrong reply for a fault. */
@Timeout(60)
class NodesTest {
    private static final byte[] LABELS = "account,label\n7,0\n0,0\n".getBytes(UTF_8);
    private static final Duration PATIENT = Duration.ofSeconds(30);

    private final List<Event> history = new ArrayList<>();

    @Test
    void aWholeExportIsAnAnswer() throws Exception {
        Optional<Digest> answer = export(PATIENT, exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(LABELS);
            exchange.close();
        });
        assertThat(answer.orElseThrow().rows()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void anExportThatBreaksOrHangsIsNoAnswer(boolean breaks) throws Exception {
        Optional<Digest> answer = export(Duration.ofSeconds(1), exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(LABELS);
            exchange.getResponseBody().flush();
            if (breaks) {
                throw new IOException("the node died");
            }
        });
        assertThat(answer).isEmpty();
        assertThat(history).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"503,true,0", "429,true,0", "503,false,1", "500,true,1"})
    void onlyTheDocumentedRefusalsAreAllowed(int status, boolean retryAfter, int malformed) throws Exception {
        Optional<Digest> answer = export(PATIENT, exchange -> {
            exchange.getResponseHeaders().set("Content-Type", "application/problem+json");
            if (retryAfter) {
                exchange.getResponseHeaders().set("Retry-After", "1");
            }
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write("{\"detail\": \"busy\"}".getBytes(UTF_8));
            exchange.close();
        });
        assertThat(answer).isEmpty();
        assertThat(history).hasSize(malformed);
    }

    private Optional<Digest> export(Duration timeout, HttpHandler node) throws IOException, InterruptedException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", node);
        server.start();
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        try (var nodes = new Nodes(List.of(url), timeout, Login.NONE, history::add)) {
            return nodes.ask(0, Request.get("/v1/labels"), Replies::labels);
        } finally {
            server.stop(0);
        }
    }
}
