package dev.windlass.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code bench near}, small, on real node processes. */
@Timeout(600)
class NearIT {
    @Test
    void searchesAreExactWhileLinksArrive(@TempDir Path scratch) throws Exception {
        String report = Bench.runAsGiven(
                scratch,
                "near --nodes 2 --customers 3000 --links 500 --rates 20 --queries 200 --kinds card,device,ip --limit 40"
                        + " --warm-up 0s --step 1s");

        assertThat(report).contains("near at 20 a second: ", "near-each in all windows: ", "exact: every answer");
    }
}
