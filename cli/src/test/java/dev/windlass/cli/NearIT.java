package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.PastLookup;
import dev.windlass.client.PastNear;
import dev.windlass.client.Search;
import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NearIT {
    private static final long WEDNESDAY = 20_516;
    private static final long DAY = 86_400_000;

    @Test
    void theCommandsAndTheClientGiveWhatThePageShows(@TempDir Path directory) throws IOException {
        try (RunningCluster cluster =
                RunningCluster.create(directory, 1, "--clock=manual", "--window=1d", "--tag-prefix=fraud=cy")) {
            InvestigationIT.follow("near.md", 4, cluster);
            String url = "http://127.0.0.1:" + cluster.port();

            assertThat(CommandRun.of("path", "ann", "di", "--shortest", "--kind=card", "--url", url)
                            .err())
                    .contains("are not connected by those kinds");
            assertThat(CommandRun.of("path", "ann", "di", "--max-degree=3", "--url", url)
                            .err())
                    .contains("need --shortest");
            assertThat(CommandRun.of("near", "ann", "--kind=card,device", "--url", url)
                            .out())
                    .contains("device")
                    .isEqualTo(CommandRun.of("near", "ann", "--kind=card", "--kind=device", "--url", url)
                            .out());
            assertThat(CommandRun.of("near", "ann", "--limit=2", "--url", url).err())
                    .contains("More accounts are in reach");
            try (WindlassClient client = new WindlassClient(URI.create(url))) {
                RunningCluster.await(
                        "the largest ring's share",
                        () -> new Status.LargestRing(WEDNESDAY, 9, 1)
                                .equals(client.status().largestRing()));
                assertThat(CommandRun.of("status", "--url", url).out()).contains("9 accounts, 100.00% of all");

                long end = (WEDNESDAY + 1) * DAY;
                Search search = Search.DEFAULT.withHops(4).withKinds(List.of("card", "device"));
                List<PastLookup.Query> queries = List.of(
                        new PastLookup.Query("ann", end),
                        new PastLookup.Query("ann", end - 1),
                        new PastLookup.Query("ann", end + DAY));

                assertThat(client.nearEach(queries, search.withMaxDegree(10)))
                        .containsExactly(
                                new PastNear(
                                        "ann", null, WEDNESDAY, end, 6, true, Map.of("fraud", List.of(0, 0, 1, 0, 0))),
                                new PastNear("ann", null, WEDNESDAY - 1, end - DAY, 3, true, Map.of()),
                                new PastNear("ann", 404, 0, 0, 0, false, Map.of()));
            }
        }
    }
}
