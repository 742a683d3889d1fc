package dev.windlass.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Both jobs are exact on real node processes, for every shape of traffic. */
@Timeout(600)
class ExactnessIT {
    /** One window of each shape, so that one start of a cluster serves all the workloads. */
    private static final String EVERY_SHAPE =
            "--preload 1000 --windows 7 --special 1=hub,2=merge,3=burst,4=bridge,5=chain";

    @TempDir
    Path scratch;

    // Propagation takes a superstep for each link of a chain, so its windows are smaller.
    @ParameterizedTest
    @CsvSource({
        "1, contraction, 20000, --ids text --encoding ndjson",
        "1, propagation, 1000, --encoding csv",
        "3, contraction, 20000, --ids text",
        "3, propagation, 300, --ids text",
        "16, contraction, 5000, --ids integer"
    })
    void everyWindowOfEveryShapeIsExactWhenNewAndAsHistory(int nodes, String job, int links, String spelling)
            throws Exception {
        String report = Bench.run(
                scratch,
                "manual --nodes %d --job %s --links %d --batch %d %s %s"
                                .formatted(nodes, job, links, links / 8, spelling, EVERY_SHAPE)
                        + " --preload-links 1000");

        assertThat(report)
                .contains(
                        "exact (when new): counts of 7 windows, 7000 lookups, all labels of windows [1, 2, 3, 4, 5, 6, 7]")
                .contains("exact (as history): counts of 8 windows, 8000 lookups, all labels of every window");
    }
}
