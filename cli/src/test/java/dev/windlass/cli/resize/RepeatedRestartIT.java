package dev.windlass.cli.resize;

import static dev.windlass.fixtures.RunningCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class RepeatedRestartIT {
    @Test
    void anOrderThatIsRepeatedAfterALostReplyRestartsNothing(@TempDir Path directory) throws IOException {
        try (RunningCluster cluster = RunningCluster.create(directory, 3, "--clock", "manual")) {
            ProcessHandle first = cluster.process(2);
            String process =
                    cluster.get(0, "/v1/nodes").json().at("/nodes/2/process").asString();
            order(cluster, process, "restart/1");
            await("the node to stop", () -> !first.isAlive());
            await(
                    "the node to be back",
                    () -> cluster.get(0, "/v1/nodes").json().get("settled").asBoolean());

            assertThat(order(cluster, process, "restart/2").toString())
                    .as("the node after a repeated order")
                    .doesNotContain("node 2 to start again");
        }
    }

    private static JsonNode order(RunningCluster cluster, String process, String attempt) {
        return cluster.ask(
                        0,
                        node -> node.send(node.request("/v1/nodes/restart")
                                .header("Content-Type", "application/json")
                                .header("Windlass-Attempt", attempt)
                                .POST(BodyPublishers.ofString("{\"id\":2,\"process\":\"" + process + "\"}"))))
                .json();
    }
}
