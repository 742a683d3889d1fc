package dev.windlass.service.endpoints;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.net.Socket;
import org.junit.jupiter.api.Test;

/** A batch counts from its first byte, for as long as its body keeps coming. */
class UploadsTest extends ServedInMemory {
    private static final String HALF_A_BATCH = """
            POST /v1/links HTTP/1.1\r
            Host: localhost\r
            Connection: close\r
            Content-Type: text/csv\r
            Content-Length: 12\r
            \r
            1,2,3
            """;

    @Test
    void theEngineKnowsOfABatchWhileItsBodyArrives() throws IOException {
        try (Socket socket = node.open(HALF_A_BATCH)) {
            RunningCluster.await("the batch to be noted", () -> engine.arriving.get() == 1);
            socket.getOutputStream().write("2,3,4\n".getBytes(UTF_8));

            assertThat(replyOn(socket)).contains("\"accepted\":2");
        }
        assertThat(engine.arriving).hasValue(0);
    }

    @Test
    void aBodyThatStallsIsEndedWithAStatusThatClientsRetry() throws IOException {
        try (Socket socket = node.open(HALF_A_BATCH)) {
            assertThat(replyOn(socket)).startsWith("HTTP/1.1 503").contains("Retry-After", "stalled");
        }
        assertThat(engine.arriving).hasValue(0);
    }

    @Test
    void aBodyThatBreaksOffIsExpectedBack() throws IOException {
        try (Socket socket = node.open(HALF_A_BATCH.replace("Host:", "Idempotency-Key: k\r\nHost:"))) {
            RunningCluster.await("the batch to be noted", () -> engine.arriving.get() == 1);
            socket.shutdownOutput();

            assertThat(replyOn(socket)).startsWith("HTTP/1.1 400");
        }
        assertThat(engine.pushBacks).hasValue(1);
    }

    @Test
    void aBodyMayTakeOverAMinuteIfItKeepsComing() throws IOException, InterruptedException {
        int pieces = 650;
        byte[] piece = "1,2,3\n".repeat(200).getBytes(UTF_8);
        try (Socket socket = node.open(HALF_A_BATCH.replace("12", Integer.toString(6 + pieces * piece.length)))) {
            for (int sent = 0; sent < pieces; sent++) {
                Thread.sleep(100);
                socket.getOutputStream().write(piece);
            }

            assertThat(replyOn(socket)).contains("\"accepted\":130001");
        }
    }

    @Test
    void aNodeWithoutContactDoesNotWaitForTheVoters() {
        engine.isInContact = false;
        metadata.cutOff = true;

        node.csv("k", "1,2,0\n").problem(503, "not in contact");

        assertThat(engine.pushBacks).hasPositiveValue();
    }

    /** As behind a firewall that keeps the old connection to the coordinator, and lets no new one reach a voter. */
    @Test
    void aNodeThatHasWaitedForTheVotersInVainSendsFurtherBatchesElsewhere() {
        metadata.cutOff = true;
        node.csv("first", "1,2,0\n").problem(503, "do not answer");
        int heldUp = engine.pushBacks.get();

        node.csv("second", "1,2,0\n").problem(503, "ask another node");
        assertThat(engine.pushBacks).hasValue(heldUp);

        metadata.cutOff = false;
        RunningCluster.await("a verdict", () -> node.csv("second", "1,2,0\n").status() == 200);
    }

    private static String replyOn(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
}
