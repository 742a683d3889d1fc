package dev.windlass.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Writers.Writer;
import dev.windlass.server.backup.SavedTurns;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restored cluster gets its later links from a topic and from a file at once. */
class ReplayBesideIngestTest extends SourceFixture {
    private static final String INGEST = Convoy.INGEST_WRITER_PREFIX + "1";

    @Test
    void aSourceClosesNoWindowThatARunningIngestHasNotPassed() throws Exception {
        cluster.restore(0, SavedTurns.NONE);
        // It has had no verdict yet. A program's writer holds nothing on the manual clock.
        cluster.otherWriters = List.of(new Writer(INGEST, 0), new Writer("program", 0));
        produce(0, 0, 2, 5_500);

        start(Duration.ZERO, NEVER);
        await(() -> cluster.held().stream().anyMatch(key -> key.memo().equals("5/true")));
        assertThat(cluster.firstOpenWindow()).isOne();

        cluster.otherWriters = List.of(new Writer(INGEST, 3_000), new Writer("program", 0));
        await(() -> cluster.firstOpenWindow() > 1);
        assertThat(cluster.firstOpenWindow()).isEqualTo(3);

        cluster.otherWriters = List.of(new Writer("program", 0));
        await(() -> cluster.firstOpenWindow() == 5);
    }
}
