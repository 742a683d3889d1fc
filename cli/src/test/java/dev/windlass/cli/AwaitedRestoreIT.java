package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Batch;
import dev.windlass.client.Turn;
import dev.windlass.client.WindlassClient;
import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import dev.windlass.server.backup.BackupFolder;
import dev.windlass.server.backup.Partitions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nothing that is written to a cluster before its restore may survive the restore. */
class AwaitedRestoreIT {
    private static final Path SAMPLE = Launch.LAUNCHER.resolveSibling("cli/src/test/resources/backups/format-1");

    @TempDir
    private Path directory;

    @Test
    void aClusterForABackupTakesNoWritesUntilItIsRestoredEvenAfterARestart() throws IOException {
        RunningCluster created = RunningCluster.create(directory, 1, "--for-backup", SAMPLE.toString());
        created.close();
        try (RunningCluster cluster = created.resume()) {
            Caller caller = cluster.node(0);
            RunningCluster.await(
                    "the status to say so",
                    () -> caller.get("/v1/status").text().contains("windlass restore"));
            caller.csv("early", "1,2,120000").problem(503, "windlass restore");
            caller.watermark(600_000).problem(503, "windlass restore");
            Stream.of("clock", "writers/early", "tags/fraud/add", "retractions", "deny-list/add", "watchlists/a/add")
                    .forEach(path -> caller.post("/v1/" + path, "{}").problem(503, "windlass restore"));

            windlass(cluster, "restore", SAMPLE).output();

            assertThat(cluster.send(0, "early", "1,2,120000").get("accepted").asInt())
                    .isOne();
        }
    }

    @Test
    void anIngestThatStartsDuringTheRestoreWaitsForItsEnd() throws IOException, InterruptedException {
        BackupFolder files = new BackupFolder(SAMPLE);
        long id = files.verify(new Partitions(1, "Checked", new PrintWriter(Writer.nullWriter())))
                .id();
        Path since = Files.writeString(directory.resolve("since.csv"), "src,dst,time\n1,2,120000\n");
        try (RunningCluster cluster = RunningCluster.create(directory, 1, "--for-backup", SAMPLE.toString());
                WindlassClient client = new WindlassClient(URI.create("http://127.0.0.1:" + cluster.port()))) {
            client.backups().beginRestore(id, files.describe().toCompactJson());
            Launch ingest = windlass(cluster, "ingest", since, "--keep-open", "--late", "restamp");
            RunningCluster.await("its writer", () -> !client.writers().list().isEmpty());

            windlass(cluster, "restore", SAMPLE).output();

            assertThat(ingest.output()).contains("1 accepted");
        }
    }

    @Test
    void anIngestWhoseFileIsMissingLeavesNoWriterThoughItStartsBeforeTheRestore() throws IOException {
        try (RunningCluster cluster = RunningCluster.create(directory, 1, "--for-backup", SAMPLE.toString())) {
            assertThat(windlass(cluster, "ingest", directory.resolve("since.csv"), "--keep-open")
                            .failure())
                    .contains("since.csv: no such file");
        }
    }

    @Test
    void anyOtherClusterRefusesARestoreOnceAKafkaSourceHasRunAgainstIt() throws IOException {
        String options = Launch.start(directory, List.of("verify-backup", SAMPLE))
                .output()
                .replaceAll("(?s).*It needs a cluster with: ", "")
                .strip();
        assertThat(options).contains(" --await-restore");
        try (RunningCluster cluster = RunningCluster.create(
                        directory, 1, options.replace(" --await-restore", "").split(" "));
                WindlassClient source = new WindlassClient(URI.create("http://127.0.0.1:" + cluster.port()))) {
            var _ = source.send(Batch.of("kafka-readers-0", List.of()).inTurn(new Turn(1, "group-/writer")));

            assertThat(windlass(cluster, "restore", SAMPLE).failure()).contains("A Kafka source has run");
        }
    }

    private Launch windlass(RunningCluster cluster, Object... arguments) throws IOException {
        return Launch.start(directory, List.of(arguments), "--url", "http://127.0.0.1:" + cluster.port());
    }
}
