package dev.windlass.cli;

import static dev.windlass.fixtures.RunningCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Tag("own-cores")
class SlowNodeIT {
    private static final int SLOW = 2;

    @Test
    void aNodeThatRunsAnEighthOfTheTimeIsNamedAndTurnsClientsAwayUntilItIsFast(@TempDir Path directory)
            throws IOException, InterruptedException {
        try (RunningCluster cluster = RunningCluster.create(directory, 4, "--clock", "manual")) {
            cluster.send(0, "first", "1,2,0\n");
            cluster.publish(0);

            String stutter = "while kill -STOP $0; do sleep 0.7; kill -CONT $0; sleep 0.1; done";
            Process harm = new ProcessBuilder(
                            "sh",
                            "-c",
                            stutter,
                            Long.toString(cluster.process(SLOW).pid()))
                    .start();
            try {
                await("a slow node without work", () -> {
                    JsonNode node = statusOfSlowNode(cluster);
                    return node.path("slow").isString()
                            && node.path("partitions").asInt() == 0;
                });
                await(
                        "a node that knows",
                        () -> cluster.node(SLOW).get("/health").status() == 503);

                assertThat(statusOfSlowNode(cluster).path("state").asString()).isEqualTo("excluded");
                assertThat(cluster.node(SLOW).get("/v1/accounts/2").status()).isEqualTo(503);
                assertThat(cluster.get(0, "/v1/accounts/2").json().path("label").asString())
                        .isEqualTo("1");
                assertThat(cluster.get(0, "/metrics").text())
                        .containsPattern("windlass_cluster_node_slow\\{cause=\"\\w+\",node=\"2\"} 1");
            } finally {
                harm.destroy();
                harm.waitFor();
                cluster.signal(SLOW, "CONT");
            }

            await(
                    "work for the node",
                    () -> statusOfSlowNode(cluster).path("partitions").asInt() > 0);
            assertThat(cluster.get(SLOW, "/v1/accounts/2").json().path("label").asString())
                    .isEqualTo("1");
        }
    }

    private static JsonNode statusOfSlowNode(RunningCluster cluster) {
        return cluster.get(0, "/v1/status").json().path("nodes").path(SLOW);
    }
}
