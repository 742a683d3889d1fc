package dev.windlass.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What does not fit in a real node's heap fails, with its cause, and the node lives. */
class FullHeapIT {
    private static final Map<String, String> USUAL_HEAP = Map.of("WINDLASS_JAVA_OPTS", "");

    @TempDir
    private Path directory;

    @Test
    void tooManyMessagesFailTheirWindowAndEarlierOnesStayReadable() throws IOException {
        Path jar = FaultyJob.writeJar(directory, FloodJob.class);
        try (RunningCluster cluster =
                create("--partitions", "1", "--job", FloodJob.class.getName(), "--jar", jar.toString())) {
            TutorialIT.send(cluster, "few", Caller.CSV, "time,messages\n0,5000");
            cluster.publish(0);
            TutorialIT.send(cluster, "many", Caller.CSV, "time,messages\n60000,15000000");

            assertFailsForHeap(cluster, 1);
            assertThat(cluster.get(0, "/v1/stores/received/entry?key=7").text()).contains(":5}");
        }
    }

    @Test
    void aFirstMapThatMakesTooMuchFailsItsWindow() throws IOException {
        Path jar = FaultyJob.writeJar(directory, GrowingJob.class);
        try (RunningCluster cluster =
                create("--partitions", "1", "--job", GrowingJob.class.getName(), "--jar", jar.toString())) {
            TutorialIT.send(cluster, "few", Caller.CSV, "time,id\n" + "0,7\n".repeat(500));
            cluster.publish(0);
            TutorialIT.send(cluster, "many", Caller.CSV, "time,id\n" + "60000,7\n".repeat(60_000));

            assertFailsForHeap(cluster, 1);
            assertThat(cluster.get(0, "/v1/stores/counts/entry?key=7").text()).contains(":500}");
        }
    }

    @Test
    void aWindowOfPropagationThatDoesNotFitFails() throws IOException {
        try (RunningCluster cluster = create("--job", "propagation")) {
            sendRandomLinks(cluster, 70);

            assertFailsForHeap(cluster, 0);
        }
    }

    @Test
    void ofACrowdOfLongPathsSomeAreAnsweredAndTheRestAreToldToComeBack() throws Exception {
        try (RunningCluster cluster = create();
                ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
            String chain = IntStream.range(0, 3_000)
                    .mapToObj(link -> "a" + link + ",a" + (link + 1) + "," + link + "\n")
                    .collect(Collectors.joining());
            cluster.ask(0, node -> node.csv("chain", chain)).text();
            cluster.publish(0);
            Callable<Integer> read =
                    () -> cluster.node(0).get("/v1/path?from=a0&to=a3000").status();

            List<Future<Integer>> statuses = readers.invokeAll(Collections.nCopies(20, read));

            assertThat(statuses).map(Future::get).containsOnly(200, 429);
        }
    }

    @Test
    void inputThatALargerNodeAcceptedFailsItsWindow() throws IOException {
        RunningCluster large = RunningCluster.createWith(
                USUAL_HEAP, directory, 1, "--clock", "manual", "--memory", "6g", "--job", "propagation");
        try (large) {
            sendRandomLinks(large, 600);
        }
        try (RunningCluster small = large.resumeWith(USUAL_HEAP, "--memory", "400m")) {
            assertFailsForHeap(small, 0);
        }
    }

    /** The heap has 132 MiB. These changes fit twice, as they must while they are packed, but not three times. */
    @Test
    void changesArePublishedAsLongAsTheirEncodingFits() throws IOException {
        try (RunningCluster cluster = createWide("tables=1")) {
            TutorialIT.send(cluster, "fits", Caller.CSV, "time,mebibytes\n0,33");
            assertPublishesFirstWindow(cluster);

            TutorialIT.send(cluster, "too-large", Caller.CSV, "time,mebibytes\n60000,58");

            assertFailsForHeap(cluster, 1);
        }
    }

    /** These fit only once, so each table's buffer must be freed before the next is packed. */
    @Test
    void theChangesOfSeveralTablesNeedRoomToPackOnlyOne() throws IOException {
        try (RunningCluster cluster = createWide("tables=5")) {
            TutorialIT.send(cluster, "fits", Caller.CSV, "time,mebibytes\n0,10");

            assertPublishesFirstWindow(cluster);
        }
    }

    @Test
    void aWindowGoesOnWithoutACutThatDoesNotFit() throws IOException {
        try (RunningCluster cluster = createWide("seconds=12")) {
            TutorialIT.send(cluster, "too-large-to-save", Caller.CSV, "time,mebibytes\n0,58");

            cluster.publish(0);

            assertThat(Files.readString(cluster.directory().resolve("data/logs/node-0.log")))
                    .contains("no room to save window 0");
        }
    }

    @Test
    void aCutThatALargerNodeSavedFailsItsWindow() throws IOException, InterruptedException {
        String jar = FaultyJob.writeJar(directory, WideJob.class).toString();
        RunningCluster large = createOf(
                "3g", "--partitions", "32", "--job", WideJob.class.getName(), "--jar", jar, "--param", "seconds=600");
        try (large) {
            for (int order = 0; order < 80; order++) {
                TutorialIT.send(large, "order-" + order, Caller.CSV, "time,mebibytes\n0,2");
            }
            large.ask(0, node -> node.watermark(60_000)).text();
            // A cut is due after 5 s, and is recorded one superstep later.
            awaitSupersteps(large);
            Thread.sleep(5_000);
            awaitSupersteps(large);
        }
        try (RunningCluster small = large.resumeWith(USUAL_HEAP, "--memory", "500m")) {
            assertFailsForHeap(small, 0);
        }
    }

    private static void awaitSupersteps(RunningCluster cluster) {
        Set<String> seen = new HashSet<>();
        RunningCluster.await("several supersteps", () -> {
            String status = cluster.get(0, "/v1/status").text();
            Pattern.compile("superstep \\d+").matcher(status).results().forEach(found -> seen.add(found.group()));
            return seen.size() >= 5;
        });
    }

    /** One window's changes fit in the heap of 218 MiB, but those of two do not. */
    @Test
    void windowsThatWerePublishedCanBeReplayed() throws IOException {
        RunningCluster cluster = createWide("tables=11", "1g");
        try (cluster) {
            for (int window = 0; window < 2; window++) {
                TutorialIT.send(cluster, "for-" + window, Caller.CSV, "time,mebibytes\n" + window * 60_000 + ",10");
                cluster.publish(window);
            }
        }
        DurableFiles.deleteTree(directory.resolve("data/node-0/copies"));

        try (RunningCluster resumed = cluster.resumeWith(USUAL_HEAP, "--memory", "1g")) {
            TutorialIT.send(resumed, "next", Caller.CSV, "time,mebibytes\n120000,0");

            assertThat(resumed.publish(2).get("window").asLong()).isEqualTo(2);
        }
    }

    /** The first packs into nearly nothing, and the second does not pack. Both are larger than the heap of 132 MiB. */
    @ParameterizedTest
    @CsvSource({"tables=1, 150", "noise=true, 150"})
    void aStoredRecordThatIsLargerThanALoweredHeapWaitsForMoreMemory(String parameter, int mebibytes)
            throws IOException {
        RunningCluster large = createWide(parameter, "6g");
        try (large) {
            TutorialIT.send(large, "wide", Caller.CSV, "time,mebibytes\n0," + mebibytes);
            large.publish(0);
        }
        DurableFiles.deleteTree(directory.resolve("data/node-0/copies"));

        String refusal = "the heap has no room for a stored record";
        assertThat(large.resumeUntilItSays(refusal, Map.of("WINDLASS_JAVA_OPTS", "-Xmx132m"), "--memory", "2g"))
                .contains(refusal);

        try (RunningCluster resumed = large.resumeWith(USUAL_HEAP, "--memory", "6g")) {
            assertThat(resumed.publish(1).get("window").asLong()).isEqualTo(1);
        }
    }

    /** The links take more than the second heap, and next to nothing in the journal. So does one of the large batches from each partition. */
    @ParameterizedTest
    @CsvSource({"1, 100, 100000, 2g, ''", "32, 30, 690000, 4g, -XX:ActiveProcessorCount=32"})
    void waitingInputThatPacksWellIsRestoredAndRun(
            String partitions, int batches, int links, String memory, String flags) throws IOException {
        byte[] batch = Caller.binary(IntStream.range(0, 3 * links)
                .mapToLong(field -> field % 3 == 2 ? 60_000 : field % 3)
                .toArray());
        RunningCluster cluster = createOf(memory, "--partitions", partitions);
        try (cluster) {
            for (int sent = 0; sent < batches; sent++) {
                String key = "batch-" + sent;
                cluster.ask(
                                0,
                                node -> node.send(node.request("/v1/links")
                                        .header("Content-Type", Caller.BINARY)
                                        .header("Idempotency-Key", key)
                                        .header("Windlass-Holding", "0")
                                        .POST(BodyPublishers.ofByteArray(batch))))
                        .text();
            }
        }

        try (RunningCluster resumed = cluster.resumeWith(Map.of("WINDLASS_JAVA_OPTS", flags), "--memory", "1g")) {
            assertThat(resumed.publish(1).get("links").asLong()).isEqualTo((long) batches * links);
        }
    }

    private RunningCluster createWide(String parameter) throws IOException {
        return createWide(parameter, "500m");
    }

    private RunningCluster createWide(String parameter, String memory) throws IOException {
        String jar = FaultyJob.writeJar(directory, WideJob.class).toString();
        return createOf(
                memory, "--partitions", "1", "--job", WideJob.class.getName(), "--jar", jar, "--param", parameter);
    }

    private static void sendRandomLinks(RunningCluster cluster, int batches) {
        SplittableRandom random = new SplittableRandom(1);
        for (int batch = 0; batch < batches; batch++) {
            long[] triples = random.longs(30_000).toArray();
            IntStream.range(0, 10_000).forEach(link -> triples[3 * link + 2] = 0);
            String key = "batch-" + batch;
            cluster.ask(0, node -> node.links(key, Caller.BINARY, Caller.binary(triples)))
                    .text();
        }
    }

    private RunningCluster create(String... options) throws IOException {
        return createOf("500m", options);
    }

    private RunningCluster createOf(String memory, String... options) throws IOException {
        String[] all = Stream.concat(Stream.of("--clock", "manual", "--memory", memory), Stream.of(options))
                .toArray(String[]::new);
        return RunningCluster.createWith(USUAL_HEAP, directory, 1, all);
    }

    private static void assertPublishesFirstWindow(RunningCluster cluster) {
        cluster.ask(0, node -> node.watermark(60_000)).text();
        RunningCluster.await(
                "an outcome",
                () -> failureOf(cluster).contains("Window")
                        || cluster.node(0).get("/v1/windows/0").status() == 200);
        assertThat(failureOf(cluster)).doesNotContain("Window");
    }

    private static void assertFailsForHeap(RunningCluster cluster, long window) throws IOException {
        ProcessHandle process = cluster.process(0);
        cluster.ask(0, node -> node.watermark((window + 1) * 60_000)).text();
        RunningCluster.await(
                "the failure", () -> !process.isAlive() || failureOf(cluster).contains("Window"));

        assertThat(process.isAlive()).isTrue();
        assertThat(failureOf(cluster)).contains("Window " + window + " needs more than", "--memory");
    }

    private static String failureOf(RunningCluster cluster) {
        return cluster.get(0, "/v1/status").json().get("job_failure").toString();
    }
}
