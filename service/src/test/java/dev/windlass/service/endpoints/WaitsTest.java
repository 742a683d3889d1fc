package dev.windlass.service.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that wait can stay for hours, so a description that need not wait never depends on their room. */
class WaitsTest extends ServedInMemory {
    private static final int CALL_BYTES = 28 << 10;
    private static final int PLACES = 1_024;

    private final List<Socket> waiting = new ArrayList<>();

    @AfterEach
    void hangUp() throws IOException {
        for (Socket socket : waiting) {
            socket.close();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/events", "/v1/windows/9?wait=1m"})
    void whenTheyHaveAllTheirMemory(String path) throws IOException {
        publish(0, "1,2,0");
        try (Reservation others = memory.open(Use.WAITS)) {
            others.require(memory.limitBytes(Use.WAITS) - 3 * CALL_BYTES);
            keepWaiting(path, 3);

            assertOnlyWaitsAreRefused();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/events", "/v1/windows/9?wait=1m"})
    void whenTheyHaveAllTheirPlaces(String path) throws IOException {
        publish(0, "1,2,0");
        keepWaiting(path, PLACES);

        assertOnlyWaitsAreRefused();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/windows/9?wait=1h", "/v1/windows/latest?wait=1h"})
    void aClientThatHasLeftGivesUpItsPlace(String path) throws IOException {
        keepWaiting(path, 3);

        hangUp();

        RunningCluster.await("the places to be free", () -> memory.reservedBytes(Use.WAITS) == 0);
    }

    private void keepWaiting(String path, int calls) throws IOException {
        long expectedBytes = memory.reservedBytes(Use.WAITS) + (long) calls * CALL_BYTES;
        for (int call = 0; call < calls; call++) {
            waiting.add(node.open("GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n"));
        }
        RunningCluster.await("all to wait", () -> memory.reservedBytes(Use.WAITS) == expectedBytes);
    }

    private void assertOnlyWaitsAreRefused() {
        assertThat(List.of("latest", "latest?wait=10s", "0", "0?wait=10s"))
                .allSatisfy(window -> assertThat(node.get("/v1/windows/" + window)
                                .json()
                                .get("links")
                                .asInt())
                        .isOne());
        node.get("/v1/windows/1").problem(404, "not published");
        node.get("/v1/windows/1?wait=10s").problem(429, "calls that wait for windows");
    }
}
