package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Release 0.7.0 wrote this backup, with the caps {@code card:=5} and {@code mail:=1}. In window 14, ten addresses took the rows of
 * retracted cards, and each met {@code ann} and {@code bob}. None became full, so all twelve are in one ring.
 */
class SpoiledBackupIT {
    private static final Path BACKUP =
            Launch.LAUNCHER.resolveSibling("cli/src/test/resources/backups/spoiled-by-0.7.0");
    private static final int LAST_WINDOW = 14;

    @Test
    void laterWindowsAreRight(@TempDir Path directory) throws IOException {
        try (RunningCluster cluster = createIn(directory)) {
            run(cluster, "restore", BACKUP);
            assertThat(sizeOf(cluster, "bob")).isEqualTo(12);

            long[] window = {LAST_WINDOW + 1};
            cluster.send(0, "next", "1,2," + window[0] * 60_000 + "\n");
            RunningCluster.await("the mended ring", () -> {
                cluster.publish(window[0]++);
                return sizeOf(cluster, "bob") == 1;
            });

            assertThat(sizeOf(cluster, "1")).isEqualTo(2);
            assertThat(cluster.get(0, "/v1/accounts/mail:1007").text()).contains("\"size\":1", "\"full\":true");
        }
    }

    /** Release 0.7.0 restored the backup into this folder, and published up to window 20. The last five had no input. */
    @Test
    void soAreThoseOfAnUpgradedClusterThatGetsNoInput(@TempDir Path directory) throws Exception {
        Path sample = Launch.LAUNCHER.resolveSibling("cli/src/test/resources/spoiled/0.7.0.tar.gz");
        StoredFormatsIT.unpack(sample, directory);
        try (RunningCluster cluster = RunningCluster.create(directory, 1)) {
            assertThat(sizeOf(cluster, "bob")).isEqualTo(12);

            LongStream.rangeClosed(21, 32).forEach(cluster::publish);

            assertThat(sizeOf(cluster, "bob")).isEqualTo(1);
        }
    }

    @Test
    void theLatestWindowsRawLinksStayGoneAfterARestore(@TempDir Path directory) throws IOException {
        try (RunningCluster cluster = createIn(directory)) {
            run(cluster, "restore", BACKUP);

            cluster.get(0, "/v1/windows/latest/links").problem(410, "have expired");
        }
    }

    @Test
    void theReplaysRetractionsDoNotWaitForTheMending(@TempDir Path directory) throws IOException {
        try (RunningCluster cluster = createIn(directory)) {
            run(cluster, "restore", BACKUP);
            long last = LAST_WINDOW + 7;
            for (long window = LAST_WINDOW + 2; window <= last; window++) {
                run(cluster, "retract", "--account", "gone" + window, "--until", window * 60_000);
            }
            cluster.send(0, "next", "1,2," + (LAST_WINDOW + 1) * 60_000 + "\n");
            cluster.publish(last);

            assertThat(cluster.get(0, "/v1/retractions?limit=6").json().get("retractions"))
                    .hasSize(6)
                    .allSatisfy(each -> assertThat(each.path("window").asLong() * 60_000)
                            .isEqualTo(each.get("until").asLong()));

            cluster.publish(last + 5);
            assertThat(sizeOf(cluster, "bob")).isEqualTo(1);
        }
    }

    @Test
    void anIdThatOnlyAReplayedRetractionKeepsFreeIsInDoubt(@TempDir Path directory) throws IOException {
        try (RunningCluster cluster = createIn(directory)) {
            run(cluster, "restore", BACKUP);
            long window = LAST_WINDOW + 2;
            run(cluster, "retract", "--account", "cy", "--until", window * 60_000);
            cluster.send(0, "first", "cy,mail:new," + (window - 1) * 60_000 + "\n");
            cluster.send(0, "second", "di,mail:new," + window * 60_000 + "\n");
            cluster.publish(window);

            assertThat(run(cluster, "full-accounts", "--in-doubt").lines())
                    .containsExactly("account,window", "mail:new," + window);
        }
    }

    private static RunningCluster createIn(Path directory) throws IOException {
        return RunningCluster.create(directory, 1, "--for-backup", BACKUP.toString(), "--clock", "manual");
    }

    private static String run(RunningCluster cluster, Object... command) throws IOException {
        return Launch.start(cluster.directory(), List.of(command), "--url", "http://127.0.0.1:" + cluster.port())
                .output();
    }

    private static int sizeOf(RunningCluster cluster, String account) {
        return cluster.get(0, "/v1/accounts/" + account).json().get("size").asInt();
    }
}
