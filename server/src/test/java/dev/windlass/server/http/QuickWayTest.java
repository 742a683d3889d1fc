package dev.windlass.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Use;
import dev.windlass.fixtures.Caller;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.core.JsonParser;

/** A client cannot tell which way its request has taken. */
@Timeout(60)
class QuickWayTest {
    private static final String HOST = "Host: localhost\r\n";
    private static final String LAST = "GET /last HTTP/1.1\r\n" + HOST + "Connection: close\r\n\r\n";

    private final AtomicInteger quickCalls = new AtomicInteger();
    private final Semaphore held = new Semaphore(0);
    private final CompletableFuture<Void> release = new CompletableFuture<>();

    @Test
    void everyRequestGetsTheSameReplyWithAndWithoutIt() throws IOException {
        List<String> requests = new ArrayList<>();
        for (String target : List.of(
                "/a",
                "/a%2Fb",
                "/a+b",
                "/%C3%A9",
                "/%FF",
                "/a%00",
                "/..",
                "/a;b",
                "/a#b",
                "/a?q=1",
                "/a?q=1&q=2",
                "/a?r=1",
                "/a?",
                "/",
                "//a",
                "/a/b",
                "/\"{|}",
                "http://localhost/a",
                "/declined")) {
            requests.add("GET " + target + " HTTP/1.1\r\n" + HOST);
        }
        for (String headers : List.of(
                "",
                HOST + HOST,
                "Host: other.example\r\n",
                "Host: LOCALHOST:1\r\n",
                "Host: [::1]\r\n",
                "Host:\r\n",
                HOST + "Origin: http://other.example\r\n",
                HOST + "Sec-Fetch-Site: cross-site\r\n",
                HOST + "A: b\r\n c\r\n",
                HOST + "No colon\r\n",
                HOST + "Content-Length: -1\r\n",
                HOST + "A: b\r\n".repeat(50),
                HOST + "A: " + "b".repeat(9_000) + "\r\n")) {
            requests.add("GET /a HTTP/1.1\r\n" + headers);
        }
        requests.addAll(
                List.of("HEAD /a HTTP/1.1\r\n" + HOST, "get /a HTTP/1.1\r\n" + HOST, "GET /a HTTP/1.0\r\n" + HOST));
        try (HttpServer with = serve(true);
                HttpServer without = serve(false)) {
            for (String request : requests) {
                String whole = request + "Connection: close\r\n\r\n";

                assertThat(linesOf(exchange(with, whole))).as(request).isEqualTo(linesOf(exchange(without, whole)));
            }
        }
        assertThat(quickCalls.get()).isGreaterThan(10);
    }

    @Test
    void oneConnectionTakesBothWaysInAnyOrderHoweverItsBytesAreCut() throws IOException {
        Random random = new Random(1);
        try (HttpServer server = serve(true);
                Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
            socket.setTcpNoDelay(true);
            BufferedReader replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            for (int turn = 0; turn < 1_000; turn++) {
                List<String> texts = random.ints(1 + random.nextInt(3))
                        .mapToObj(number -> number % 5 == 0 ? "declined" : "n" + number)
                        .toList();
                byte[] bytes = texts.stream()
                        .map(text -> random.nextBoolean() ? get(text) : post(text))
                        .collect(Collectors.joining())
                        .getBytes(UTF_8);
                int cut = switch (turn % 3) {
                    case 0 -> 0;
                    case 1 -> new String(bytes, UTF_8).indexOf("\r\n\r\n") + 4;
                    default -> random.nextInt(bytes.length);
                };
                socket.getOutputStream().write(bytes, 0, cut);
                LockSupport.parkNanos(100_000);
                socket.getOutputStream().write(bytes, cut, bytes.length - cut);

                for (String text : texts) {
                    assertThat(replies.lines()
                                    .filter(line -> line.startsWith("\""))
                                    .findFirst())
                            .contains('"' + text + '"');
                }
            }
            socket.getOutputStream().write(LAST.getBytes(UTF_8));
            assertThat(replies.lines()).endsWith("\"last\"");
        }
        assertThat(quickCalls.get()).isPositive();
    }

    @Test
    void aCrowdWhoseAnswersComeTogetherGetsThemAndKeepsItsConnections() throws IOException, InterruptedException {
        List<Socket> sockets = new ArrayList<>();
        try (HttpServer server = serve(true)) {
            for (int number = 0; number < 60; number++) {
                sockets.add(new Caller(server.port()).open(get("held" + number)));
            }
            held.acquire(sockets.size());
            release.complete(null);

            for (Socket socket : sockets) {
                socket.getOutputStream().write(LAST.getBytes(UTF_8));
                assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8).lines())
                        .containsSubsequence("\"held" + sockets.indexOf(socket) + '"', "\"last\"");
            }
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private HttpServer serve(boolean hasQuickWay) throws IOException {
        Lane lane = new Lane("calls", 100, Use.READS);
        Function<CallHead, String> inPath = call ->
                call.argument(text -> text) + call.parameter("q", text -> text).orElse("");
        Function<CallHead, String> inBody = call -> call.jsonField("text", JsonParser::getString);
        Route get = new Route("GET", "/{text}", Access.READ, lane, (call, reply) -> reply.json(inPath.apply(call)))
                .taking("q");
        Route post =
                new Route("POST", "/", Access.READ, lane, (call, reply) -> reply.json(inBody.apply(call))).withBody();
        List<Route> routes = hasQuickWay
                ? List.of(
                        get.quickly(lane, List.of("q"), 0, call -> echo(inPath.apply(call))),
                        post.quickly(lane, List.of(), 100, call -> echo(inBody.apply(call))))
                : List.of(get, post);
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        return HttpServer.start(
                address,
                List.of(),
                routes,
                Optional.empty(),
                Guard.OPEN,
                new Capacity(MemoryAccount.unlimited(), 8),
                (_, _, _) -> {});
    }

    private CompletableFuture<QuickReply> echo(String text) {
        if (text.equals("declined")) {
            return null;
        }
        QuickReply reply = QuickReply.json(json -> json.writeString(text));
        if (text.startsWith("held")) {
            held.release();
            return release.thenApply(_ -> reply);
        }
        return quickCalls.incrementAndGet() % 2 == 0
                ? CompletableFuture.completedFuture(reply)
                : CompletableFuture.supplyAsync(() -> reply);
    }

    private static String get(String text) {
        return "GET /" + text + " HTTP/1.1\r\n" + HOST + "\r\n";
    }

    private static String post(String text) {
        String body = "{\"text\": \"" + text + "\"}";
        return "POST / HTTP/1.1\r\n" + HOST + "Content-Length: " + body.length() + "\r\n\r\n" + body;
    }

    private static String exchange(HttpServer server, String request) throws IOException {
        try (Socket socket = new Caller(server.port()).open(request)) {
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    /** A reply to HTTP/1.0 need not say that it is the last. */
    private static List<String> linesOf(String reply) {
        return reply.lines()
                .filter(line -> !line.equals("Connection: close"))
                .map(line -> line.startsWith("Date: ") ? "Date" : line)
                .sorted()
                .toList();
    }
}
