package dev.windlass.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The faults of {@code bench whole} on real node processes. */
@Timeout(600)
@Tag("own-cores")
class FaultsIT {
    @Test
    void freshnessIsReportedForEachKindOfFaultAndEveryAnswerIsExact(@TempDir Path scratch) throws Exception {
        String report = Bench.runAsGiven(
                scratch,
                "whole --nodes 4 --accounts 5000 --hub 0 --links 2000 --lookups 200 --removals 0 --warm-up 2 --windows 4"
                        + " --phases calm,kill,pause --fault-every 4s --fault-length 1s");

        assertThat(report)
                .contains("exact: the label, size and tags in ", "readable p99")
                .containsPattern("\\Rcalm +[0-9.]+ s .*\\Rkill +[0-9.]+ s .*\\Rpause +[0-9.]+ s ");
        // Check the progress log too, since the report has a row for each phase even if no node was struck in it.
        assertThat(Bench.progressIn(scratch)).contains(": kill node ", ": pause node ");
    }
}
