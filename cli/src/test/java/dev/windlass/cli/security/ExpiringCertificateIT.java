package dev.windlass.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Login;
import dev.windlass.cluster.Departure;
import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import dev.windlass.ports.FreePorts;
import dev.windlass.server.security.CertificateExpiry;
import dev.windlass.server.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExpiringCertificateIT {
    private static final String WARNING = "certificate is valid only until";

    @Test
    void aDistantEndIsNoCauseForAWarning() {
        assertThat(new CertificateExpiry(Instant.now().plus(Duration.ofDays(61))).warning())
                .isEmpty();
    }

    /** It would keep its connections and its place, and the cluster would blame each peer that connects anew. */
    @Test
    void aNodeEndsWhenItsCertificateDoes(@TempDir Path directory) throws IOException, InterruptedException {
        Credentials credentials = new Credentials(directory.resolve("credentials"));
        credentials.issue(List.of("127.0.0.1"), List.of(), Duration.ofSeconds(45));

        try (Launch node = Launch.start(
                directory,
                "node",
                "--id=0",
                "--nodes=127.0.0.1:" + FreePorts.forNodes(1),
                "--data=data",
                "--credentials=" + credentials.folderOf("127.0.0.1"))) {
            assertThat(node.process().waitFor(Duration.ofMinutes(2))).isTrue();
            assertThat(node.process().exitValue()).isEqualTo(Departure.START_AGAIN);
            assertThat(node.stderr()).content().contains("its certificate has expired");
        }
    }

    /** None can take over another's partitions. While they waited for that, they would close windows that no client can reach. */
    @Test
    void nodesWhoseCertificatesEndTogetherDoNotWaitForEachOther(@TempDir Path directory) throws Exception {
        Credentials credentials = new Credentials(directory.resolve("data/credentials"));
        credentials.issue(List.of("127.0.0.1"), List.of(), Duration.ofSeconds(45));
        Instant end = Instant.now().plusSeconds(45);
        int port = FreePorts.forNodes(2);
        String nodes = "--nodes=127.0.0.1:%d,127.0.0.1:%d".formatted(port, port + 10);
        String secured = "--credentials=" + credentials.folderOf("127.0.0.1");

        try (Launch first = Launch.start(directory, "node", "--id=0", nodes, "--data=first", secured);
                Launch second = Launch.start(directory, "node", "--id=1", nodes, "--data=second", secured)) {
            for (Launch node : List.of(first, second)) {
                assertThat(node.process().waitFor(Duration.ofMinutes(3))).isTrue();
                assertThat(node.process().exitValue()).isEqualTo(Departure.START_AGAIN);
            }
        }

        assertThat(Instant.now())
                .as("the end, where a handover is awaited for a minute")
                .isBefore(end.plusSeconds(40));
    }

    @Test
    void theStatusTheLogAndAMetricTellOfItInTime(@TempDir Path directory) throws IOException {
        Credentials credentials = new Credentials(directory.resolve("data/credentials"));
        credentials.issue(List.of("127.0.0.1"), List.of(), Duration.ofDays(30));
        int port = FreePorts.forNodes(1);
        Launch node = Launch.start(
                directory,
                "node",
                "--id=0",
                "--nodes=127.0.0.1:" + port,
                "--data=data/node-0",
                "--clock=manual",
                "--credentials=" + credentials.folderOf("127.0.0.1"));

        try (RunningCluster cluster =
                new RunningCluster(node, directory, port, Login.toLocalCluster(directory.resolve("data")))) {
            RunningCluster.await(
                    "the node",
                    () -> cluster.get(0, "/v1/status").json().get("ready").asBoolean());
            Map<String, String> environment = Map.of(
                    "WINDLASS_URL",
                    "https://127.0.0.1:" + cluster.port(),
                    "WINDLASS_CA",
                    "data/credentials/ca.pem",
                    "WINDLASS_TOKEN",
                    Files.readString(directory.resolve("data/credentials/read.token"))
                            .strip());
            assertThat(Launch.startWith(environment, Launch.LAUNCHER, directory, "status")
                            .output())
                    .contains(WARNING);
            assertThat(cluster.get(0, "/metrics").text()).contains("\nwindlass_certificate_expiry_seconds ");
            assertThat(node.stderr()).content().contains(WARNING);
        }
    }
}
