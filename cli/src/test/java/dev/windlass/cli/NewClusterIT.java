package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import dev.windlass.ports.FreePorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The first of three nodes serves HTTP long before the others start. */
class NewClusterIT {
    private final int port = FreePorts.forNodes(3);
    private final Caller first = new Caller(port);
    private final List<Launch> nodes = new ArrayList<>();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @AfterEach
    void stop() {
        nodes.forEach(Launch::close);
    }

    @Test
    void whatItRefusesBeforeMostVotersHaveMetIsNotLate() throws IOException, InterruptedException {
        start(0, "wall");
        awaitStatus(200, () -> first.get("/v1/status"));
        String link = "1,2," + System.currentTimeMillis();
        first.csv("k", link).problem(503, "starting");

        Thread.sleep(5_000);
        start(1, "wall");
        start(2, "wall");

        awaitStatus(200, () -> first.csv("k", link));
        assertThat(first.csv("k", link).json().get("accepted").asInt()).isOne();
    }

    /** A sender that is not told of the manual clock leaves out {@code until}, and its links are rejected as future. */
    @Test
    void itTellsProgramsTheLastClockThatItKnowsAndPeopleThatItIsUnsure() throws IOException {
        start(0, "manual");
        awaitStatus(200, () -> first.get("/v1/status"));

        JsonNode status = first.get("/v1/status").json();
        assertThat(status.get("first_open_window").isNull()).isTrue();
        assertThat(status.get("accepts_until").asBoolean()).isTrue();
        assertThat(status.get("clock").asString()).isEqualTo("manual");
        Launch command = Launch.start(directory, "status", "--url", "http://127.0.0.1:" + port);
        assertThat(command.process().onExit().join().exitValue()).isOne();
        assertThat(command.stdout()).content().containsPattern("clock:? +unknown");
    }

    private void start(int id, String clock) throws IOException {
        String all = "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(port, port + 10, port + 20);
        nodes.add(Launch.start(
                directory,
                "node",
                List.of("--id", id, "--nodes", all, "--data", "node-" + id),
                List.of("--clock", clock, "--window", "1s", "--grace", "1s")));
    }

    private static void awaitStatus(int status, Supplier<Caller.Answer> call) {
        RunningCluster.await("a " + status, () -> {
            try {
                return call.get().status() == status;
            } catch (UncheckedIOException _) {
                return false;
            }
        });
    }
}
