package dev.windlass.cli.endpoints;

import static dev.windlass.fixtures.RunningCluster.await;

import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HealthIT {
    @Test
    void aNodeIsHealthyOnlyWhileItHasAMajority(@TempDir Path directory) throws IOException, InterruptedException {
        try (RunningCluster cluster = RunningCluster.create(directory, 3, "--clock", "manual")) {
            Caller node = cluster.node(0);
            await("a node that serves", () -> node.get("/health").status() == 200);
            await("the end of its start", () -> node.get("/replicated").status() == 200);

            signalOthers(cluster, "STOP");
            try {
                await("a node that is cut off", () -> node.get("/health").status() == 503);
            } finally {
                signalOthers(cluster, "CONT");
            }

            await("a node that serves again", () -> node.get("/health").status() == 200);
        }
    }

    private static void signalOthers(RunningCluster cluster, String signal) throws IOException, InterruptedException {
        cluster.signal(1, signal);
        cluster.signal(2, signal);
    }
}
