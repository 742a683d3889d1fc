package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.RunningCluster;
import dev.windlass.knownbugs.KnownBug;
import dev.windlass.ports.Exits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Starts 16 idle nodes on one core, which is enough for their work once they run. It needs Linux and {@code taskset}. */
@EnabledIfSystemProperty(
        named = "windlass.unsteady",
        matches = "true",
        disabledReason = "It takes minutes, and its outcome depends on the machine's speed")
class StartShortOfCpuIT {
    private static final int NODES = 16;
    private static final int WINDOW_MILLIS = 2_000;

    private final List<Process> restarted = new ArrayList<>();

    @TempDir
    private Path directory;

    @AfterEach
    void stop() {
        restarted.forEach(Process::destroyForcibly);
        restarted.forEach(Exits::await);
    }

    @Test
    @KnownBug(fails = "a fresh window within 90 s")
    void aStartOfAllNodesOnOneCorePublishesInTime() throws IOException, InterruptedException {
        List<ProcessBuilder> starts = new ArrayList<>();
        RunningCluster cluster = RunningCluster.createWith(
                Map.of("WINDLASS_JAVA_OPTS", ""), directory, NODES, "--memory", "384m", "--window", "2s");
        try (cluster) {
            for (int id = 0; id < NODES; id++) {
                List<String> command = new ArrayList<>(List.of("taskset", "-c", firstAllowedCore()));
                cluster.entry(id).get("command").forEach(word -> command.add(word.asString()));
                starts.add(new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(Redirect.DISCARD));
                cluster.process(id).destroyForcibly();
            }
        }

        for (ProcessBuilder start : starts) {
            restarted.add(start.start());
        }
        assertThat(comesTrue(
                        Duration.ofMinutes(10), () -> IntStream.range(0, NODES).allMatch(this::servesAgain)))
                .as("all processes have started")
                .isTrue();
        long fresh = System.currentTimeMillis() / WINDOW_MILLIS;

        assertThat(comesTrue(Duration.ofSeconds(90), () -> published(cluster) >= fresh))
                .as("a fresh window within 90 s")
                .isTrue();
    }

    private static boolean comesTrue(Duration within, BooleanSupplier condition) throws InterruptedException {
        Instant end = Instant.now().plus(within);
        while (Instant.now().isBefore(end)) {
            if (condition.getAsBoolean()) {
                return true;
            }
            Thread.sleep(1_000);
        }
        return false;
    }

    private boolean servesAgain(int id) {
        try {
            return Files.readAllLines(directory.resolve("data/logs/node-" + id + ".log")).stream()
                            .filter(line -> line.contains("It serves HTTP"))
                            .count()
                    > 1;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long published(RunningCluster cluster) {
        try {
            return cluster.node(0).get("/v1/status").json().path("published").asLong(-1);
        } catch (UncheckedIOException _) {
            return -1;
        }
    }

    private static String firstAllowedCore() throws IOException {
        return Files.readString(Path.of("/proc/self/status"))
                .replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\d+).*", "$1");
    }
}
