package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Retraction;
import dev.windlass.client.WindlassClient;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class ForgettingIT {
    private static final long DAY = 86_400_000;

    private long window;

    @Test
    void theOptionOutlastsARestoreAndCanBeTakenBack(@TempDir Path directory) throws IOException, InterruptedException {
        String backup = directory.resolve("backup").toString();
        try (RunningCluster original = RunningCluster.create(
                directory,
                1,
                "--clock=manual",
                "--window=1d",
                "--expire=*=2d",
                "--expire-every=1d",
                "--forget-unlinked")) {
            assertThat(sizesAfterExpiry(original, "ann", "bob")).containsExactly(0L, 0L);
            assertThat(CommandRun.of("backup", backup, "--url", urlOf(original)).exitCode())
                    .isZero();
        }

        RunningCluster restored =
                RunningCluster.create(Files.createDirectory(directory.resolve("restored")), 1, "--for-backup", backup);
        try (restored) {
            assertThat(CommandRun.of("restore", backup, "--url", urlOf(restored))
                            .exitCode())
                    .isZero();
            assertThat(sizesAfterExpiry(restored, "ann", "cy")).containsExactly(0L, 0L);
        }

        try (RunningCluster changed = restored.resume("--no-forget-unlinked")) {
            assertThat(sizesAfterExpiry(changed, "bob", "cy")).containsExactly(1L, 1L);
        }
    }

    /** Links two accounts, closes windows until that link has expired, and returns the sizes of their rings then. */
    private List<Long> sizesAfterExpiry(RunningCluster cluster, String src, String dst) {
        try (WindlassClient client = new WindlassClient(URI.create(urlOf(cluster)))) {
            long time = ++window * DAY;
            cluster.send(0, "link-" + window, "%s,%s,%d\n".formatted(src, dst, time));
            cluster.publish(window);
            assertThat(sizesOf(client, src, dst)).containsExactly(2L, 2L);
            Retraction expiry;
            do {
                cluster.publish(++window);
                expiry = client.retractions().list(100, null).retractions().stream()
                        .filter(each -> !each.isPending() && each.seen().to() > time)
                        .findFirst()
                        .orElse(null);
            } while (expiry == null);
            List<Long> sizes = sizesOf(client, src, dst);
            assertThat(expiry.forgetsUnlinked()).isEqualTo(sizes.contains(0L));
            return sizes;
        }
    }

    private static List<Long> sizesOf(WindlassClient client, String... accounts) {
        return client.lookup(List.of(accounts)).results().stream()
                .map(found -> found.size())
                .toList();
    }

    private static String urlOf(RunningCluster cluster) {
        return "http://127.0.0.1:" + cluster.port();
    }
}
