package dev.windlass.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredTokensIT {
    private static final String CREDENTIALS = "data/credentials";

    @TempDir
    private Path directory;

    @Test
    void aRevokedFirstTokenStaysRevokedAfterARestoreWithTheSameCredentials() throws IOException {
        Path original = Files.createDirectory(directory.resolve("original"));
        Path restored = directory.resolve("restored");
        Path backup = directory.resolve("backup");
        String revoked;
        try (RunningCluster cluster = RunningCluster.create(original, 1, "--secure", "--clock", "manual")) {
            revoked = firstToken(cluster, "read");
            cluster.send(0, "first", "7,3,1000\n");
            cluster.publish(0);
            windlass(cluster, "token", "revoke", "first-read");
            RunningCluster.await("the revocation", () -> lookUp(cluster, revoked) == 401);
            windlass(cluster, "backup", backup);
        }
        Files.createDirectories(restored.resolve("data"));
        Files.move(original.resolve(CREDENTIALS), restored.resolve(CREDENTIALS));

        try (RunningCluster cluster =
                RunningCluster.create(restored, 1, "--secure", "--for-backup", backup.toString())) {
            assertThat(launch(cluster, "restore", backup).failure())
                    .contains("credentials", "first-ingest", "--keep-tokens");
            windlass(cluster, "restore", backup, "--keep-tokens");

            // The revocation is stored at once, and only a node's own list may lag.
            assertThat(cluster.ask(0, node -> node.get("/v1/tokens")).text())
                    .contains("first-ingest")
                    .doesNotContain("first-read");
            RunningCluster.await("the token's refusal", () -> lookUp(cluster, revoked) == 401);
            assertThat(lookUp(cluster, firstToken(cluster, "admin"))).isEqualTo(200);
        }
    }

    @Test
    void anAdminExportsAndTheSameCredentialsDoNotLoadThatUnasked() throws IOException {
        Path original = Files.createDirectory(directory.resolve("original"));
        Path moved = directory.resolve("moved");
        Path export = directory.resolve("export");
        try (RunningCluster cluster = RunningCluster.create(original, 1, "--secure", "--clock", "manual")) {
            cluster.send(0, "first", "7,3,1000\n");
            cluster.publish(0);
            windlass(cluster, "token", "revoke", "first-read");
            String admin = cluster.ask(0, node -> node.post("/v1/tokens/mover?roles=admin", ""))
                    .json()
                    .get("token")
                    .asString();
            launchAs(admin, cluster, "export", export).output();
        }
        Files.createDirectories(moved.resolve("data"));
        Files.move(original.resolve(CREDENTIALS), moved.resolve(CREDENTIALS));

        try (RunningCluster cluster = RunningCluster.create(moved, 1, "--secure", "--clock", "manual")) {
            assertThat(launch(cluster, "ingest", export).failure()).contains("credentials", "--keep-tokens");
            assertThat(cluster.get(0, "/v1/writers").text()).doesNotContain("ingest");
            windlass(cluster, "ingest", export, "--keep-tokens");

            assertThat(lookUp(cluster, firstToken(cluster, "read"))).isEqualTo(401);
            assertThat(lookUp(cluster, firstToken(cluster, "admin"))).isEqualTo(200);
        }
    }

    @Test
    void onlyAnAdminLetsTheWindowsOfARestoredClusterClose() throws IOException {
        Path backup = Launch.LAUNCHER.resolveSibling("cli/src/test/resources/backups/format-1");
        try (RunningCluster cluster =
                RunningCluster.create(directory, 1, "--secure", "--for-backup", backup.toString())) {
            windlass(cluster, "restore", backup, "--keep-tokens");
            String feed = firstToken(cluster, "ingest");

            cluster.ask(0, node -> node.as(feed).watermark(180_000)).problem(403, "'windlass replay'");
            cluster.ask(0, node -> node.as(feed).post("/v1/replay", "{}")).problem(403, "admin");
            assertThat(cluster.get(0, "/v1/status").text()).contains("\"awaiting_senders\":true");

            assertThat(cluster.publish(2).get("window").asInt()).isEqualTo(2);
        }
    }

    private static int lookUp(RunningCluster cluster, String token) {
        return cluster.ask(0, node -> node.as(token).get("/v1/accounts/7")).status();
    }

    private static void windlass(RunningCluster cluster, Object... arguments) throws IOException {
        launch(cluster, arguments).output();
    }

    private static Launch launch(RunningCluster cluster, Object... arguments) throws IOException {
        return launchAs(firstToken(cluster, "admin"), cluster, arguments);
    }

    private static Launch launchAs(String token, RunningCluster cluster, Object... arguments) throws IOException {
        Map<String, String> environment = Map.of(
                "WINDLASS_URL", "https://127.0.0.1:" + cluster.port(),
                "WINDLASS_CA", CREDENTIALS + "/ca.pem",
                "WINDLASS_TOKEN", token);
        return Launch.startWith(environment, Launch.LAUNCHER, cluster.directory(), arguments);
    }

    private static String firstToken(RunningCluster cluster, String role) throws IOException {
        return Files.readString(cluster.directory().resolve(CREDENTIALS).resolve(role + ".token"))
                .strip();
    }
}
