package dev.windlass.service.endpoints;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.link.AccountId;
import dev.windlass.fixtures.Caller.Answer;
import dev.windlass.fixtures.MemoryLedgers;
import dev.windlass.server.http.User;
import dev.windlass.server.stored.Attempts;
import dev.windlass.service.lists.Watchlists;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class GivenUpChangesTest extends ServedInMemory {
    private static final String HUB = "{\"accounts\":[\"hub\"]}";
    private static final String RAW_REMOVAL =
            "POST /v1/deny-list/remove HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
                    .formatted(HUB.length(), HUB);

    @Test
    void anAttemptThatArrivesAfterItsRetryChangesNothing() {
        node.post("/v1/deny-list/add", HUB).text();
        attempt("/v1/deny-list/remove", "x/2").text();
        node.post("/v1/deny-list/add", HUB).text();

        attempt("/v1/deny-list/remove", "x/1").problem(503, "a later attempt");

        assertThat(node.get("/v1/deny-list").text()).contains("hub");
        assertThat(attempt("/v1/deny-list/remove", "y/1").text()).doesNotContain("hub");
    }

    @Test
    void anAttemptThatStopsJustBeforeItsWriteChangesNothing() {
        // Another node makes the second attempt, and then a later change that reverses it.
        metadata.beforeWriting.set(() -> {
            new Attempts(metadata.fromAnotherNode()).begin(Attempts.Attempt.parse("x/2", null));
            Watchlists elsewhere = new Watchlists(metadata.fromAnotherNode(), new MemoryLedgers());
            elsewhere.add(
                    User.WITHOUT_TOKEN, "w", Set.of(AccountId.parse("hub")), () -> 0, new LongSummaryStatistics());
            elsewhere.delete(User.WITHOUT_TOKEN, "w");
        });

        attempt("/v1/watchlists/w/add", "x/1").problem(503, "a later attempt");

        node.get("/v1/watchlists/w").problem(404, "no watchlist");
    }

    @Test
    void aChangeWhoseClientHasClosedTheConnectionIsDropped() throws IOException {
        node.post("/v1/deny-list/add", HUB).text();
        CompletableFuture<Void> closed = new CompletableFuture<>();
        metadata.beforeReading.set(closed::join);

        try (Socket socket = node.open(RAW_REMOVAL)) {
            socket.shutdownOutput();
            closed.complete(null);
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .contains("503", "closed the connection");
        }

        assertThat(node.get("/v1/deny-list").text()).contains("hub");
    }

    @Test
    void aRequestThatIsPipelinedBehindAChangeIsNotLeftWaiting() throws IOException {
        node.post("/v1/deny-list/add", HUB).text();
        CompletableFuture<Void> begun = new CompletableFuture<>();
        CompletableFuture<Void> sent = new CompletableFuture<>();
        metadata.beforeReading.set(() -> {
            begun.complete(null);
            sent.join();
        });

        try (Socket socket = node.open(RAW_REMOVAL)) {
            begun.join();
            socket.getOutputStream().write("GET /v1/job HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
            sent.complete(null);
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 200")
                    .contains("Connection: close");
        }
    }

    @Test
    void aMalformedAttemptIsRefused() {
        attempt("/v1/deny-list/add", "x").problem(400, "Windlass-Attempt");
        attempt("/v1/deny-list/add", "x/0").problem(400, "Windlass-Attempt");
    }

    private Answer attempt(String path, String attempt) {
        return node.send(node.request(path).header("Windlass-Attempt", attempt).POST(BodyPublishers.ofString(HUB)));
    }
}
