package dev.windlass.server.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.knownbugs.KnownBug;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RemadeWatchlistTest extends ServedInMemory {
    private static final String LIST = "/v1/watchlists/case";

    /** A stream that happens to look between the two calls does break, so one try would not always show the bug. */
    @Test
    @KnownBug(fails = "the deleted list's stream tells of the new list")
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
