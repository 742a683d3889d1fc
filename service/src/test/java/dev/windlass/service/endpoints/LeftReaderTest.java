package dev.windlass.service.endpoints;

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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class LeftReaderTest extends ServedInMemory {
    private static final String BUSIEST = "GET /v1/windows/0/busiest HTTP/1.1\r\nHost: localhost\r\n\r\n";
    private static final String LOOKUP = "POST /v1/lookup HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n"
            + "Content-Type: application/json\r\nContent-Length: 18\r\n\r\n{\"accounts\":[\"1\"]}";

    /** One of few accounts has no thread to end. */
    private static final String LARGE_LOOKUP = "POST /v1/lookup HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n"
            + "Content-Type: application/json\r\nContent-Length: 48\r\n\r\n{\"accounts\":[1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1]}";

    /** The engine asks as a cluster's does before each round, and never has a last one. */
    @ParameterizedTest
    @ValueSource(strings = {BUSIEST, LARGE_LOOKUP})
    void aLongReadEndsOnceItsClientHasLeft(String request) throws Exception {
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
        engine.beforeOpen = engine.afterInput;

        try (Socket client = new Socket(InetAddress.getLoopbackAddress(), node.port())) {
            client.getOutputStream().write(request.getBytes(US_ASCII));
            outlastedFirstLook.get();
            assertThat(ended).isNotDone();
        }

        assertThat(ended.get()).isInstanceOf(UncheckedIOException.class);
    }

    /** So does {@code nc -N}. A change would be dropped, but a lookup changes nothing. */
    @Test
    void aShortLookupIsAnsweredThoughItsClientHasClosedItsSendingSide() throws Exception {
        publish(0, "1,2,0");
        CompletableFuture<Void> closed = new CompletableFuture<>();
        engine.beforeOpen = () -> {
            closed.join();
            Requester.requireCurrentWaiting();
        };

        // A read that has taken a second is given up with no reply, as one may on a loaded machine.
        String reply = "";
        while (reply.isEmpty()) {
            try (Socket client = new Socket(InetAddress.getLoopbackAddress(), node.port())) {
                client.getOutputStream().write(LOOKUP.getBytes(US_ASCII));
                client.shutdownOutput();
                closed.complete(null);
                reply = new String(client.getInputStream().readAllBytes(), US_ASCII);
            }
        }

        assertThat(reply).startsWith("HTTP/1.1 200").contains("\"size\":2");
    }
}
