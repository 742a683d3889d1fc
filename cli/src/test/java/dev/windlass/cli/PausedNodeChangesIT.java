package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests wait in a paused node's sockets while their clients repeat them elsewhere, and go on to reverse them. */
class PausedNodeChangesIT {
    private static final int PAUSED = 4;
    private static final String HUB = "{\"accounts\":[\"hub\"]}";

    @Test
    void aNodeThatWakesUndoesNoLaterChange(@TempDir Path directory) throws IOException, InterruptedException {
        try (RunningCluster cluster = RunningCluster.create(directory, 5, "--clock", "manual")) {
            post(cluster, "/v1/watchlists/w/add", HUB);
            post(cluster, "/v1/deny-list/add", HUB);
            cluster.signal(PAUSED, "STOP");
            // The connections stay open, as they would behind a proxy.
            List<Socket> stale = new ArrayList<>();
            Caller paused = cluster.node(PAUSED);
            stale.add(paused.open(request("POST /v1/watchlists/w/remove", "", HUB)));
            stale.add(paused.open(request("POST /v1/deny-list/remove", "Windlass-Attempt: deny/1\r\n", HUB)));
            stale.add(paused.open(request("POST /v1/job/cancel", "Windlass-Attempt: job/1\r\n", "")));
            stale.add(paused.open(request("DELETE /v1/holds/feed", "", "")));

            post(cluster, "/v1/watchlists/w/remove", HUB);
            post(cluster, "/v1/watchlists/w/add", HUB);
            retry(cluster, request("POST /v1/deny-list/remove", "Windlass-Attempt: deny/2\r\n", HUB));
            post(cluster, "/v1/deny-list/add", HUB);
            retry(cluster, request("POST /v1/job/cancel", "Windlass-Attempt: job/2\r\n", ""));
            post(cluster, "/v1/job/resume", "");
            post(cluster, "/v1/holds/feed?time=0&ttl=10m", "");
            cluster.signal(PAUSED, "CONT");

            for (Socket socket : stale) {
                try (socket) {
                    assertThat(replyOn(socket)).startsWith("HTTP/1.1 503");
                }
            }
            assertThat(cluster.get(0, "/v1/watchlists/w").text()).contains("hub");
            assertThat(cluster.get(0, "/v1/deny-list").text()).contains("hub");
            cluster.ask(PAUSED, node -> node.send(node.request("/v1/holds/feed").DELETE()))
                    .text();
            cluster.send(0, "k", "1,2,0\n");
            assertThat(cluster.publish(0).get("links").asInt()).isOne();
        }
    }

    private static void post(RunningCluster cluster, String path, String body) {
        cluster.ask(0, node -> node.post(path, body)).text();
    }

    private static void retry(RunningCluster cluster, String request) {
        RunningCluster.await("the retry", () -> {
            try (Socket socket = cluster.node(0).open(request)) {
                return replyOn(socket).startsWith("HTTP/1.1 200");
            } catch (IOException _) {
                return false;
            }
        });
    }

    private static String request(String line, String headers, String body) {
        return "%s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: %d\r\n%s\r\n%s"
                .formatted(line, body.length(), headers, body);
    }

    private static String replyOn(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
}
