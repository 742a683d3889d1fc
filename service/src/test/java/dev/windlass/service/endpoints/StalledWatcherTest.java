package dev.windlass.service.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader of a large watchlist that stops reading keeps no events from the others. */
@Timeout(180)
class StalledWatcherTest extends ServedInMemory {
    private static final String EVENTS = "/v1/watchlists/ring/events?window=0";
    private static final int WINDOWS = 4;

    /** With room for the unsent event the stalled reader is passed, and without any it is cut off. */
    @ParameterizedTest
    @ValueSource(ints = {6 << 20, 0})
    void aPromptReaderDoesNotWaitForItsTimeOut(int spareBytes) throws IOException {
        List<String> accounts =
                IntStream.range(0, 10_000).mapToObj("a%0127d"::formatted).toList();
        node.post("/v1/watchlists/ring/add", Caller.toJson(Map.of("accounts", accounts)))
                .text();
        String hub = accounts.getFirst();
        publish(0, accounts.stream().map(id -> hub + "," + id + ",0\n").collect(Collectors.joining()));
        for (int window = 1; window < WINDOWS; window++) {
            publish(window, hub + ",new-" + window + "," + window * MINUTE);
        }

        try (Reservation others = memory.openGauge(Use.WATCHES);
                Socket _ = openStalled(others, spareBytes);
                Stream<String> lines =
                        node.send(node.request(EVENTS), BodyHandlers.ofLines()).body()) {
            // Each such comment stands for 5 s, and a connection times out after 60 s.
            assertThat(lines.takeWhile(line -> !line.equals("id: " + (WINDOWS - 1)))
                            .filter(line -> line.startsWith(": waiting for memory")))
                    .hasSizeLessThan(8);
        }
    }

    private Socket openStalled(Reservation others, int spareBytes) throws IOException {
        others.resize(memory.limitBytes(Use.WATCHES) - spareBytes);
        Socket socket = node.open("GET " + EVENTS + " HTTP/1.1\r\nHost: localhost\r\n\r\n");
        RunningCluster.await("its first step", () -> memory.reservedBytes(Use.WATCHES) > others.bytes());
        return socket;
    }
}
