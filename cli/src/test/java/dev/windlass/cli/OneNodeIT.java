package dev.windlass.cli;

import static dev.windlass.fixtures.Caller.parse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Tag("own-cores")
class OneNodeIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void linksAtABoundaryLandInTheirOwnWindows() throws IOException {
        try (var cluster = RunningCluster.create(directory, 1, "--clock", "manual")) {
            cluster.send(0, "k", "1,2,59999\n2,3,60000\n3,4,60001");
            cluster.ask(0, node -> node.watermark(59_999)).text();
            cluster.get(0, "/v1/windows/0?wait=200ms").problem(404, "");
            cluster.publish(1);

            assertThat(linksOf(cluster, 0)).containsExactly("1,2,59999,");
            assertThat(linksOf(cluster, 1)).containsExactlyInAnyOrder("2,3,60000,", "3,4,60001,");
            assertThat(cluster.get(0, "/v1/labels?window=0").rowsUnder("account,label"))
                    .containsExactlyInAnyOrder("1,1", "2,1");
            assertThat(cluster.get(0, "/v1/accounts/4").json().get("size").asInt())
                    .isEqualTo(4);
        }
    }

    @Test
    void anEmptyFirstWindowIsPublishedAndABackfillGoesLive() throws IOException {
        try (var cluster =
                RunningCluster.create(directory, 1, "--clock", "manual", "--window", "1s", "--grace", "1s")) {
            cluster.get(0, "/v1/windows/latest").problem(404, "No window");
            cluster.send(0, "k", "1,2,1000");

            JsonNode first = cluster.publish(0);
            assertThat(List.of("links", "accounts", "components"))
                    .allMatch(total -> first.get(total).asInt() == 0);
            assertThat(cluster.get(0, "/v1/labels").rowsUnder("account,label")).isEmpty();
            assertThat(cluster.get(0, "/v1/accounts/1")
                            .problem(404, "'1'")
                            .get("window")
                            .asInt())
                    .isZero();

            cluster.ask(0, node -> node.post("/v1/clock", "{\"mode\":\"wall\"}"))
                    .text();
            JsonNode live = cluster.get(0, "/v1/windows/" + System.currentTimeMillis() / 1_000 + "?wait=1m")
                    .json();
            assertThat(live.get("accounts").asInt()).isEqualTo(2);
            cluster.ask(0, node -> node.watermark(5_000)).problem(409, "clock");
        }
    }

    @Test
    void aLinkFromAFastClockIsRefusedAndMakesNoOtherLate() throws IOException {
        try (var cluster = RunningCluster.create(directory, 1, "--window", "1m", "--grace", "10m")) {
            long now = System.currentTimeMillis();

            assertThat(cluster.send(0, "fast", "1,2,%d\n3,4,%d".formatted(now + 3_600_000, now)))
                    .isEqualTo(parse("{\"accepted\":1,\"rejected\":[{\"index\":0,\"reason\":\"future\"}]}"));
            assertThat(cluster.send(0, "right", "5,6," + now)).isEqualTo(parse("{\"accepted\":1,\"rejected\":[]}"));
        }
    }

    private static List<String> linksOf(RunningCluster cluster, long window) {
        return cluster.get(0, "/v1/windows/" + window + "/links").rowsUnder("src,dst,time,kind");
    }
}
