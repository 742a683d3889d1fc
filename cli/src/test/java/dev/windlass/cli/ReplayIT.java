package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Batch;
import dev.windlass.client.Link;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.Writers;
import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup of window 0 is restored. It lists the writer {@code feed}, and windows last a second. */
class ReplayIT {
    private static final Duration SECOND = Duration.ofSeconds(1);

    @TempDir
    private Path directory;

    @AutoClose
    private RunningCluster cluster;

    @AutoClose
    private WindlassClient client;

    @BeforeEach
    void restore() throws IOException {
        Path backup = directory.resolve("backup");
        cluster = create("first", "--clock", "manual", "--window", "1s");
        try (WindlassClient program = connect()) {
            program.startWriting();
            var _ = program.writers().mark("feed", 7_000, Duration.ofHours(1));
            cluster.publish(0);
            windlass("backup", backup).output();
        } finally {
            cluster.close();
        }
        cluster = create("second", "--for-backup", backup.toString());
        windlass("restore", backup).output();
        client = connect();
    }

    @Test
    void aFileAProgramAndAListedWriterSendInAnyOrder() throws IOException {
        assertThat(client.writers().list()).containsExactly(new Writers.Writer("feed", 1_000));
        windlass("ingest", fileOf("since.csv", 1, 30), "--keep-open").output();
        Launch goLive;
        try (WindlassClient program = connect()) {
            program.startWriting();
            assertThat(client.status().awaitingSenders()).isTrue();
            assertThat(client.status().blockedBy()).contains("'windlass replay'");
            assertThat(windlass("replay").output()).contains("feed  1970-01-01T00:00:01Z", "java-");
            goLive = windlass("go-live");

            for (long time = 30_000; time > 0; time -= 1_000) {
                assertThat(client.send(linkAt("feed", time).fromWriter("feed")).rejected())
                        .isEmpty();
            }
            client.writers().end("feed");
            cluster.ask(0, node -> node.watermark(5_000)).problem(409, "'java-");
            cluster.ask(0, node -> node.post("/v1/clock", "{\"mode\": \"wall\"}"))
                    .problem(409, "'java-");
            for (long time = 1_000; time <= 30_000; time += 1_000) {
                assertThat(program.send(linkAt("program", time)).rejected()).isEmpty();
                program.replayedUntil(time + 1_000);
            }
            assertThat(client.window(30, Duration.ofMinutes(1)).summary().accounts())
                    .isEqualTo(3 * 31);
            assertThat(client.status().replaying()).isTrue();
        }
        goLive.output();
        assertThat(client.status().replaying()).isFalse();
    }

    @Test
    void anIngestThatFailsLeavesItsWriterForTheNextRun() throws IOException {
        Path file = fileOf("since.csv", 1, 5);
        assertThat(windlass("ingest", file, "--time", "when").failure())
                .contains("windlass replay --end ingest-since.csv.");
        String failed = client.writers().list().getLast().name();
        assertThat(windlass("ingest", file, "--time", "when").failure()).contains(failed);
        var _ = client.writers().mark("feed", 9_000, SECOND);
        windlass("replay").output();

        Launch corrected = windlass("ingest", file);
        RunningCluster.await(
                "the rows",
                () -> cluster.get(0, "/v1/accepted-links?window=5").text().contains("file"));
        assertThat(windlass("replay", "--end", "mistyped").failure()).contains("no writer");
        assertThat(client.status().firstOpenWindow()).isOne();
        windlass("replay", "--end", failed).output();

        assertThat(corrected.output()).contains("5 accepted");
        assertThat(windlass("replay", "--list").output()).isEqualToIgnoringNewLines("feed  1970-01-01T00:00:09Z");
    }

    private static Batch linkAt(String hub, long time) {
        return Batch.of(hub + time, List.of(new Link(hub, hub + time, time, null)));
    }

    private Path fileOf(String name, int firstWindow, int lastWindow) throws IOException {
        return Files.writeString(
                directory.resolve(name),
                IntStream.rangeClosed(firstWindow, lastWindow)
                        .mapToObj(window -> "file,row-" + window + "," + window * 1_000 + "\n")
                        .collect(Collectors.joining("", "src,dst,time\n", "")));
    }

    private WindlassClient connect() {
        return new WindlassClient(URI.create("http://127.0.0.1:" + cluster.port()));
    }

    private RunningCluster create(String name, String... options) throws IOException {
        return RunningCluster.create(Files.createDirectory(directory.resolve(name)), 1, options);
    }

    private Launch windlass(Object... arguments) throws IOException {
        return Launch.start(directory, List.of(arguments), "--url", "http://127.0.0.1:" + cluster.port());
    }
}
