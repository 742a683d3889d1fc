package dev.windlass.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cli.CommandRun;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LookupBesideFailureIT {
    @Test
    void theGivenNodeMayFailWhileTheFileIsRead(@TempDir Path folder) throws IOException, InterruptedException {
        Path pipe = folder.resolve("rows");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        try (RunningCluster cluster = RunningCluster.create(folder, 4, "--clock", "manual")) {
            cluster.send(0, "a", "1,2,1000\n");
            cluster.publish(0);
            String url = cluster.entry(3).get("url").asString();
            CompletableFuture<CommandRun> lookup =
                    CompletableFuture.supplyAsync(() -> CommandRun.of("lookup", pipe.toString(), "--url", url));

            // Opening a pipe waits for its reader.
            try (Writer rows = Files.newBufferedWriter(pipe)) {
                cluster.signal(3, "STOP");
                rows.write("account,time\n2,1970-01-01T00:01:30Z\n");
            }

            assertThat(lookup.join().out()).contains(",1,2");
            cluster.signal(3, "CONT");
        }
    }
}
