package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Types the commands of docs/investigation.md, and expects the output that it shows. */
class InvestigationIT {
    private static final Path DOCS = Launch.LAUNCHER.resolveSibling("docs");
    private static final Pattern STEP = Pattern.compile("(?s)```console\n\\$ \\./windlass (.*?)\n(.*?)```");

    @Test
    void eachCommandPrintsWhatThePageShows(@TempDir Path directory) throws IOException {
        try (RunningCluster cluster = RunningCluster.create(directory, 1, "--clock", "manual", "--window", "1d")) {
            follow("investigation.md", 6, cluster);
        }
    }

    static void follow(String page, int stepCount, RunningCluster cluster) throws IOException {
        Path directory = cluster.directory();
        List<MatchResult> steps =
                STEP.matcher(Files.readString(DOCS.resolve(page))).results().toList();
        assertThat(steps).hasSize(stepCount);
        Path data = Files.createDirectory(directory.resolve("docs"));
        for (String file : List.of("investigation.csv", "repair.csv", "caps.csv")) {
            Files.copy(DOCS.resolve(file), data.resolve(file));
        }

        Files.copy(DOCS.resolve("payments.csv"), directory.resolve("docs/payments.csv"));
        for (MatchResult step : steps) {
            List<String> arguments = List.of(step.group(1).split(" "));
            try (Launch run = Launch.start(directory, arguments, "--url", "http://127.0.0.1:" + cluster.port())) {
                assertThat(run.output()).as(step.group(1)).isEqualTo(step.group(2));
            }
            // A reader types slowly enough for the windows that a step has closed.
            long firstOpen =
                    cluster.get(0, "/v1/status").json().get("first_open_window").asLong();
            cluster.get(0, "/v1/windows/" + (firstOpen - 1) + "?wait=1m").text();
        }
    }
}
