package dev.windlass.service.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.UncheckedIOException;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RemadeWatchlistTest extends ServedInMemory {
    private static final String LIST = "/v1/watchlists/case";

    /** A stream that happens to look between the two calls breaks in any case, so one try would prove little. */
    @Test
    void aListThatIsDeletedAndMadeAgainBreaksItsStreams() {
        watch("first");
        for (int window = 0; window < 50; window++) {
            try (Stream<String> lines = node.send(node.request(LIST + "/events"), BodyHandlers.ofLines())
                    .body()) {
                String account = "other-" + window;
                node.send(node.request(LIST).DELETE()).text();
                watch(account);
                publish(window, account + ",hub," + window * MINUTE);

                assertThat(tellsOf(account, lines))
                        .as("the deleted list's stream tells of the new list")
                        .isFalse();
            }
        }
    }

    @Test
    void aStreamNamesItsListByANumberThatOnlyANewListChanges() {
        watch("first");
        String first = numberOfList();
        watch("second");
        assertThat(numberOfList()).isEqualTo(first);

        node.send(node.request(LIST).DELETE()).text();
        watch("first");

        assertThat(numberOfList()).isNotIn(first, "0");
    }

    private String numberOfList() {
        var reply = node.send(node.request(LIST + "/events"), BodyHandlers.ofLines());
        reply.body().close();
        return reply.headers().firstValue("Windlass-Watchlist").orElseThrow();
    }

    private void watch(String account) {
        node.post(LIST + "/add", "{\"accounts\": [\"" + account + "\"]}").text();
    }

    private static boolean tellsOf(String account, Stream<String> lines) {
        try {
            return lines.anyMatch(line -> line.contains(account));
        } catch (UncheckedIOException _) {
            return false;
        }
    }
}
