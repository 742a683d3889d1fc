package dev.windlass.cli;

import static dev.windlass.fixtures.Caller.BINARY;
import static dev.windlass.fixtures.Caller.CSV;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.Caller.Answer;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The smallest node is driven to every documented limit at once, and another node is killed meanwhile. */
@EnabledOnOs(OS.LINUX)
class EveryLimitIT {
    private static final int NODES = 5;
    private static final int MEMORY_MIB = 384;
    private static final int WINDOW_MILLIS = 1_000;

    /** With the streams and the other clients, that is all that such a node takes. */
    private static final int IDLE_CONNECTIONS = 1_000;

    private static final int ADMITTED_STREAMS = 64;
    private static final String OK = "HTTP/1.1 200";
    private static final int LONG_ID_LINKS = 20_000;

    private static final int STAR_LINKS = 100_000;
    private static final int LARGEST_BODY_BYTES = 5 << 20;
    private static final int LINK_BYTES = 24;
    private static final Duration RETRY_AFTER = Duration.ofMillis(500);

    private final ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<String, AtomicInteger> served = new ConcurrentHashMap<>();
    private final Set<String> faults = ConcurrentHashMap.newKeySet();
    private final Map<String, String> lastRefusals = new ConcurrentHashMap<>();
    private final List<Socket> sockets = new ArrayList<>();
    private final AtomicLong accepted = new AtomicLong();
    private final AtomicLong mostMib = new AtomicLong();
    private volatile boolean driving = true;
    /** Callers then stop once their kind has been served again. The streams and the idle connections stay. */
    private volatile boolean untilServed;

    private volatile long openWindow = 1;
    private RunningCluster cluster;
    private Caller node;

    @Test
    void itServesEveryKindOfCallAndStaysWithinItsMemory(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        cluster = RunningCluster.createWith(
                Map.of("WINDLASS_JAVA_OPTS", "-XX:ActiveProcessorCount=2"),
                directory,
                NODES,
                "--memory",
                MEMORY_MIB + "m",
                "--clock",
                "manual",
                "--window",
                "1s");
        try (RunningCluster _ = cluster) {
            node = cluster.node(0);
            List<ProcessHandle> survivors =
                    List.of(cluster.process(0), cluster.process(1), cluster.process(2), cluster.process(3));
            preload();
            try {
                clients.execute(() -> watch(survivors));
                holdStreams();
                driveWrites();
                driveReads();
                driveBulk();
                holdIdleConnections();
                RunningCluster.await(
                        "half of the kinds to be served", () -> starved().size() <= served.size() / 2);
                publishNext();
                cluster.process(NODES - 1).destroyForcibly();
                publishNext();
                publishNext();
                served.values().forEach(count -> count.set(0));
                untilServed = true;
                RunningCluster.await("every kind of call to be served", () -> {
                    publishNext();
                    return starved().isEmpty() || !faults.isEmpty();
                });
            } finally {
                driving = false;
                for (Socket socket : sockets) {
                    socket.close();
                }
                clients.close();
                assertThat(survivors).allMatch(ProcessHandle::isAlive);
                assertThat(faults).as("after the refusals %s", lastRefusals).isEmpty();
                assertThat(starved()).isEmpty();
            }
            publishNext();
            assertThat(LongStream.range(1, openWindow)
                            .map(window -> cluster.get(0, "/v1/windows/" + window)
                                    .json()
                                    .get("links")
                                    .asLong())
                            .sum())
                    .isEqualTo(accepted.get());
            assertThat(mostMib.get()).isLessThanOrEqualTo(MEMORY_MIB);
        }
    }

    /** Window 0 has pairs of the longest ids, and one component of integers that fills a page of members. */
    private void preload() {
        for (int part = 0; part < 4; part++) {
            cluster.send(part, "long-" + part, longLinks(part * LONG_ID_LINKS / 4, LONG_ID_LINKS / 4, 0));
        }
        cluster.ask(1, other -> other.links("star", BINARY, star(STAR_LINKS, 0)))
                .text();
        cluster.publish(0);
        cluster.ask(
                        1,
                        other -> other.post(
                                "/v1/watchlists/all/add",
                                accounts(LongStream.range(0, 10_000).boxed())))
                .text();
    }

    /** The node has room for only some of them, so the first of each kind come before the crowd. */
    private void holdStreams() throws IOException {
        List<String> kinds = List.of("/v1/events", "/v1/watchlists/all/events");
        for (int stream = 0; stream < 1_024 + 256; stream++) {
            sockets.add(node.open(request(kinds.get(stream < 2 * 256 ? stream % 2 : 0))));
            if (stream < ADMITTED_STREAMS) {
                assertThat(sockets.getLast().getInputStream().readNBytes(OK.length()))
                        .asString(UTF_8)
                        .isEqualTo(OK);
            }
        }
    }

    private void holdIdleConnections() throws IOException {
        for (int count = 0; count < IDLE_CONNECTIONS; count++) {
            sockets.add(node.open(request("/v1/accounts/1").repeat(3)));
        }
    }

    private void driveWrites() {
        write("the largest batch", 2, BINARY, window -> star(LARGEST_BODY_BYTES / LINK_BYTES, window));
        write("a batch of just over half a region", 10, BINARY, window -> star(45_000, window));
        write(
                "a batch of the longest ids",
                2,
                CSV,
                window -> longLinks(0, 10_000, window).getBytes(UTF_8));
        write(
                "a batch of invalid links",
                2,
                CSV,
                _ -> "a,b,never\n".repeat(100_000).getBytes(UTF_8));
        write("a tiny batch", 50, BINARY, window -> star(1, window));
    }

    private void driveReads() {
        String integers = accounts(LongStream.range(0, 100_000).boxed());
        String longIds = accounts(IntStream.range(0, 30_000).mapToObj(EveryLimitIT::longId));
        String denied = accounts(LongStream.range(-10_000, 0).boxed());
        drive("a lookup of integers", 4, () -> post("/v1/lookup", integers));
        drive("a lookup of the longest ids", 2, () -> post("/v1/lookup", longIds));
        drive("a change of the deny-list", 2, () -> post("/v1/deny-list/add", denied));
        get("/v1/components/1/members?window=0&limit=100000", 4);
        get("/v1/components?by=size&limit=1000", 400);
        get("/v1/accounts/7", 100);
        get("/v1/path?from=5&to=6", 10);
        get("/v1/status", 20);
        get("/metrics", 4);
    }

    private void driveBulk() {
        get("/v1/labels", 4);
        get("/v1/windows/0/links", 4);
        get("/v1/windows/0/merges", 4);
        get("/v1/windows/0/busiest", 2);
        get("/v1/backup/partitions/0?window=0", 2);
    }

    /** Each batch is sent until it has a verdict, so that all accepted links can be counted. */
    private void write(String kind, int senders, String type, LongFunction<byte[]> body) {
        drive(kind, senders, () -> {
            String key = UUID.randomUUID().toString();
            byte[] links = body.apply(openWindow);
            accepted.addAndGet(cluster.ask(0, _ -> paced(kind, node.links(key, type, links)))
                    .json()
                    .get("accepted")
                    .asLong());
            return 200;
        });
    }

    private void get(String path, int callers) {
        drive(
                path,
                callers,
                () -> node.send(node.request(path), BodyHandlers.discarding()).statusCode());
    }

    private int post(String path, String json) {
        return node.send(node.request(path).POST(BodyPublishers.ofString(json)), BodyHandlers.discarding())
                .statusCode();
    }

    private void drive(String kind, int callers, IntSupplier call) {
        AtomicInteger count = served.computeIfAbsent(kind, _ -> new AtomicInteger());
        for (int caller = 0; caller < callers; caller++) {
            clients.execute(() -> {
                while (driving && !(untilServed && count.get() > 0)) {
                    try {
                        int status = call.getAsInt();
                        count.addAndGet(status == 200 ? 1 : 0);
                        if (status != 200 && status != 429 && status != 503) {
                            faults.add(kind + ": " + status);
                        }
                    } catch (UncheckedIOException _) {
                        // The kill breaks exports.
                    } catch (AssertionError e) {
                        faults.add(kind + ": " + e.getMessage());
                    }
                    LockSupport.parkNanos(RETRY_AFTER.toNanos());
                }
            });
        }
    }

    private Answer paced(String kind, Answer answer) {
        if (answer.status() != 200) {
            lastRefusals.put(kind, answer.response().body());
            LockSupport.parkNanos(RETRY_AFTER.toNanos());
        }
        return answer;
    }

    private void publishNext() {
        long window = openWindow;
        openWindow = window + 1;
        cluster.ask(1, other -> other.watermark((window + 1) * WINDOW_MILLIS)).text();
        cluster.get(1, "/v1/windows/" + window + "?wait=100s").text();
    }

    private List<String> starved() {
        return served.keySet().stream()
                .filter(kind -> served.get(kind).get() == 0)
                .toList();
    }

    private void watch(List<ProcessHandle> processes) {
        while (driving) {
            for (ProcessHandle process : processes) {
                try {
                    mostMib.accumulateAndGet(RunningCluster.anonymousMib(process), Math::max);
                } catch (IOException e) {
                    faults.add("A node has ended: " + e);
                }
            }
            LockSupport.parkNanos(RETRY_AFTER.toNanos() / 5);
        }
    }

    private static String request(String path) {
        return "GET " + path + " HTTP/1.1\r\nHost: localhost\r\nUser-Agent: test\r\n\r\n";
    }

    private static String accounts(Stream<?> ids) {
        return Caller.toJson(Map.of("accounts", ids.toList()));
    }

    private static byte[] star(int links, long window) {
        return Caller.binary(LongStream.range(0, links)
                .flatMap(link -> LongStream.of(0, link % STAR_LINKS, window * WINDOW_MILLIS))
                .toArray());
    }

    private static String longLinks(int first, int count, long window) {
        return IntStream.range(first, first + count)
                .mapToObj(link -> longId(2 * link) + "," + longId(2 * link + 1) + "," + window * WINDOW_MILLIS + "\n")
                .collect(Collectors.joining());
    }

    private static String longId(int number) {
        return "a".repeat(118) + (1_000_000_000 + number);
    }
}
