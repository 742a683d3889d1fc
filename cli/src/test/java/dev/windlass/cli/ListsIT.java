package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.WatchFeed;
import dev.windlass.client.WatchFeed.Change;
import dev.windlass.client.WatchFeed.Changes;
import dev.windlass.client.WindlassClient;
import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The deny-list and a watchlist on five node processes, of which one is paused and then killed. */
@Timeout(300)
class ListsIT {
    private static final int VICTIM = 4;
    private static final String LINKS = "ann,card:9,60000\nbob,card:9,60000\ncy,7,60000\n";

    @TempDir
    Path folder;

    private RunningCluster cluster;

    @Test
    void verdictsAndEventsOutliveTheNodeThatGaveThem() throws Exception {
        try (RunningCluster running = RunningCluster.create(folder, 5, "--clock", "manual")) {
            cluster = running;
            assertThat(windlass(VICTIM, "watchlist", "case", "--add", "ann", "cy"))
                    .isEqualTo("account\nann\ncy\n");
            try (WindlassClient client = new WindlassClient(url(VICTIM));
                    WatchFeed feed = client.watchlist("case").follow(null)) {
                client.status();
                cluster.send(0, "first", "ann,card:9,0\ndee,card:9,0\n");
                cluster.publish(0);
                assertThat(feed.next()).isEqualTo(new Changes(0, List.of(new Change("ann", "ann", 3, null, 0))));
                assertThat(windlass(1, "busiest", "--limit", "1")).isEqualTo("account,links\ncard:9,2\n");

                changeTheListAroundFailures();

                assertThat(cluster.publish(1).get("links").asInt()).isEqualTo(3 + 1 + 2);
                assertThat(feed.next())
                        .isEqualTo(new Changes(
                                1, List.of(new Change("ann", "ann", 4, "ann", 3), new Change("cy", "7", 2, null, 0))));
            }
            assertThat(windlass(2, "watchlist", "case", "--owner", "ann")).contains("cy");
            assertThat(cluster.get(2, "/v1/watchlists/case").json().get("owner").asString())
                    .isEqualTo("ann");
            assertThat(windlass(2, "watchlists")).isEqualTo("name,size\ncase,2\n");
            assertThat(windlass(2, "account", "card:9", "--window", "0")).endsWith("card:9,ann,3\n");
        }
    }

    @Test
    void aListThatIsMadeAfterGoingLiveSeesTheBackfillThatIsNotPublishedYet() throws IOException {
        try (RunningCluster running = RunningCluster.create(folder, 1, "--clock", "manual", "--window", "365d")) {
            cluster = running;
            cluster.ask(0, node -> node.post("/v1/job/cancel", "")).text();
            cluster.send(0, "backfill", "mule,ann,0\n");
            cluster.ask(0, node -> node.post("/v1/clock", "{\"mode\": \"wall\"}"))
                    .text();
            RunningCluster.await(
                    "closed windows",
                    () -> cluster.get(0, "/v1/status")
                                    .json()
                                    .path("first_open_window")
                                    .asLong(0)
                            > 0);

            try (WindlassClient client = new WindlassClient(url(0))) {
                client.watchlist("case").add(List.of("mule"));
                cluster.ask(0, node -> node.post("/v1/job/resume", "")).text();
                cluster.get(0, "/v1/windows/0?wait=1m").text();
            }

            Caller node = cluster.node(0);
            try (Stream<String> lines = node.send(
                            node.request("/v1/watchlists/case/events?window=0"), BodyHandlers.ofLines())
                    .body()) {
                assertThat(lines.filter(line -> !line.isEmpty()).limit(3)).anyMatch(line -> line.contains("mule"));
            }
        }
    }

    private void changeTheListAroundFailures() throws IOException, InterruptedException {
        JsonNode before = cluster.send(VICTIM, "before", LINKS);
        cluster.signal(VICTIM, "STOP");
        assertThat(windlass(0, "deny-list", "--add", "card:9")).isEqualTo("account\ncard:9\n");
        cluster.signal(VICTIM, "CONT");
        JsonNode during = cluster.send(VICTIM, "during", LINKS);
        cluster.signal(VICTIM, "KILL");

        assertThat(before).isEqualTo(Caller.parse("{\"accepted\": 3, \"rejected\": []}"));
        assertThat(during).isEqualTo(Caller.parse("""
                {"accepted": 1, "rejected": [{"index": 0, "reason": "denied"}, {"index": 1, "reason": "denied"}]}"""));
        assertThat(cluster.send(1, "before", LINKS)).isEqualTo(before);

        assertThat(windlass(2, "deny-list", "--remove", "card:9")).isEqualTo("account\n");
        assertThat(cluster.send(3, "during", LINKS)).isEqualTo(during);
        assertThat(cluster.send(3, "after", "ann,card:9,60000\ndee,card:9,60000\n")
                        .get("accepted")
                        .asInt())
                .isEqualTo(2);
    }

    private String windlass(int node, String... arguments) {
        CommandRun run = CommandRun.of(
                Stream.concat(Stream.of(arguments), Stream.of("--url", url(node).toString()))
                        .toArray(String[]::new));
        assertThat(run.exitCode()).as(run.err()).isZero();
        return run.out();
    }

    private URI url(int node) {
        return URI.create("http://127.0.0.1:" + cluster.node(node).port());
    }
}
