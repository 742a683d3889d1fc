package dev.windlass.cli.remote;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cli.CommandRun;
import dev.windlass.cli.Main;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A proxy limits the size of a body, and that limit changes between runs. */
@Timeout(300)
class IngestBehindProxyIT {
    @TempDir
    private Path folder;

    @AutoClose
    private HttpProxy proxy;

    private volatile int bodyLimit;

    @Test
    void linksCountOnceWhateverTheLimit() throws IOException {
        String halved = write("halved.csv", "a", "hub,x,0\n");
        String whole = write("whole.csv", "b", "");
        try (RunningCluster cluster = RunningCluster.create(folder, 1, "--clock", "manual")) {
            String url = startProxy(cluster);
            bodyLimit = 1_000;
            CommandRun.of("deny-list", "--add", "hub", "--url", url);

            assertThat(ingest(halved, url, 1_000).out()).contains("1000 accepted, 1 refused");
            CommandRun.of("deny-list", "--remove", "hub", "--url", url);
            for (int limit : new int[] {Integer.MAX_VALUE, 5_000, 1_000}) {
                assertThat(ingest(halved, url, limit).out()).contains("1001 accepted");
            }
            assertThat(ingest(whole, url, Integer.MAX_VALUE).out()).contains("1000 accepted");
            assertThat(ingest(whole, url, 1_000).out()).contains("1000 accepted");

            assertThat(cluster.publish(0).get("links").asLong()).isEqualTo(2_001);
        }
    }

    @Test
    void theRefusalsOfABatchThatIsNowTooLargeAreLearntFromItsKey() throws IOException {
        String file = write("whole.csv", "b", "hub,x,60000\nip:1,x,60000\nip:2,y,60000\nc,d,60000\n");
        try (RunningCluster cluster = RunningCluster.create(folder, 1, "--clock", "manual")) {
            String url = startProxy(cluster);
            bodyLimit = 1_000;
            cluster.publish(0);
            cluster.node(0)
                    .post("/v1/deny-list/add", "{\"accounts\": [\"hub\"], \"prefixes\": [\"ip:\"]}")
                    .text();
            assertThat(ingest(file, url, Integer.MAX_VALUE).out())
                    .contains("1 accepted, 1003 refused (3 denied, 1000 late)");
            CommandRun.of("deny-list", "--remove", "hub", "--url", url);

            for (int limit : new int[] {1_000, Integer.MAX_VALUE}) {
                assertThat(ingest(file, url, limit).out()).contains("2 accepted, 1002 refused (2 denied, 1000 late)");
            }

            assertThat(cluster.publish(1).get("links").asLong()).isEqualTo(2);
        }
    }

    @Test
    void aJobsRecordsCountOnceAndAChangedFileIsStillRefused() throws IOException {
        String file = write("records.csv", "1", "");
        try (RunningCluster cluster =
                RunningCluster.create(folder, 1, "--clock", "manual", "--job", "bfs", "--param", "source=1")) {
            String url = startProxy(cluster);

            assertThat(ingest(file, url, 1_000).out()).contains("1000 accepted");
            assertThat(ingest(file, url, Integer.MAX_VALUE).out()).contains("1000 accepted");
            write("records.csv", "1", "7,8,1\n");
            assertThat(ingest(file, url, 1_000).err()).contains("was sent before");

            assertThat(cluster.publish(0).get("links").asLong()).isEqualTo(1_000);
        }
    }

    @Test
    void aGrownFileStopsIfItsWindowMayNotBeRead() throws IOException {
        String first = write("first.csv", "c", "");
        String grown = write("grown.csv", "c", "x,y,0\n");
        try (RunningCluster cluster = RunningCluster.create(folder, 1, "--clock", "manual")) {
            proxy = new HttpProxy(cluster.port(), 403, (path, _) -> !path.equals("/v1/accepted-links"));
            ingest(first, proxy.url(), 0);

            assertThat(ingest(grown, proxy.url(), 0).err()).contains("role 'read'", "--as-new");
            assertThat(ingest(first, proxy.url(), 0).out()).contains("1000 accepted");
            assertThat(CommandRun.of("ingest", grown, "--as-new", "--url", proxy.url())
                            .out())
                    .contains("1001 accepted");
        }
    }

    @Test
    void twoFormsOfAFileThatAreSentAtOnceAddEachRowOnce() throws IOException {
        String first = write("first.csv", "d", "");
        String grown = write("grown.csv", "d", "x,y,0\n");
        try (RunningCluster cluster = RunningCluster.create(folder, 1, "--clock", "manual")) {
            // Commands in this JVM run one at a time.
            ProcessBuilder other = new ProcessBuilder(
                    ProcessHandle.current().info().command().orElseThrow(),
                    "-cp",
                    System.getProperty("java.class.path"),
                    Main.class.getName(),
                    "ingest",
                    grown,
                    "--keep-open",
                    "--url",
                    "http://127.0.0.1:" + cluster.port());
            FutureTask<Integer> meanwhile = new FutureTask<>(() -> other.start().waitFor());
            proxy = new HttpProxy(cluster.port(), 503, (_, body) -> {
                boolean hasRows = body.length > 1_000;
                if (hasRows) {
                    meanwhile.run();
                }
                return !hasRows || meanwhile.isDone();
            });
            CommandRun overtaken = ingest(first, proxy.url(), 0);
            assertThat(meanwhile.resultNow()).isZero();
            CommandRun again = ingest(first, proxy.url(), 0);

            assertThat(cluster.publish(0).get("links").asLong())
                    .as("the rows of two forms that are sent at once")
                    .isEqualTo(1_001);
            assertThat(overtaken.err()).contains("another form of these files", "Run this one again");
            assertThat(again.out()).contains("1000 accepted");
        }
    }

    private CommandRun ingest(String file, String url, int limit) {
        bodyLimit = limit;
        return CommandRun.of("ingest", file, "--keep-open", "--url", url);
    }

    private String write(String name, String prefix, String lastRows) throws IOException {
        String rows = IntStream.range(0, 1_000)
                .mapToObj(row -> prefix + row + "," + prefix + (row + 1) + ",0\n")
                .collect(joining("", "src,dst,time\n", lastRows));
        return Files.writeString(folder.resolve(name), rows).toString();
    }

    private String startProxy(RunningCluster cluster) throws IOException {
        proxy = new HttpProxy(cluster.port(), 413, (_, body) -> body.length <= bodyLimit);
        return proxy.url();
    }
}
