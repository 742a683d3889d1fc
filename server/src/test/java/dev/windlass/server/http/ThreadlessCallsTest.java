package dev.windlass.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Use;
import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.RunningCluster;
import dev.windlass.text.Futures;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThreadlessCallsTest {
    private static final int PLACES = 200;
    private static final int THREADS = 4;

    private final Capacity capacity = new Capacity(MemoryAccount.unlimited(), THREADS);
    private final Queue<Runnable> unanswered = new ConcurrentLinkedQueue<>();

    @Test
    void callsThatWaitHoldAPlaceAndMemoryButNoThread() throws IOException {
        List<Socket> calls = new ArrayList<>();
        try (HttpServer server = serve(Guard.OPEN, this::later)) {
            Caller node = new Caller(server.port());
            for (int number = 0; number < PLACES; number++) {
                calls.add(node.open(get(number, "close")));
            }
            RunningCluster.await("all calls to start", () -> unanswered.size() == PLACES);
            assertThat(capacity.memory().reservedBytes(Use.READS))
                    .as("room for a fiber each, which they take when a node fails")
                    .isEqualTo(PLACES * (28L << 10));
            assertThat(node.get("/0").status()).isEqualTo(429);

            calls.removeLast().close();
            unanswered.forEach(Runnable::run);

            for (int number = 0; number < calls.size(); number++) {
                assertThat(readAll(calls.get(number)))
                        .startsWith("HTTP/1.1 200")
                        .endsWith("\"<" + number + ">\"\n");
            }
            RunningCluster.await(
                    "the memory to be free", () -> capacity.memory().reservedBytes(Use.READS) == 0);
        }
    }

    @Test
    void requestsThatAreSentWithoutWaitingAreAnsweredInOrder() throws IOException {
        List<Integer> numbers = IntStream.range(0, 1_000).boxed().toList();
        String requests = numbers.stream()
                .map(number -> get(number, number == numbers.size() - 1 ? "close" : "keep-alive"))
                .collect(Collectors.joining());
        try (HttpServer server = serve(
                Guard.OPEN,
                text -> text.hashCode() % 3 == 0
                        ? CompletableFuture.completedFuture(text)
                        : CompletableFuture.supplyAsync(() -> text))) {
            String replies = readAll(new Caller(server.port()).open(requests));

            assertThat(Pattern.compile("<[0-9]+>").matcher(replies).results().map(MatchResult::group))
                    .containsExactlyElementsOf(
                            numbers.stream().map(number -> "<" + number + ">").toList());
        }
    }

    @Test
    void aGuardHearsOfEachOutcomeBeforeTheClientDoes() throws IOException {
        Queue<String> audited = new ConcurrentLinkedQueue<>();
        Guard guard = new Guard() {
            @Override
            public boolean admitsAtOnce(Arrival arrival) {
                return !arrival.target().equals("/3");
            }

            @Override
            public Visit admit(Arrival arrival) {
                return new Visit() {
                    @Override
                    public void beforeSending() {
                        audited.add(arrival.target() + " 200");
                    }

                    @Override
                    public void onFailure(Integer status) {
                        audited.add(arrival.target() + " " + status);
                    }
                };
            }
        };
        try (HttpServer server = serve(
                guard,
                text -> text.equals("2")
                        ? CompletableFuture.failedFuture(new Problem(404, "No"))
                        : CompletableFuture.supplyAsync(() -> text))) {
            Caller node = new Caller(server.port());

            assertThat(List.of("/1", "/2", "/3", "/4?what=1"))
                    .map(target -> node.get(target).status())
                    .containsExactly(200, 404, 200, 400);
            assertThat(audited).containsExactly("/1 200", "/2 404", "/3 200", "/4?what=1 400");
        }
    }

    /** The second is not admitted at once, and so is answered on a thread. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anErrorIsAnsweredAndFreesTheCallsMemory(boolean withoutThread) throws IOException {
        Guard guard = withoutThread ? Guard.OPEN : _ -> Guard.Visit.UNWATCHED;
        try (HttpServer server = serve(guard, _ -> {
            throw new StackOverflowError();
        })) {
            assertThat(new Caller(server.port()).get("/1").status()).isEqualTo(500);
            assertThat(capacity.memory().reservedBytes(Use.READS)).isZero();
        }
    }

    private CompletableFuture<String> later(String text) {
        CompletableFuture<String> answer = new CompletableFuture<>();
        unanswered.add(() -> answer.complete(text));
        return answer;
    }

    private HttpServer serve(Guard guard, Function<String, CompletableFuture<String>> work) throws IOException {
        Lane lane = new Lane("calls", PLACES, Use.READS);
        Route route = new Route(
                        "GET",
                        "/{text}",
                        Access.READ,
                        lane,
                        (call, reply) ->
                                reply.json("<" + Futures.resultOf(work.apply(call.argument(text -> text))) + ">"))
                .quickly(
                        lane,
                        List.of(),
                        0,
                        call -> work.apply(call.argument(text -> text))
                                .thenApply(text -> QuickReply.json(json -> json.writeString("<" + text + ">"))));
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        return HttpServer.start(address, List.of(), List.of(route), Optional.empty(), guard, capacity, (_, _, _) -> {});
    }

    private static String get(int number, String connection) {
        return "GET /" + number + " HTTP/1.1\r\nHost: localhost\r\nConnection: " + connection + "\r\n\r\n";
    }

    private static String readAll(Socket call) throws IOException {
        try (call) {
            return new String(call.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
