package dev.windlass.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import dev.windlass.server.backup.BackupFolder;
import dev.windlass.server.backup.Partitions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StuckRestoreIT {
    private static final int PAUSED = 2;
    private static final String CARD = "{\"accounts\": [\"card:test\"]}";

    @TempDir
    private Path directory;

    /**
     * The restore changes a setting, after which its call waits for a second before it stores the lists. The node is paused then,
     * while the caller stays connected.
     */
    @Test
    void aCallThatWasStuckInAPausedNodeUndoesNothingThatFollowedTheRestore() throws IOException, InterruptedException {
        Path backup = directory.resolve("backup");
        try (RunningCluster first =
                create("first", 1, "--clock", "manual", "--partitions", "3", "--future-windows", "77")) {
            first.ask(0, node -> node.post("/v1/deny-list/add", CARD)).text();
            first.publish(0);
            windlass(first, "backup", backup);
        }
        BackupFolder.Verified files =
                new BackupFolder(backup).verify(new Partitions(1, "Checked", new PrintWriter(Writer.nullWriter())));
        String description = new String(files.description().toCompactJson(), UTF_8);

        try (RunningCluster second = create("second", 5, "--clock", "manual", "--partitions", "3", "--await-restore");
                Socket stuck = second.node(PAUSED)
                        .open("POST /v1/restore?backup=%d HTTP/1.1\r\nHost: 127.0.0.1\r\nWindlass-Attempt: stuck/1\r\n"
                                        .formatted(files.id())
                                + "Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
                                        .formatted(description.length(), description))) {
            RunningCluster.await(
                    "the backup's settings",
                    () -> second.get(0, "/v1/status")
                                    .json()
                                    .get("future_windows")
                                    .asInt()
                            == 77);
            second.signal(PAUSED, "STOP");
            windlass(second, "restore", backup);
            second.ask(0, node -> node.post("/v1/deny-list/remove", CARD)).text();
            second.signal(PAUSED, "CONT");

            stuck.setSoTimeout(120_000);
            assertThat(stuck.getInputStream().read()).as("the reply").isPositive();
            Caller.Answer denied = second.get(0, "/v1/deny-list");
            assertThat(denied.text()).doesNotContain("card:test");
        }
    }

    private RunningCluster create(String name, int nodes, String... options) throws IOException {
        return RunningCluster.create(Files.createDirectory(directory.resolve(name)), nodes, options);
    }

    private void windlass(RunningCluster cluster, Object... arguments) throws IOException {
        Launch.start(directory, List.of(arguments), "--url", "http://127.0.0.1:" + cluster.port())
                .output();
    }
}
