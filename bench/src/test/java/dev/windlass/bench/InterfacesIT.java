package dev.windlass.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Live traffic, files and every way of reading are exact on real node processes. */
@Timeout(600)
class InterfacesIT {
    @TempDir
    Path scratch;

    /**
     * A link of two UUIDs stores 32 bytes of ids and 16 of their hashes, in three copies. The test's lower bound leaves the hashes
     * out, since the figure is the difference between two sizes of a folder, and a node may free some space in between.
     */
    @Test
    void sizingTellsWhatLinksTakeFromWhatAccountsDo() throws Exception {
        String report = Bench.run(scratch, "sizing --nodes 4 --ids uuid --windows 2 --links 20000 --batch 5000");

        assertThat(report).contains("exact (as history): counts of 2 windows");
        assertThat(Integer.parseInt(report.replaceAll("(?s).*for each kept link (\\d+).*", "$1")))
                .isGreaterThan(3 * 32);
    }

    @Test
    void ringsAndExportsAreExactThroughEveryInterface() throws Exception {
        String report =
                Bench.run(scratch, "reads --nodes 1 --preload 5000 --windows 500 --window 1s --links 512 --samples 20");

        assertThat(report)
                .contains("exact (HTTP): 132 pages", "exact (Java client): 132 pages", "exact (command line): 6 pages");
    }

    @Test
    void lookupsOverManyConnectionsAreExactWhileWindowsRun() throws Exception {
        String report = Bench.run(
                scratch,
                "lookups --nodes 3 --preload 5000 --windows 500 --window 1s --links 5000 --rates 2000 --connections 60");

        assertThat(report)
                .containsPattern("exact \\(lookups\\): \\d{3,} lookups")
                .contains("2,000 a second: ");
    }

    @Test
    void aFileSentByTheIngestCommandIsExact() throws Exception {
        String report = Bench.run(scratch, "ingest --nodes 1 --preload 5000 --windows 3 --links 5000");

        assertThat(report).contains("all labels of every window", "15,000 rows accepted");
    }
}
