package dev.windlass.service.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SharedEventsTest extends ServedInMemory {
    private static final int READERS = 20;

    @Test
    void theReadersOfOneListLookItUpOnceAndThoseOfAnotherGetTheirOwnEvent() {
        publish(0, "8,9,0");
        node.post("/v1/watchlists/a/add", "{\"accounts\": [1]}").text();
        node.post("/v1/watchlists/b/add", "{\"accounts\": [2]}").text();
        List<Stream<String>> readers =
                Stream.generate(() -> follow("a")).limit(READERS).toList();
        AtomicInteger opened = new AtomicInteger();
        engine.beforeOpen = opened::incrementAndGet;

        publish(1, "1,2," + MINUTE);

        assertThat(readers.stream().map(SharedEventsTest::firstEvent))
                .allMatch(event -> event.contains("\"account\":\"1\""));
        // Alone, each opens two windows. A collection may make a few of them repeat the work.
        assertThat(opened).hasValueLessThan(READERS);
        assertThat(firstEvent(follow("b"))).contains("\"account\":\"2\"");
    }

    @Test
    void thoseThatWaitForAWorkerWhoGivesUpDoTheWorkThemselves() {
        SharedWork<String, Integer> work = new SharedWork<>();
        var first = work.join("key");
        var second = work.join("key");
        assertThat(second.ofOthers()).isNotDone();

        first.close();

        assertThat(second.ofOthers().join()).isEmpty();
        var third = work.join("key");
        third.offer(7);
        assertThat(work.join("key").ofOthers().join()).contains(7);
        third.close();
    }

    private Stream<String> follow(String list) {
        return node.send(node.request("/v1/watchlists/" + list + "/events?window=1"), BodyHandlers.ofLines())
                .body();
    }

    private static String firstEvent(Stream<String> lines) {
        try (lines) {
            return lines.filter(line -> line.startsWith("data: ")).findFirst().orElseThrow();
        }
    }
}
