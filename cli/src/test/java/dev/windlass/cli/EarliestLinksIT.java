package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class EarliestLinksIT {
    private static final JsonNode MORNING = Caller.parse("""
            {"src":"ann","dst":"dev","time":32400000,"kind":"device"}""");
    private static final JsonNode NOON = Caller.parse("""
            {"src":"bob","dst":"dev","time":43200000,"kind":"device"}""");

    @Test
    void aPairKeepsItsEarliestLinkOnceRawLinksHaveExpiredAndAfterARestart(@TempDir Path directory) throws IOException {
        RunningCluster first =
                RunningCluster.create(directory, 1, "--clock", "manual", "--window", "1d", "--keep-links", "1");
        try (first) {
            // The keys spread these over the partitions, so that one of them hooks the pair.
            IntStream.range(0, 40).forEach(batch -> first.send(0, "evening-" + batch, "dev,ann,64800000,transfer\n"));
            first.send(0, "day", "ann,dev,32400000,device\nbob,dev,43200000,device\n");
            first.publish(0);
            assertEarliest(first);

            first.publish(3);
            first.get(0, "/v1/windows/0/links").problem(410, "0");
            assertEarliest(first);
        }
        try (RunningCluster restarted = first.resume()) {
            assertEarliest(restarted);
        }
    }

    private static void assertEarliest(RunningCluster cluster) {
        JsonNode path = cluster.get(0, "/v1/path?from=ann&to=bob").json();
        JsonNode history = cluster.get(0, "/v1/components/ann/history").json();

        assertThat(path.get("links")).containsExactly(MORNING, NOON);
        assertThat(history.findValues("link")).containsExactly(NOON, MORNING);
        assertThat(path.get("earliest").asBoolean()).isTrue();
        assertThat(history.get("earliest").asBoolean()).isTrue();
    }
}
