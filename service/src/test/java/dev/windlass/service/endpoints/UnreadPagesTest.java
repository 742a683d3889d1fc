package dev.windlass.service.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.memory.Use;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class UnreadPagesTest extends ServedInMemory {
    /** Their replies are more than a connection's buffers hold. */
    private static final int REQUESTS = 200;

    private static final int QUIET_LOOKS = 20;

    /** A call has memory for as long as it has its thread and its place. */
    @Test
    void aCallerThatReadsNothingHoldsNoThread() throws IOException {
        try (Socket socket = node.open("GET /openapi.json HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(REQUESTS))) {
            assertThat(socket.getInputStream().read()).isEqualTo('H');
            int[] quiet = {0};
            RunningCluster.await("no call to be at work", () -> {
                quiet[0] = memory.reservedBytes(Use.CONTROL) == 0 ? quiet[0] + 1 : 0;
                return quiet[0] == QUIET_LOOKS;
            });

            // A connection that had timed out would end before this.
            assertThat(socket.getInputStream().readNBytes(11 << 20)).hasSize(11 << 20);
        }
    }
}
