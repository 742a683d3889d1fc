package dev.windlass.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code bench whole}, small, on real node processes. */
@Timeout(600)
@Tag("own-cores")
class WholeIT {
    @Test
    void labelsSizesAndTagsAreExactThroughRetractionsAndALostZone(@TempDir Path scratch) throws Exception {
        String report = Bench.runAsGiven(
                scratch,
                "whole --accounts 50000 --preload-links 40000 --hub 2000 --links 4000 --lookups 200 --removals 100"
                        + " --warm-up 2 --windows 6 --phases hub,zone --fault-every 6s --fault-length 2s");

        assertThat(report)
                .contains("exact: the label, size and tags in ", "6 requests of 120 links", "the hub of 2,000: ")
                .doesNotContain("NOT APPLIED")
                .containsPattern("\\Rhub +[0-9.]+ s .*\\Rzone +[0-9.]+ s ");
    }

    @Test
    void removalsFromAGiantWithAHubAreExact(@TempDir Path scratch) throws Exception {
        String report = Bench.runAsGiven(
                scratch,
                "whole --nodes 1 --accounts 5000 --hub 0 --giant hub --giant-accounts 20000 --preload-links 20000"
                        + " --links 2000 --lookups 200 --removals 100 --warm-up 2 --windows 4 --phases calm");

        assertThat(report)
                .contains("exact: the label, size and tags in ", "4 requests of 100 links", "the giant's hub: ")
                .doesNotContain("NOT APPLIED");
    }

    @Test
    void pipelinedLookupsAreExactAndComeWithBareRoundTrips(@TempDir Path scratch) throws Exception {
        String report = Bench.runAsGiven(
                scratch,
                "whole --nodes 1 --accounts 20000 --preload-links 20000 --hub 0 --links 2000 --lookups 1000 --pipelines 2"
                        + " --removals 100 --warm-up 2 --windows 3 --phases calm");

        assertThat(report)
                .containsPattern("exact: the label, size and tags in [1-9]")
                .containsPattern("bare round trips, by PING to each node\\Rcalm +p50 ");
    }

    @Test
    void countsAreExactWithKindsCapsAndExpiryOnASecuredCluster(@TempDir Path scratch) throws Exception {
        String report = Bench.runAsGiven(
                scratch,
                "whole --nodes 1 --accounts 20000 --hub 0 --links 2000 --logins 300 --lookups 100 --removals 60"
                        + " --warm-up 2 --windows 4 --phases calm,calm --ids text --cluster-option=--secure");

        assertThat(report)
                .contains("exact: the label, size and tags in ", "expiries of devices")
                .doesNotContain("NOT APPLIED");
    }

    @Test
    void processorTimeIsSortedIntoStages(@TempDir Path scratch) throws Exception {
        String report = Bench.runAsGiven(
                scratch,
                "whole --nodes 1 --accounts 100000 --hub 0 --links 100000 --batch 10000 --lookups 200 --removals 0"
                        + " --warm-up 2 --windows 4 --phases calm --stacks " + scratch.resolve("stacks"));

        assertThat(report)
                .contains("exact: the label, size and tags in ")
                .containsPattern("loop: index probes +[0-9.]+ cores")
                .containsPattern("loop: [^0-9]+ [0-9.]*[1-9][0-9.]* cores");
    }
}
