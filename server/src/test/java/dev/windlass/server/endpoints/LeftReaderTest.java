package dev.windlass.server.endpoints;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.Requester;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LeftReaderTest extends ServedInMemory {
    /** The engine asks as a cluster's does before each round, and never has a last one. */
    @Test
    void aLongReadEndsOnceItsClientHasLeft() throws Exception {
        publish(0, "1,2,0");
        CompletableFuture<Void> outlastedFirstLook = new CompletableFuture<>();
        CompletableFuture<RuntimeException> ended = new CompletableFuture<>();
        engine.afterInput = () -> {
            try {
                for (int round = 0; round < 3_000; round++) {
                    Requester.requireCurrentWaiting();
                    LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
                    if (round == 150) {
                        outlastedFirstLook.complete(null);
                    }
                }
            } catch (RuntimeException e) {
                ended.complete(e);
                throw e;
            }
        };

        try (Socket client = new Socket(InetAddress.getLoopbackAddress(), node.port())) {
            client.getOutputStream()
                    .write("GET /v1/windows/0/busiest HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(US_ASCII));
            outlastedFirstLook.get();
            assertThat(ended).isNotDone();
        }

        assertThat(ended.get()).isInstanceOf(UncheckedIOException.class);
    }
}
