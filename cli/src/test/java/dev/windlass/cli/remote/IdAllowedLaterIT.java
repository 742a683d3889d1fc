package dev.windlass.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cli.CommandRun;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class IdAllowedLaterIT {
    @Test
    void aRowThatTheClusterRefusedCountsOnceItsAdviceIsFollowed(@TempDir Path folder) throws IOException {
        Path links = Files.writeString(folder.resolve("links.csv"), "src,dst,time\na,b,1000\na,NA,1000\n");
        RunningCluster first = RunningCluster.create(folder, 1, "--clock", "manual");
        try (first) {
            assertThat(ingest(links, first).out()).contains("1 accepted, 1 refused");
        }

        try (RunningCluster cluster = first.resume("--allow-id", "NA")) {
            assertThat(ingest(links, cluster).out()).contains("2 accepted, 0 refused");
            assertThat(cluster.publish(0).get("links").asInt()).isEqualTo(2);
        }
    }

    private static CommandRun ingest(Path links, RunningCluster cluster) {
        String url = "http://127.0.0.1:" + cluster.port();
        return CommandRun.of("ingest", links.toString(), "--keep-open", "--allow-id=NA", "--url", url);
    }
}
