package dev.windlass.service.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse.BodyHandlers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Publishes a window while a change of a list is on its way to its ledger. */
@Timeout(60)
class ChangedWatchlistTest extends ServedInMemory {
    private static final String LIST = "/v1/watchlists/case";

    @Test
    void aRemovalTakesBackNoEventThatAReaderWasSent() {
        node.post(LIST + "/add", "{\"accounts\": [1, 2]}").text();

        assertThat(liveAndReplayedDuring("/remove")).contains("\"account\":\"1\"");
    }

    @Test
    void anAdditionMakesNoEventThatAConnectedReaderMissed() {
        node.post(LIST + "/add", "{\"accounts\": [2]}").text();

        assertThat(liveAndReplayedDuring("/add")).doesNotContain("\"account\":\"1\"");
    }

    private String liveAndReplayedDuring(String change) {
        String[] live = new String[1];
        ledgers.afterWriting.set(() -> {
            publish(0, "1,2,0");
            live[0] = firstEvent();
        });
        node.post(LIST + change, "{\"accounts\": [1]}").text();

        assertThat(firstEvent()).isEqualTo(live[0]);
        return live[0];
    }

    private String firstEvent() {
        try (Stream<String> lines = node.send(node.request(LIST + "/events?window=0"), BodyHandlers.ofLines())
                .body()) {
            return lines.filter(line -> line.startsWith("data: ")).findFirst().orElseThrow();
        }
    }
}
