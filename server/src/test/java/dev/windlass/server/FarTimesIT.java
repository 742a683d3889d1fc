package dev.windlass.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.server.support.RunningCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A time in the wrong unit closes no window, and a file that really is about the future can still be sent. */
class FarTimesIT {
    private static final long MICROSECONDS = 1_700_000_000_000_000L;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void microsecondsMoveTheWatermarkByNoWayIn() throws IOException {
        try (var cluster = RunningCluster.create(directory, 1, "--clock", "manual")) {
            cluster.send(0, "k", "1,2,5");
            cluster.ask(0, node -> node.watermark(MICROSECONDS)).problem(400, "milliseconds");
            cluster.ask(0, node -> node.post("/v1/holds/feed?ttl=1m&time=" + MICROSECONDS, ""))
                    .problem(400, "milliseconds");
            assertThat(ingest(cluster, "3,4," + MICROSECONDS).out()).contains("0 accepted", "1 future");

            assertThat(cluster.get(0, "/v1/status")
                            .json()
                            .get("first_open_window")
                            .asLong())
                    .isZero();

            CommandRun far = ingest(cluster, "5,6,4102444800000\n6,7,7258118400000");
            assertThat(far.out()).contains("2 accepted");
            assertThat(far.exitCode()).isZero();
        }
    }

    private CommandRun ingest(RunningCluster cluster, String rows) throws IOException {
        Path file = Files.writeString(directory.resolve("links.csv"), "src,dst,time\n" + rows + "\n");
        return CommandRun.of(
                "ingest", file.toString(), "--time-unit", "ms", "--url", "http://127.0.0.1:" + cluster.port());
    }
}
