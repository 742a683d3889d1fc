package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.Caller.Answer;
import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Real processes keep within the memory that they are given. */
class MemoryIT {
    private static final int NODES = 5;
    private static final long MEMORY_MIB = 400;
    private static final int BATCH_LINKS = 20_000;
    private static final int BATCHES_PER_WINDOW = 10;
    private static final Map<String, String> NO_HEAP_FLAGS = Map.of("WINDLASS_JAVA_OPTS", "-XX:ActiveProcessorCount=2");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    @EnabledOnOs(OS.LINUX)
    void smallNodesFillUpRefuseWritesSurviveAKillAndGoOnWithMoreMemory() throws IOException {
        var full = RunningCluster.createWith(
                NO_HEAP_FLAGS, directory, NODES, "--memory", MEMORY_MIB + "m", "--clock", "manual", "--window", "1s");
        int batches = 0;
        try (full) {
            while (isAccepted(full, batches)) {
                if (++batches % BATCHES_PER_WINDOW == 0) {
                    full.publish(batches / BATCHES_PER_WINDOW - 1);
                }
            }
            JsonNode status = full.get(1, "/v1/status").json();
            assertThat(status.get("blocked_by").asString()).contains("short of memory");
            assertThat(status.at("/budgets/0/warning").asString()).contains("memory");
            assertThat(full.get(1, "/metrics").text()).contains("windlass_cluster_short_of{resource=\"memory\"} 1");

            full.process(status.get("coordinator").asInt()).destroyForcibly();
            int survivor = (status.get("coordinator").asInt() + 1) % NODES;
            long window = batches / BATCHES_PER_WINDOW;
            full.ask(survivor, node -> node.watermark((window + 1) * 1_000)).text();

            JsonNode summary =
                    full.get(survivor, "/v1/windows/" + window + "?wait=1m").json();
            assertThat(summary.get("accounts").asLong())
                    .isEqualTo(2L * BATCH_LINKS * batches)
                    .isGreaterThan(3_000_000);
            List<Long> odd =
                    LongStream.range(0, 1_000).map(link -> 2 * link + 1).boxed().toList();
            assertThat(full.ask(survivor, node -> node.lookup(odd)).json().get("results"))
                    .allMatch(result -> result.get("size").asInt() == 2);
            for (int other = 1; other < NODES; other++) {
                int node = (status.get("coordinator").asInt() + other) % NODES;
                assertThat(RunningCluster.anonymousMib(full.process(node))).isLessThanOrEqualTo(MEMORY_MIB);
            }
        }
        try (var larger = full.resume()) {
            String link = "1,3," + (batches / BATCHES_PER_WINDOW + 1) * 1_000;
            assertThat(larger.send(0, "more", link).get("accepted").asInt()).isOne();
        }
    }

    @Test
    void aHeapThatLeavesNoRoomStopsANodeAtItsStart() throws IOException {
        Launch node = Launch.start(
                directory, "node", "--memory", "900m", "--id", 0, "--nodes", "127.0.0.1", "--data", "data");

        assertThat(node.failure()).contains("Remove -Xms and -Xmx");
        assertThat(directory.resolve("data")).doesNotExist();
    }

    @Test
    void componentsStopsWithAMessageWhenTheStateOutgrowsTheMachine() throws IOException {
        Path file = Files.writeString(
                directory.resolve("links.csv"),
                IntStream.range(0, 1_000_000)
                        .mapToObj(link -> 2 * link + "," + (2 * link + 1))
                        .collect(Collectors.joining("\n", "src,dst\n", "\n")));
        // A heap that may take the whole machine leaves the state its minimum.
        Map<String, String> flags = Map.of("WINDLASS_JAVA_OPTS", "-XX:MaxRAMPercentage=100");

        assertThat(Launch.startWith(flags, Launch.LAUNCHER, directory, "components", file)
                        .failure())
                .contains("The state needs more than the 32 MiB");
    }

    /** Sends links between new accounts until they are accepted, or refused for lack of memory. */
    private static boolean isAccepted(RunningCluster cluster, int batch) {
        byte[] body = Caller.binary(LongStream.range((long) batch * BATCH_LINKS, (batch + 1L) * BATCH_LINKS)
                .flatMap(link -> LongStream.of(2 * link, 2 * link + 1, batch / BATCHES_PER_WINDOW * 1_000L))
                .toArray());
        Answer[] answer = new Answer[1];
        RunningCluster.await("a verdict or a shortage", () -> {
            answer[0] = cluster.node(batch % NODES).links("batch-" + batch, Caller.BINARY, body);
            return answer[0].status() == 200 || answer[0].response().body().contains("short of memory");
        });
        return answer[0].status() == 200;
    }
}
