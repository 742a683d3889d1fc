package dev.windlass.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The cluster has windows of a second, of which the first open one begins at 7,000. */
@Timeout(60)
class AutomaticHoldTest {
    private static final List<Link> LINKS =
            List.of(new Link("1", "2", 9_500), new Link("1", "time", 8_200), new Link("1", "2", 5));
    private static final ClientOptions QUICK = ClientOptions.defaults().withAttemptTimeout(Duration.ofSeconds(1));

    private final BlockingQueue<String> holdCalls = new LinkedBlockingQueue<>();
    private final Map<String, Long> holds = new ConcurrentHashMap<>();
    private volatile boolean full = true;
    private volatile boolean hasRoomForHeldWindow;

    @AutoClose
    private FakeNode node;

    @AutoClose
    private WindlassClient client;

    @BeforeEach
    void start() throws IOException {
        String status = "{\"window_ms\": 1000, \"first_open_window\": 7, \"clock\": \"wall\", \"nodes\": []}";
        node = new FakeNode()
                .serve("/v1/status", exchange -> FakeNode.answer(exchange, 200, status))
                .serve("/v1/holds", exchange -> {
                    holdCalls.add(exchange.getRequestMethod() + " "
                            + exchange.getRequestURI().getQuery());
                    if (exchange.getRequestMethod().equals("POST")) {
                        long time = Long.parseLong(
                                exchange.getRequestURI().getQuery().split("[=&]", -1)[1]);
                        holds.merge(exchange.getRequestURI().getPath(), time, Math::max);
                    } else {
                        holds.remove(exchange.getRequestURI().getPath());
                    }
                    FakeNode.answer(exchange, 200, "{}");
                })
                .serve("/v1/links", this::takeBatch)
                .serve("/v1/records", this::takeBatch);
        client = new WindlassClient(List.of(node.url()), QUICK);
    }

    private void takeBatch(HttpExchange exchange) throws IOException {
        exchange.getRequestBody().readAllBytes();
        boolean holds = "8200".equals(exchange.getRequestHeaders().getFirst("Windlass-Holding"));
        boolean fits = !full || (holds && hasRoomForHeldWindow);
        FakeNode.answer(exchange, fits ? 200 : 429, "{\"accepted\": 2, \"rejected\": []}");
    }

    static Stream<Batch> encodings() {
        return Stream.of(
                Batch.of("k", LINKS),
                Batch.compact("k", LINKS),
                Batch.ofIntegers("k", new long[] {1, 2, 9_500, 1, 2, 8_200, 1, 2, 5}),
                Batch.ofCsv("k", "src,dst,time\na,b,1970-01-01T00:00:08.2Z\na,b,soon\na\na,b,5,c".getBytes(UTF_8)),
                Batch.ofCsv("k", "\"a\"b,c,9500\na,b,8200".getBytes(UTF_8)));
    }

    @ParameterizedTest
    @MethodSource("encodings")
    void aDelayedBatchHoldsItsFirstOpenWindowUntilItHasAVerdict(Batch batch) throws InterruptedException {
        CompletableFuture<Verdict> verdict = sendAside(batch);
        assertThat(holdCalls.take()).isEqualTo("POST time=8000&ttl=30000ms");

        full = false;

        assertThat(verdict.join().accepted()).isEqualTo(2);
        assertThat(nextCallAfterThoseAt(8_000)).startsWith("DELETE");
    }

    @Test
    void aBatchSaysWhatIsHeldForItSinceItsOldestLinksMayBeRejected() {
        hasRoomForHeldWindow = true;

        assertThat(client.send(Batch.of("k", LINKS)).accepted()).isEqualTo(2);
    }

    @Test
    void aJobsRecordsAreHeld() {
        hasRoomForHeldWindow = true;
        byte[] records = "\uFEFFtime,Time,amount\n8200,9500,9500".getBytes(UTF_8);

        assertThat(client.job().send("k", records, null).accepted()).isEqualTo(2);
    }

    @Test
    void aLaterBatchForAnEarlierWindowIsHeldToo() throws InterruptedException {
        CompletableFuture<Verdict> first = sendAside(Batch.of("first", List.of(new Link("1", "2", 20_100))));
        holdCalls.take();
        CompletableFuture<Verdict> second = sendAside(Batch.of("second", LINKS));

        while (!List.copyOf(holds.values()).equals(List.of(8_000L))) {
            holdCalls.take();
        }
        full = false;
        CompletableFuture.allOf(first, second).join();
    }

    @Test
    void theHoldFollowsAQueueUntilThatHasCaughtUp() throws InterruptedException {
        CompletableFuture<Verdict> verdict = sendAside(Batch.of("k", LINKS));
        holdCalls.take();
        full = false;
        verdict.join();

        while (holdCalls.stream().allMatch(call -> call.contains("time=8000"))) {
            client.send(Batch.of("old", List.of(new Link("1", "2", 20_100))));
        }
        assertThat(nextCallAfterThoseAt(8_000)).startsWith("POST time=20000");

        while (holdCalls.stream().noneMatch(call -> call.startsWith("DELETE"))) {
            client.send(Batch.of("new", List.of(new Link("1", "2", System.currentTimeMillis()))));
        }
    }

    @Test
    void closingTheClientReleasesTheHold() throws InterruptedException {
        CompletableFuture<Verdict> verdict = sendAside(Batch.of("k", LINKS));
        holdCalls.take();
        full = false;
        verdict.join();

        client.close();

        assertThat(holdCalls).anyMatch(call -> call.startsWith("DELETE"));
    }

    @Test
    void aProgramCanDoWithout() throws InterruptedException {
        client.close();
        client = new WindlassClient(List.of(node.url()), QUICK.withAutomaticHolds(false));
        CompletableFuture<Verdict> verdict = sendAside(Batch.of("k", LINKS));
        Thread.sleep(2_000);
        full = false;
        verdict.join();

        assertThat(holdCalls).isEmpty();
    }

    private CompletableFuture<Verdict> sendAside(Batch batch) {
        return CompletableFuture.supplyAsync(() -> client.send(batch), Thread::startVirtualThread);
    }

    private String nextCallAfterThoseAt(long time) throws InterruptedException {
        String call = holdCalls.take();
        return call.contains("time=" + time) ? nextCallAfterThoseAt(time) : call;
    }
}
