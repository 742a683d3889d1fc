package dev.windlass.server.endpoints;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.server.support.RunningCluster;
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
    void aNodeWithoutContactDoesNotWaitForTheVoters() {
        engine.isInContact = false;
        metadata.cutOff = true;

        node.csv("k", "1,2,0\n").problem(503, "not in contact");

        assertThat(engine.pushBacks).hasPositiveValue();
    }

    private static String replyOn(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
}
