package dev.windlass.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code --faults} on real node processes. */
@Timeout(600)
@Tag("own-cores")
class FaultsIT {
    @Test
    void aKilledWorkerIsReportedAndEveryAnswerIsExact(@TempDir Path scratch) throws Exception {
        String report = Bench.run(
                scratch, "wall --windows 4 --window 3s --links 5000 --batch 500 --analysts 10 --faults kill-worker");

        assertThat(report)
                .contains("exact (as history): counts of 4 windows")
                .containsPattern("kill-worker, \\d injected\\R  publish lag: worst ")
                .contains("longest lookup on return: worst ");
    }

    @Test
    void freshnessIsReportedForEachKindOfFault(@TempDir Path scratch) throws Exception {
        String report = Bench.run(
                scratch,
                "fresh --nodes 4 --windows 10 --warm-up 2 --links 2000 --faults none,kill --fault-every 4s --fault-length 1s");

        assertThat(report)
                .contains("exact (as history): counts of 10 windows", "exact (when new)", "readable p99")
                .containsPattern("\\Rnone +[0-9.]+ s .*\\R1 x kill +[0-9.]+ s ");
    }
}
