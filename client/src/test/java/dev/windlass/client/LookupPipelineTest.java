package dev.windlass.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class LookupPipelineTest {
    private static final Duration LONG = Duration.ofMinutes(1);
    private static final String SILENCE = "";
    private static final String END = "end";

    private final List<AutoCloseable> open = new CopyOnWriteArrayList<>();

    @AfterEach
    void closeAll() throws Exception {
        for (AutoCloseable each : open) {
            each.close();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {SILENCE, END, "-TRYAGAIN Not now\r\n", "HTTP/1.1 400 Bad Request\r\n"})
    void eachLookupGetsItsOwnAnswerFromTheNextNode(String ofFirstNode) throws IOException {
        LookupPipeline pipeline = pipelineTo(node(_ -> ofFirstNode), node(LookupPipelineTest::answerTo));

        List<CompletableFuture<LatestAccounts>> answers = IntStream.range(0, 300)
                .mapToObj(id -> pipeline.lookUp(List.of("id" + id), LONG))
                .toList();

        for (int id = 0; id < answers.size(); id++) {
            assertThat(answers.get(id).join())
                    .isEqualTo(new LatestAccounts(7L, List.of(new WindowReader.Account("id" + id, "ring", 2))));
        }
    }

    /** The slow node answers a lookup every 2 ms, so it is never silent, and has 200 of them to do. */
    @Test
    void aNodeThatAnswersSlowlyIsLeftForAQuickOne() throws IOException, InterruptedException {
        AtomicInteger moreAtQuickNode = new AtomicInteger();
        URI slow = node(id -> {
            LockSupport.parkNanos(2_000_000);
            moreAtQuickNode.decrementAndGet();
            return answerTo(id);
        });
        LookupPipeline pipeline = pipelineTo(slow, node(id -> {
            moreAtQuickNode.incrementAndGet();
            return answerTo(id);
        }));

        Semaphore room = new Semaphore(200);
        while (moreAtQuickNode.get() < 1_000) {
            room.acquire();
            var _ = pipeline.lookUp(List.of("a"), LONG).thenRun(room::release);
        }

        assertThat(pipeline.lookUp(List.of("b"), LONG).join().accounts())
                .containsExactly(new WindowReader.Account("b", "ring", 2));
    }

    @Test
    void aReplyKeepsItsTagsAndItsUnseenIdsInOrder() throws IOException {
        String json = """
                {"window":7,"later":{"a":[1]},"account":"é","label":"r","size":3,"tags":{"x":1,"y":2},"full":true}""";
        String reply = "*2\r\n$-1\r\n$" + json.getBytes(UTF_8).length + "\r\n" + json + "\r\n";

        assertThat(pipelineTo(node(_ -> reply)).lookUp(List.of("a", "é"), LONG).join())
                .isEqualTo(new LatestAccounts(
                        7L,
                        List.of(
                                new WindowReader.Account("a", null, 0),
                                new WindowReader.Account("é", "r", 3, Map.of("x", 1L, "y", 2L), /* full= */ true))));
    }

    @Test
    void aLoneNodeIsAskedAgainUntilItAnswers() throws IOException {
        AtomicInteger tries = new AtomicInteger();
        LookupPipeline pipeline = pipelineTo(node(id -> switch (tries.incrementAndGet()) {
            case 1, 2 -> "-TRYAGAIN Not now\r\n";
            case 3 -> END;
            default -> answerTo(id);
        }));

        assertThat(pipeline.lookUp(List.of("a"), LONG).join().window()).isEqualTo(7);
    }

    @Test
    void aClientKeepsToTheClusterThatAnsweredItFirst() throws IOException {
        AtomicReference<String> greeting = new AtomicReference<>(helloOf("first"));
        LookupPipeline pipeline = pipelineTo(node(
                greeting::get,
                id -> id.equals("replace")
                                && !greeting.getAndSet(helloOf("second")).equals(helloOf("second"))
                        ? END
                        : answerTo(id)));

        assertThat(pipeline.lookUp(List.of("a"), LONG).join().window()).isEqualTo(7);
        assertFails(pipeline.lookUp(List.of("replace"), LONG), 412);
    }

    @Test
    void aClientKeepsToTheClusterThatItIsToldOf() throws IOException {
        try (WindlassClient client = new WindlassClient(node(LookupPipelineTest::answerTo))) {
            assertThat(client.lookupAsync(List.of("a"), LONG).join().window()).isEqualTo(7);
            client.stayWith("another");

            assertFails(client.lookupAsync(List.of("a"), LONG), 412);
        }
    }

    @Test
    void aStrangerAtOneAddressIsPassedOver() throws IOException {
        URI stranger = node(() -> "-WRONGPASS That is no token\r\n", _ -> "-NOAUTH\r\n");
        URI own = node(LookupPipelineTest::answerTo);

        assertThat(pipelineTo(stranger, own).lookUp(List.of("a"), LONG).join().window())
                .isEqualTo(7);
    }

    private static void assertFails(CompletableFuture<LatestAccounts> lookup, int status) {
        assertThatThrownBy(lookup::join)
                .cause()
                .isInstanceOfSatisfying(
                        WindlassException.class, e -> assertThat(e.status()).isEqualTo(status));
    }

    @Test
    void aLookupFailsAtItsDeadlineAndWhenTheClientIsClosed() throws IOException {
        LookupPipeline pipeline = pipelineTo(node(_ -> SILENCE), node(_ -> SILENCE));
        CompletableFuture<LatestAccounts> patient = pipeline.lookUp(List.of("a"), LONG);

        assertThatThrownBy(pipeline.lookUp(List.of("b"), Duration.ofMillis(100))::join)
                .hasCauseInstanceOf(WindlassException.class)
                .hasMessageContaining("deadline");
        assertThat(patient).isNotDone();
        pipeline.close();
        assertThatThrownBy(patient::join).hasMessageContaining("closed");
    }

    @Test
    void anIdThatCannotBeSentAsItIsIsRefusedAtOnce() throws IOException {
        LookupPipeline pipeline = pipelineTo(node(LookupPipelineTest::answerTo));

        for (List<String> ids : List.of(List.<String>of(), List.of("\ud800"), List.of("x".repeat(129)))) {
            assertThatThrownBy(() -> pipeline.lookUp(ids, LONG).join()).isInstanceOf(IllegalArgumentException.class);
        }
    }

    private static String answerTo(String id) {
        String json = "{\"window\":7,\"account\":\"%s\",\"label\":\"ring\",\"size\":2,\"tags\":{}}".formatted(id);
        return "*1\r\n$" + json.length() + "\r\n" + json + "\r\n";
    }

    private LookupPipeline pipelineTo(URI... nodes) {
        LookupPipeline pipeline = new LookupPipeline(() -> Stream.of(nodes).toList(), Login.NONE);
        open.add(pipeline);
        return pipeline;
    }

    /** Starts a node that answers lookups of one id, and returns the address that its HTTP would have. */
    private URI node(UnaryOperator<String> replies) throws IOException {
        return node(() -> helloOf("own"), replies);
    }

    private static String helloOf(String cluster) {
        return "*6\r\n$5\r\nproto\r\n:2\r\n$7\r\nmodules\r\n*0\r\n$7\r\ncluster\r\n$%d\r\n%s\r\n"
                .formatted(cluster.length(), cluster);
    }

    private URI node(Supplier<String> greeting, UnaryOperator<String> replies) throws IOException {
        ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        open.add(listener);
        Thread.ofPlatform().daemon().start(() -> {
            while (!listener.isClosed()) {
                try (Socket socket = listener.accept()) {
                    serve(socket, greeting, replies);
                } catch (IOException _) {
                    // The client has left, or the test is over.
                }
            }
        });
        return URI.create("http://127.0.0.1:" + (listener.getLocalPort() - 7));
    }

    private static void serve(Socket socket, Supplier<String> greeting, UnaryOperator<String> replies)
            throws IOException {
        BufferedReader in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        for (String line = in.readLine(); line != null; line = in.readLine()) {
            String reply = SILENCE;
            if (line.equals("HELLO") || line.equals("PING")) {
                reply = greeting.get();
            } else if (line.equals("MGET") && in.readLine() != null) {
                reply = replies.apply(in.readLine());
            }
            if (reply.equals(END)) {
                return;
            }
            socket.getOutputStream().write(reply.getBytes(UTF_8));
        }
    }
}
