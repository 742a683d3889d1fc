package dev.windlass.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.ports.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code windlass bench} against real node processes. It fails on any wrong count, lookup or label. */
@Timeout(600)
class ExactnessIT {
    /** One window of each shape, so that one start of a cluster serves all the workloads. */
    private static final String EVERY_SHAPE =
            "--preload 1000 --windows 7 --special 1=hub,2=merge,3=burst,4=bridge,5=chain";

    private static final int MAX_NODES = 16;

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
        String report = bench("manual --nodes %d --job %s --links %d --batch %d %s %s"
                        .formatted(nodes, job, links, links / 8, spelling, EVERY_SHAPE)
                + " --preload-links 1000");

        assertThat(report)
                .contains(
                        "exact (when new): counts of 7 windows, 7000 lookups, all labels of windows [1, 2, 3, 4, 5, 6, 7]")
                .contains("exact (as history): counts of 8 windows, 8000 lookups, all labels of every window");
    }

    @ParameterizedTest
    @ValueSource(strings = {"chain-ascending", "chain-descending", "chain-shuffled"})
    void aChainOf200000TakesAtMost64Supersteps(String workload) throws Exception {
        String report = bench("manual --nodes 3 --job contraction --windows 1 --links 199999 --workload " + workload);

        assertThat(report).containsPattern("199,999 +200,000 +1 ");
        assertThat(Pattern.compile("supersteps: median \\d+, worst (\\d+)")
                        .matcher(report)
                        .results()
                        .map(worst -> Integer.parseInt(worst.group(1))))
                .singleElement()
                .satisfies(supersteps -> assertThat(supersteps).isLessThanOrEqualTo(64));
    }

    @Test
    void aPreloadAndThenLiveTrafficAreExactForAnalystsToo() throws Exception {
        String report = bench(
                "wall --nodes 3 --preload 5000 --windows 4 --window 1s --grace 5s --links 5000 --batch 500 --analysts 10");

        assertThat(report).contains("exact (as history): counts of 4 windows", "exact (analysts)", "20,000 accepted");
    }

    @Test
    void ringsAndExportsAreExactThroughEveryInterface() throws Exception {
        String report = bench("reads --nodes 1 --preload 5000 --windows 500 --window 1s --links 512 --samples 20");

        assertThat(report)
                .contains("exact (HTTP): 132 pages", "exact (Java client): 132 pages", "exact (command line): 5 pages");
    }

    @Test
    void aFileSentByTheIngestCommandIsExact() throws Exception {
        String report = bench("ingest --nodes 1 --preload 5000 --windows 3 --links 5000");

        assertThat(report).contains("all labels of every window", "15,000 rows accepted");
    }

    private String bench(String arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(System.getProperty("windlass.root") + "/windlass", "bench"));
        command.addAll(List.of(arguments.split(" ")));
        command.addAll(List.of("--export-every", "1", "--scratch", scratch.toString()));
        command.addAll(List.of("--port", Integer.toString(FreePorts.forNodes(MAX_NODES))));
        Path out = scratch.resolve("out");
        Path err = scratch.resolve("err");
        Process process = new ProcessBuilder(command)
                .redirectOutput(out.toFile())
                .redirectError(err.toFile())
                .start();
        try {
            int status = process.waitFor();
            assertThat(status).as(Files.readString(err)).isZero();
            return Files.readString(out);
        } finally {
            process.destroy();
            process.onExit().join();
        }
    }
}
