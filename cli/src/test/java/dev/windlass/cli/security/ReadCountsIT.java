package dev.windlass.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class ReadCountsIT {
    private static final int READS = 20;

    @Test
    void aPlannedRestartLeavesEveryReadCounted(@TempDir Path directory) throws IOException, InterruptedException {
        RunningCluster cluster = RunningCluster.create(directory, 1, "--secure", "--clock", "manual");
        List<String> command = new ArrayList<>();
        try (cluster) {
            cluster.send(0, "first", "7,3,1000\n");
            cluster.publish(0);
            cluster.entry(0).get("command").forEach(word -> command.add(word.asString()));
        }
        command.add("--audit-reads=counts");

        Process node = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("node.txt").toFile())
                .start();
        try {
            for (int read = 0; read < READS; read++) {
                cluster.get(0, "/v1/accounts/7").text();
            }
            cluster.ask(0, admin -> admin.post("/v1/nodes/restart", "{\"id\": 0}"))
                    .text();
            assertThat(node.waitFor()).isEqualTo(75);
        } finally {
            node.destroyForcibly().waitFor();
        }

        assertThat(Files.readAllLines(directory.resolve("data/node-0/audit/read.jsonl")).stream()
                        .mapToInt(line -> Caller.parse(line).path("reads").asInt(0))
                        .sum())
                .isGreaterThanOrEqualTo(READS);
    }
}
