package dev.windlass.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cli.CommandRun;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** It has a cluster of its own, since it leaves a retraction that reaches a year ahead. */
class RestampAfterStrayIT extends ReplayedCluster {
    @Test
    void aCorrectedFileDoesNotFollowARowWithAWrongYear() throws IOException {
        long stray = start + 365 * 1_440 * MINUTE;
        String good = rows(100, row -> "a" + row + ",b" + row + ",@");
        run("ingest --keep-open " + file(good + "y,z," + stray + "\n"));
        run("retract --seen-from " + start + " --seen-to " + (stray + MINUTE));

        CommandRun corrected = run("ingest --late restamp " + file(good));

        assertThat(firstOpenWindow()).isEqualTo(start / MINUTE + 1);
        assertThat(corrected.out()).contains("100 refused");
        assertThat(corrected.err()).contains("far past the first open window");
    }
}
