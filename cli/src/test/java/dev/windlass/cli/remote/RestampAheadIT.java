package dev.windlass.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cli.CommandRun;
import dev.windlass.client.Batch;
import dev.windlass.client.WindlassClient;
import java.io.IOException;
import java.net.URI;
import org.junit.jupiter.api.Test;

/** It has a cluster of its own, since it takes that close to the present. */
class RestampAheadIT extends ReplayedCluster {
    @Test
    void aCorrectedFileDoesNotFollowARowFromAFastClockPastThePresent() throws IOException {
        long now = System.currentTimeMillis();
        String good = rows(100, row -> "a" + row + ",b" + row + "," + (now - 60 * MINUTE));
        run("ingest " + file(good));
        try (WindlassClient fast = new WindlassClient(URI.create("http://127.0.0.1:" + cluster.port()))) {
            Batch ahead = Batch.ofIntegers("fast", new long[] {1, 2, now + 600 * MINUTE});
            assertThat(fast.send(ahead.acceptedUntil(now + 601 * MINUTE)).accepted())
                    .isOne();
        }
        run("retract --seen-from " + start + " --seen-to " + Long.MAX_VALUE);

        CommandRun corrected = run("ingest --late restamp " + file(good));

        assertThat(firstOpenWindow()).isLessThan(now / MINUTE);
        assertThat(corrected.out()).contains("100 accepted");
        assertThat(corrected.err()).contains("The restamped rows are not published");
        assertThat(corrected.exitCode()).isEqualTo(3);

        // The same holds once a backfill has closed the present's own window.
        cluster.publish(now / MINUTE + 30);
        assertThat(run("ingest --late restamp " + file(good)).exitCode()).isEqualTo(3);
        assertThat(firstOpenWindow()).isEqualTo(now / MINUTE + 31);
    }
}
