package dev.windlass.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class BatchTest {
    @Test
    void aCompactBatchKeepsAnyTextInsideItsField() {
        Batch batch = Batch.compact("key", List.of(new Link("a,\"b\"\n", " é😀", -1, "card"), new Link("7", "007", 2)));

        assertThat(new String(batch.call().body(), UTF_8))
                .isEqualTo("\"a,\"\"b\"\"\n\",\" é😀\",-1,\"card\"\n\"7\",\"007\",2\n");
    }

    @Test
    void aFirstLinkThatLooksLikeAHeaderFollowsARealOne() {
        for (Link link : List.of(new Link("src", "dst", 0, "time"), new Link(" Time", "SRC", 0, "dst "))) {
            assertThat(new String(Batch.compact("key", List.of(link)).call().body(), UTF_8).lines())
                    .hasSize(2)
                    .startsWith("src,dst,time,kind");
        }
    }

    @Test
    void halfASurrogatePairNeverBecomesAnotherId() {
        Batch batch = Batch.compact("key", List.of(new Link("\ud83d", "b", 0)));

        assertThat(new String(batch.call().body(), UTF_8)).containsIgnoringCase("\\ud83d");
    }
}
