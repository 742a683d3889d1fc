package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.client.Removal;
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

@Timeout(300)
class RepairIT {
    private static final long NEXT_WINDOW = 20_520;

    @Test
    void thePagesRetractionsAPendingOneAndExpiryOutlastARestore(@TempDir Path directory)
            throws IOException, InterruptedException {
        String backup = directory.resolve("backup").toString();
        Removal pair = Removal.ofLinks(List.of(new Removal.Pair("card:1", "bob")));
        Removal other = Removal.ofLinks(List.of(new Removal.Pair("card:1", "ann")));
        List<Retraction> accepted;
        try (RunningCluster original = RunningCluster.create(
                        directory, 1, "--clock=manual", "--window=1d", "--expire=device=10d", "--expire-every=25d");
                WindlassClient client = new WindlassClient(URI.create(urlOf(original)))) {
            InvestigationIT.follow("repair.md", 9, original);
            Retraction pending = client.retractions().submit(pair, "pair");
            accepted = client.retractions().list(10, null).retractions();
            assertThat(accepted).extracting(Retraction::window).containsExactly(null, NEXT_WINDOW - 1, NEXT_WINDOW - 3);
            assertThat(client.retractions().get(pending.id()))
                    .isEqualTo(pending)
                    .isEqualTo(accepted.getFirst());
            assertThat(CommandRun.of("backup", backup, "--url", urlOf(original)).exitCode())
                    .isZero();
        }

        try (RunningCluster restored = RunningCluster.create(
                        Files.createDirectory(directory.resolve("restored")), 1, "--for-backup", backup);
                WindlassClient client = new WindlassClient(URI.create(urlOf(restored)))) {
            assertThat(CommandRun.of("restore", backup, "--url", urlOf(restored))
                            .exitCode())
                    .isZero();
            assertThat(client.retractions().submit(pair, "pair")).isEqualTo(accepted.getFirst());
            assertThatThrownBy(() -> client.retractions().submit(other, "pair"))
                    .hasMessageContaining("another request");
            assertThat(client.retractions().list(10, null).retractions()).isEqualTo(accepted);
            assertThat(client.retractions().get(accepted.getFirst().id())).isEqualTo(accepted.getFirst());

            restored.publish(NEXT_WINDOW + 10);

            assertThat(client.retractions().await(accepted.getFirst().id()).window())
                    .isEqualTo(NEXT_WINDOW + 1);
            assertThat(client.retractions()
                            .list(1, null)
                            .retractions()
                            .getFirst()
                            .seen()
                            .to())
                    .isEqualTo((NEXT_WINDOW - 5) * 86_400_000);
            assertThat(sizesOf(client, "bob", "di")).containsExactly(1L, 2L);
            restored.publish(NEXT_WINDOW + 200);
            assertThat(sizesOf(client, "ann", "di")).containsExactly(2L, 1L);
            assertThat(client.latest().summary().totalRetractions()).isEqualTo(5);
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
