package dev.windlass.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster has windows of 100 ms, and its clock is a day behind the client's. */
@Timeout(60)
@Tag("own-cores")
class AutomaticWriterTest {
    private static final long WINDOW = 100;
    private static final long GRACE = 300;

    private final Map<String, Long> writers = new ConcurrentHashMap<>();
    private final BlockingQueue<Long> marks = new LinkedBlockingQueue<>();
    private final List<String> calls = new CopyOnWriteArrayList<>();
    private final BlockingQueue<String> heldTimes = new LinkedBlockingQueue<>();
    private volatile HttpHandler takesRecords = this::takeBatch;
    private volatile int batchStatus = 200;
    private volatile int writerStatus = 200;
    private volatile long promisedFromWindow;
    private volatile String timeout = "";
    private volatile Duration clusterBehind = Duration.ofDays(1);

    @AutoClose
    private FakeNode node;

    @AutoClose
    private WindlassClient client;

    @BeforeEach
    void start() throws IOException {
        node = new FakeNode()
                .reply(404, "{}")
                .serve("/v1/writers", this::takeMark)
                .serve("/v1/links", this::takeBatch)
                .serve("/v1/records", exchange -> takesRecords.handle(exchange));
        client = new WindlassClient(node.url());
    }

    private long clusterTime() {
        return System.currentTimeMillis() - clusterBehind.toMillis();
    }

    private void takeMark(HttpExchange exchange) throws IOException {
        String name = exchange.getRequestURI().getPath().replace("/v1/writers/", "");
        int status = writerStatus;
        calls.add(exchange.getRequestMethod() + " " + name);
        if (status == 200 && exchange.getRequestMethod().equals("DELETE")) {
            writers.remove(name);
        } else if (status == 200) {
            var body = Json.MAPPER.readTree(exchange.getRequestBody());
            long mark = body.path("mark").asLong();
            timeout = body.path("timeout").asString();
            writers.put(name, mark);
            marks.add(mark);
        }
        FakeNode.answer(
                exchange,
                status,
                "{\"cluster_time\": %d, \"window_ms\": %d, \"grace_ms\": %d, \"promised_from_window\": %d}"
                        .formatted(clusterTime(), WINDOW, GRACE, promisedFromWindow));
    }

    private void takeBatch(HttpExchange exchange) throws IOException {
        exchange.getRequestBody().readAllBytes();
        calls.add("batch " + exchange.getRequestHeaders().getFirst("Windlass-Writer"));
        heldTimes.addAll(exchange.getRequestHeaders().getOrDefault("Windlass-Holding", List.of()));
        FakeNode.answer(exchange, batchStatus, "{\"accepted\": 2, \"rejected\": []}");
    }

    @Test
    void itsBatchesNameItsWriterWhoseMarkFollowsTheClustersClock() throws InterruptedException {
        long sentAt = clusterTime();
        client.send(batchAt(sentAt));

        assertThat(awaitMarkPast(sentAt)).isLessThanOrEqualTo(clusterTime() - GRACE);
        assertThat(writers).hasSize(1);
        assertThat(calls).contains("batch " + writers.keySet().iterator().next());
        assertThat(timeout).isEqualTo("30000ms");
    }

    /** Until the cluster knows the writer, no window waits for a link that has been made. */
    @Test
    void itIsRegisteredBeforeTheProgramMakesItsFirstLink() {
        client.startWriting();
        assertThat(writers).hasSize(1);

        var patient = ClientOptions.defaults().withAttemptTimeout(Duration.ofMinutes(1));
        try (var other = new WindlassClient(List.of(node.url()), patient);
                var _ = other.writer((_, _) -> {})) {
            assertThat(writers).hasSize(2);
        }
    }

    /** A wait would slow every try, and a busy machine only some. */
    @Test
    void aFirstBatchDoesNotWaitForTheRegistration() {
        assertThat(LongStream.generate(this::millisOfAFirstBatch).limit(40).anyMatch(millis -> millis < 500))
                .isTrue();
    }

    private long millisOfAFirstBatch() {
        writerStatus = 503;
        try (var fresh = new WindlassClient(node.url())) {
            long start = System.nanoTime();
            fresh.send(batchAt(clusterTime()));
            writerStatus = 200;
            return Duration.ofNanos(System.nanoTime() - start).toMillis();
        }
    }

    @Test
    void aWriterThatTheProgramHasAskedForStaysThoughItIsIdle() throws InterruptedException {
        ClientOptions options = ClientOptions.defaults();
        try (var transport = new Transport(new Nodes(List.of(node.url())), options);
                var writer = new AutomaticWriter(transport, options, () -> {}, Duration.ZERO)) {
            writer.register(Duration.ofMinutes(1));
            while (marks.size() < 4 && !writers.isEmpty()) {
                Thread.sleep(1);
            }

            assertThat(calls).noneMatch(call -> call.startsWith("DELETE"));
        }
    }

    static Stream<LongFunction<Batch>> encodings() {
        return Stream.of(
                time -> Batch.of("k", links(time)),
                time -> Batch.compact("k", links(time)),
                time -> Batch.ofIntegers("k", new long[] {1, 2, time + 1_300, 1, 2, time, 1, 2, 5}),
                time -> csv("src,dst,time\na,b," + Instant.ofEpochMilli(time) + "\na,b,soon\na\na,b,5,c"),
                time -> csv("\"a\"b,c," + (time + 1_300) + "\na,b," + time));
    }

    @ParameterizedTest
    @MethodSource("encodings")
    void aRefusedBatchKeepsTheWindowsOfItsQueueOpenAndSaysSo(LongFunction<Batch> batch) throws InterruptedException {
        batchStatus = 429;
        client.startWriting();
        long time = clusterTime() + 60_000;
        assertThat(BatchTimes.of(batch.apply(time).call())
                        .filter(read -> read > 5)
                        .min())
                .hasValue(time);
        CompletableFuture<Verdict> verdict = sendAside(batch.apply(time));

        long held = Long.parseLong(heldTimes.take());
        long refusedBy = clusterTime();
        assertThat(held).isLessThan(refusedBy);
        assertThat(markOfASecondLater()).isLessThan(refusedBy);

        batchStatus = 200;
        assertThat(verdict.join().accepted()).isEqualTo(2);
        awaitMarkPast(refusedBy);
    }

    /** They have waited behind another batch, so their own time decides the mark. */
    @Test
    void aJobsRecordsAreReadToo() throws InterruptedException {
        clusterBehind = Duration.ZERO;
        batchStatus = 429;
        client.startWriting();
        CompletableFuture<Verdict> ahead = sendAside(batchAt(clusterTime() + 60_000));
        heldTimes.take();
        long time = Math.ceilDiv(clusterTime(), WINDOW) * WINDOW + WINDOW / 2;
        long mark = time - WINDOW / 2 - GRACE;
        var _ = markOfASecondLater();
        BlockingQueue<Long> heldForRecords = new LinkedBlockingQueue<>();
        takesRecords = exchange -> {
            exchange.getRequestBody().readAllBytes();
            exchange.getRequestHeaders()
                    .getOrDefault("Windlass-Holding", List.of())
                    .forEach(held -> heldForRecords.add(Long.valueOf(held)));
            FakeNode.answer(exchange, 429, "{}");
        };
        byte[] records = ("\uFEFFtime,Time,amount\n" + time + ",9500,9500").getBytes(UTF_8);
        var _ = CompletableFuture.runAsync(() -> client.job().send("k", records, null), Thread::startVirtualThread);
        heldForRecords.take();

        batchStatus = 200;
        ahead.join();
        awaitMarkPast(mark - 1);

        assertThat(markOfASecondLater()).isEqualTo(mark);
        heldForRecords.clear();
        long held = heldForRecords.take();
        // A slow call may keep it further back for a while.
        while (held < mark) {
            held = heldForRecords.take();
        }
        assertThat(held).isEqualTo(mark);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/lookup", "/v1/tags"})
    void aDelayedCallWithoutLinksKeepsTheMarkBack(String path) throws InterruptedException {
        BlockingQueue<Long> refusedAt = new LinkedBlockingQueue<>();
        batchStatus = 429;
        node.serve(path, exchange -> {
            refusedAt.add(clusterTime());
            takeBatch(exchange);
        });
        Runnable call =
                path.equals("/v1/tags") ? () -> client.tag("t").add(List.of("1")) : () -> client.lookup(List.of("1"));
        var _ = CompletableFuture.runAsync(
                () -> {
                    client.startWriting();
                    call.run();
                },
                Thread::startVirtualThread);

        long time = refusedAt.take();
        assertThat(markOfASecondLater()).isLessThan(time);
        if (path.equals("/v1/tags")) {
            assertThat(Long.parseLong(heldTimes.take())).isLessThan(time);
        }

        batchStatus = 400;
        awaitMarkPast(time);
    }

    @Test
    void soDoesAChangeOfTagsOnAThreadThatSendsNoLinks() throws InterruptedException {
        BlockingQueue<Long> refusedAt = new LinkedBlockingQueue<>();
        batchStatus = 503;
        node.serve("/v1/tags", exchange -> {
            refusedAt.add(clusterTime());
            takeBatch(exchange);
        });
        client.startWriting();
        var _ = CompletableFuture.runAsync(() -> client.tag("t").add(List.of("1")), Thread::startVirtualThread);
        long time = refusedAt.take();

        assertThat(markOfASecondLater()).isLessThan(time);
        batchStatus = 400;
        awaitMarkPast(time);
    }

    /** If each change had to be refused first, a queue of them would move by one a second. */
    @Test
    void aChangeOfTagsNamesTheWindowThatItHoldsFromItsFirstAttempt() {
        batchStatus = 400;
        node.serve("/v1/tags", this::takeBatch);
        client.startWriting();

        assertThatThrownBy(() -> client.tag("t").add(List.of("1"))).isInstanceOf(WindlassException.class);
        assertThat(heldTimes).isNotEmpty();
    }

    @Test
    void aLookupThatReturnsAtOnceKeepsTheMarkBackToo() throws InterruptedException {
        ClientOptions options = ClientOptions.defaults();
        try (var transport = new Transport(new Nodes(List.of(node.url())), options);
                var writer = new AutomaticWriter(transport, options, () -> {}, Duration.ZERO)) {
            writer.register(Duration.ofMinutes(1));
            var lookup = writer.waitingFor(new CompletableFuture<String>());
            long time = clusterTime();

            assertThat(markOfASecondLater()).isLessThan(time);
            lookup.complete("a ring");
            awaitMarkPast(time);
        }
    }

    @Test
    void aWaitForAWindowDoesNotKeepTheMarkBack() throws InterruptedException {
        BlockingQueue<Long> askedAt = new LinkedBlockingQueue<>();
        node.serve("/v1/windows", exchange -> {
            askedAt.add(clusterTime());
            FakeNode.answer(exchange, 503, "{}");
        });
        var _ = CompletableFuture.runAsync(
                () -> {
                    client.startWriting();
                    client.window(1, Duration.ofSeconds(5));
                },
                Thread::startVirtualThread);

        long time = askedAt.take();
        assertThat(awaitMarkPast(time)).isLessThanOrEqualTo(clusterTime());
    }

    @ParameterizedTest
    @ValueSource(ints = {403, 404, 429})
    void theProgramIsToldIfItsMarksFail(int status) throws InterruptedException {
        BlockingQueue<String> warnings = listenForWarnings();
        writerStatus = status;

        client.send(batchAt(clusterTime()));

        assertThat(warnings.take()).contains("marks fail", Integer.toString(status));
        writerStatus = 200;
        awaitMarkPast(0);
    }

    @Test
    void theProgramIsToldIfItsWriterHasLapsed() throws InterruptedException {
        BlockingQueue<String> warnings = listenForWarnings();
        client.startWriting();

        promisedFromWindow = 7;

        assertThat(warnings.take()).contains("links before window 7 may be late");
    }

    private BlockingQueue<String> listenForWarnings() {
        BlockingQueue<String> warnings = new LinkedBlockingQueue<>();
        client.close();
        client =
                new WindlassClient(List.of(node.url()), ClientOptions.defaults().withOnWriterFailure(warnings::add));
        return warnings;
    }

    private long markOfASecondLater() throws InterruptedException {
        for (long end = clusterTime() + 1_000; clusterTime() < end; ) {
            marks.take();
        }
        marks.clear();
        return marks.take();
    }

    @Test
    void theLinksOfALinkWriterKeepTheMarkBackUntilItFails() throws InterruptedException {
        batchStatus = 503;
        LinkWriter writer = client.writer((_, _) -> {});
        long time = clusterTime() + GRACE;
        writer.write(new Link("1", "2", time));
        Thread.sleep(2 * GRACE + 3 * WINDOW);
        assertThat(writers.values()).hasSize(1).allMatch(mark -> mark <= time);

        batchStatus = 400;
        assertThatThrownBy(writer::close).isInstanceOf(WindlassException.class);
        awaitMarkPast(time);
    }

    @Test
    void closingTheClientEndsItsWriterEvenIfTheFirstAttemptFails() throws InterruptedException {
        client.send(batchAt(clusterTime()));
        awaitMarkPast(0);
        writerStatus = 503;
        CompletableFuture<?> closed = CompletableFuture.runAsync(client::close, Thread::startVirtualThread);
        while (calls.stream().noneMatch(call -> call.startsWith("DELETE"))) {
            Thread.sleep(1);
        }
        writerStatus = 200;
        closed.join();

        assertThat(writers).isEmpty();
    }

    @Test
    void aMarkThatAWrongClockHasTakenAheadIsLeftForANewWriter() throws InterruptedException {
        client.send(batchAt(clusterTime()));
        awaitMarkPast(0);

        clusterBehind = Duration.ofDays(2);

        while (writers.size() != 1 || writers.values().stream().anyMatch(mark -> mark == 0 || mark > clusterTime())) {
            marks.take();
        }
    }

    /** The listener must not hear of background calls, since a program may throw from it to give a call up. */
    @Test
    void theListenerForRetriesHearsOnlyOfTheProgramsOwnCalls() throws InterruptedException {
        client.close();
        client =
                new WindlassClient(List.of(node.url()), ClientOptions.defaults().withOnRetry(failure -> {
                    throw new IllegalStateException(failure);
                }));
        writerStatus = 503;
        client.send(batchAt(clusterTime()));

        writerStatus = 200;

        awaitMarkPast(0);
    }

    @Test
    void aClusterThatTakesNoMoreWritersStillGetsTheBatches() {
        writerStatus = 429;

        assertThat(client.send(batchAt(clusterTime())).accepted()).isEqualTo(2);
        writerStatus = 200;
    }

    @Test
    void aProgramCanDoWithoutOrBeItsOwnWriter() {
        client.send(batchAt(5).fromWriter("mine"));
        client.close();
        client =
                new WindlassClient(List.of(node.url()), ClientOptions.defaults().withAutomaticHolds(false));
        client.send(batchAt(5));

        assertThat(calls).containsExactly("batch mine", "batch null");
    }

    private static List<Link> links(long time) {
        return List.of(new Link("1", "2", time + 1_300), new Link("1", "time", time), new Link("1", "2", 5));
    }

    private static Batch batchAt(long time) {
        return Batch.of("k", List.of(new Link("1", "2", time)));
    }

    private static Batch csv(String rows) {
        return Batch.ofCsv("k", rows.getBytes(UTF_8));
    }

    private CompletableFuture<Verdict> sendAside(Batch batch) {
        return CompletableFuture.supplyAsync(() -> client.send(batch), Thread::startVirtualThread);
    }

    private long awaitMarkPast(long time) throws InterruptedException {
        long mark = marks.take();
        return mark > time ? mark : awaitMarkPast(time);
    }
}
