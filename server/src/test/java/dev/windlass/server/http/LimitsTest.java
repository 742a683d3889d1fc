package dev.windlass.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.RunningCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LimitsTest {
    private static final String GET = "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n";

    @Test
    void aConnectionPastTheLimitIsToldSoWhileEarlierOnesAreServed() throws IOException {
        List<String> refused = new CopyOnWriteArrayList<>();
        Lane lane = new Lane("calls", 8, Use.CONTROL, refused::add);
        Route route = new Route("GET", "/", Access.PUBLIC, lane, (_, reply) -> reply.json(Map.of()));
        try (HttpServer server = startForOneConnection(route)) {
            Caller node = new Caller(server.port());
            try (Socket first = node.open(GET)) {
                BufferedReader replies = new BufferedReader(new InputStreamReader(first.getInputStream(), UTF_8));
                assertThat(replies.readLine()).isEqualTo("HTTP/1.1 200 OK");
                try (Socket second = node.open(GET.strip() + "\r\nIdempotency-Key: k\r\n\r\n");
                        Socket silent = node.open("")) {
                    assertThat(new String(second.getInputStream().readAllBytes(), UTF_8))
                            .startsWith("HTTP/1.1 503")
                            .contains("Retry-After", "limit of 1 connections");
                    assertThat(refused).as("the keys that windows wait for").containsExactly("k");
                    assertThat(silent.getInputStream().read()).isEqualTo(-1);
                }
                first.getOutputStream().write(GET.getBytes(UTF_8));
                assertThat(replies.lines()
                                .filter(line -> line.startsWith("HTTP"))
                                .findFirst())
                        .contains("HTTP/1.1 200 OK");
            }
            RunningCluster.await("the place to be free", () -> node.get("/").status() == 200);
        }
    }

    /** The lane has no place, and the second connection is one too many. */
    @ParameterizedTest
    @CsvSource({"/,/,Windlass-Writer: feed.a", "/v1/writers/{name},/v1/writers/feed%2Ea,Accept: */*"})
    void aRefusedCallIsASignOfItsWritersLife(String pattern, String path, String header) throws IOException {
        List<String> signs = new CopyOnWriteArrayList<>();
        Lane lane = new Lane("calls", 0, Use.CONTROL, _ -> {}, writer -> () -> signs.add(writer));
        Route route = new Route("GET", pattern, Access.PUBLIC, lane, (_, reply) -> reply.json(Map.of()));
        String request = "GET " + path + " HTTP/1.1\r\nHost: localhost\r\n" + header + "\r\n\r\n";
        try (HttpServer server = startForOneConnection(route);
                Socket first = new Caller(server.port()).open(request)) {
            assertThat(new String(first.getInputStream().readNBytes(12), UTF_8)).isEqualTo("HTTP/1.1 429");
            try (Socket second = new Caller(server.port()).open(request)) {
                assertThat(new String(second.getInputStream().readNBytes(12), UTF_8))
                        .isEqualTo("HTTP/1.1 503");
            }

            assertThat(signs).containsExactly("feed.a", "feed.a");
        }
    }

    @Test
    void aCheckForLifeIsAnsweredPastTheLimitsOfConnectionsAndRate() throws IOException {
        Route route = new Route("GET", "/", Access.PUBLIC, Lane.ofLifeSigns(), (_, reply) -> reply.json(Map.of()));
        try (HttpServer server = startForOneConnection(route);
                Socket first = new Caller(server.port()).open("")) {
            BufferedReader replies = new BufferedReader(new InputStreamReader(first.getInputStream(), UTF_8));
            for (int burst = 0; burst < 50; burst++) {
                first.getOutputStream().write(GET.repeat(100).getBytes(UTF_8));
                assertThat(replies.lines()
                                .filter(line -> line.startsWith("HTTP"))
                                .limit(100))
                        .hasSize(100)
                        .containsOnly("HTTP/1.1 200 OK");
            }
            try (Socket second = new Caller(server.port()).open(GET)) {
                assertThat(new String(second.getInputStream().readAllBytes(), UTF_8))
                        .startsWith("HTTP/1.1 200")
                        .contains("Connection: close");
            }
        }
    }

    @Test
    void aCheckForLifeGetsPastConnectionsThatNeverFinishTheirRequests() throws IOException {
        Route route = new Route("GET", "/", Access.PUBLIC, Lane.ofLifeSigns(), (_, reply) -> reply.json(Map.of()));
        List<Socket> slow = new ArrayList<>();
        try (HttpServer server = startForOneConnection(route)) {
            // The one that is served, and all places past the limit.
            for (int count = 0; count < 101; count++) {
                slow.add(new Caller(server.port()).open("GET /"));
            }
            try (Socket probe = new Caller(server.port()).open(GET)) {
                probe.setSoTimeout(100);
                int reply = -1;
                for (int round = 0; round < 100 && reply < 0; round++) {
                    slow.forEach(LimitsTest::sendAByteUnlessClosed);
                    try {
                        reply = probe.getInputStream().read();
                    } catch (SocketTimeoutException _) {
                        // It is time for their next bytes.
                    }
                }
                assertThat(reply).as("the first byte of the probe's reply").isEqualTo('H');
            }
        } finally {
            for (Socket each : slow) {
                each.close();
            }
        }
    }

    private static void sendAByteUnlessClosed(Socket socket) {
        try {
            socket.getOutputStream().write('a');
        } catch (IOException _) {
            // It has had to give way.
        }
    }

    private static HttpServer startForOneConnection(Route route) throws IOException {
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        return HttpServer.start(
                address,
                List.of(),
                List.of(route),
                Optional.empty(),
                Guard.OPEN,
                Capacity.unlimited(),
                (_, _, _) -> {},
                1);
    }

    @ParameterizedTest
    @CsvSource({"1500,1,false", "1,14000,false", "1500,1,true"})
    void largeHeadersAreCountedAndACrowdOfThemKeepsOutNoUsualRequest(int headers, int length, boolean ended)
            throws IOException {
        List<String> refused = new CopyOnWriteArrayList<>();
        Lane lane = new Lane("calls", 8, Use.CONTROL, refused::add);
        Route route = new Route("GET", "/", Access.PUBLIC, lane, (_, reply) -> reply.json(Map.of()));
        MemoryAccount memory = new MemoryAccount(16 << 20, 1);
        String large = GET.strip() + ("\r\nx: " + "1".repeat(length)).repeat(headers) + (ended ? "\r\n\r\n" : "");
        List<Socket> crowd = new ArrayList<>();
        try (HttpServer server = HttpServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                List.of(),
                List.of(route),
                Optional.empty(),
                Guard.OPEN,
                new Capacity(memory, Integer.MAX_VALUE),
                (_, _, _) -> {})) {
            Caller node = new Caller(server.port());
            // A probe that is read among the crowd takes a place and then frees it, so the crowd grows after each that
            // gets in.
            while (crowd.size() < 60 || !refuses(node, large)) {
                assertThat(crowd).as("the crowd before a refusal").hasSizeLessThan(200);
                crowd.add(node.open(large));
            }
            assertThat(refused).as("the refusals that windows can wait for").contains("");

            assertThat(node.get("/").status()).isEqualTo(200);

            for (Socket socket : crowd) {
                socket.close();
            }
            RunningCluster.await("room again", () -> !refuses(node, large));
            RunningCluster.await("the memory to be free", () -> memory.reservedBytes(Use.CONNECTIONS) < 16 << 10);
        }
    }

    @Test
    void aStrangersLargeHeadersHoldNoWindow() throws IOException {
        List<String> refused = new CopyOnWriteArrayList<>();
        Lane lane = new Lane("calls", 8, Use.CONTROL, refused::add);
        Route route = new Route("GET", "/", Access.PUBLIC, lane, (_, reply) -> reply.json(Map.of()));
        Guard guard = new Guard() {
            @Override
            public Visit admit(Arrival arrival) {
                throw new Problem(401, "No");
            }

            @Override
            public boolean isStranger(Arrival arrival) {
                return true;
            }
        };
        String large = GET.strip() + "\r\nx: 1".repeat(1_500);
        List<Socket> crowd = new ArrayList<>();
        try (HttpServer server = HttpServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                List.of(),
                List.of(route),
                Optional.empty(),
                guard,
                new Capacity(new MemoryAccount(16 << 20, 1), Integer.MAX_VALUE),
                (_, _, _) -> {})) {
            Caller node = new Caller(server.port());
            while (!refuses(node, large)) {
                assertThat(crowd).as("the crowd before a refusal").hasSizeLessThan(200);
                crowd.add(node.open(large));
            }
            for (Socket socket : crowd) {
                socket.close();
            }
        }

        assertThat(refused).as("the refusals of a stranger").isEmpty();
    }

    /** The longer heads do not fit one read, so their tokens arrive after the node has found that it has no room. */
    @ParameterizedTest
    @CsvSource({"1500,1,true", "1500,1,false", "1,14000,true", "1,14000,false", "1,3000,false"})
    void aBatchWhoseHeadersFindNoRoomIsWaitedForByItsKeyIfItsTokenIsValid(int headers, int length, boolean tokenFirst)
            throws IOException {
        List<String> refused = new CopyOnWriteArrayList<>();
        String padding = ("x: " + "1".repeat(length) + "\r\n").repeat(headers);
        MemoryAccount memory = new MemoryAccount(16 << 20, 1);
        try (HttpServer server = startWithOneToken(memory, refused);
                Reservation crowd = memory.open(Use.CONNECTIONS)) {
            crowd.resize(memory.limitBytes(Use.CONNECTIONS));
            Caller node = new Caller(server.port());
            for (String token : List.of("wrong", "valid", "")) {
                String sender = "authorization: " + token + "\r\nIdempotency-Key: of-" + token + "\r\n";
                String head = GET.strip() + "\r\n" + (tokenFirst ? sender + padding : padding + sender);
                assertThat(refuses(node, head)).isTrue();
            }
        }

        assertThat(refused).as("the keys that windows wait for").containsExactly("of-valid");
    }

    @Test
    void headersThatFindNoRoomAreNotTakenForThoseOfTheRequestBefore() throws IOException {
        List<String> refused = new CopyOnWriteArrayList<>();
        MemoryAccount memory = new MemoryAccount(16 << 20, 1);
        try (HttpServer server = startWithOneToken(memory, refused);
                Reservation crowd = memory.open(Use.CONNECTIONS)) {
            crowd.resize(memory.limitBytes(Use.CONNECTIONS));
            String usual = GET.strip() + "\r\nAuthorization: valid\r\nIdempotency-Key: k\r\n\r\n";
            String large = GET.strip() + "\r\nx: 1".repeat(100) + "\r\n\r\n";
            try (Socket calls = new Caller(server.port()).open(usual.repeat(50) + large)) {
                assertThat(new String(calls.getInputStream().readAllBytes(), UTF_8).split("HTTP/1.1 200"))
                        .hasSize(51)
                        .satisfies(replies -> assertThat(replies[50]).contains("HTTP/1.1 503"));
            }
        }

        assertThat(refused).isEmpty();
    }

    @Test
    void headersThatFindNoRoomAreReadOnlyUpToTheLimit() throws IOException {
        List<String> refused = new CopyOnWriteArrayList<>();
        MemoryAccount memory = new MemoryAccount(16 << 20, 1);
        try (HttpServer server = startWithOneToken(memory, refused);
                Reservation crowd = memory.open(Use.CONNECTIONS)) {
            crowd.resize(memory.limitBytes(Use.CONNECTIONS));
            String endless = GET.strip() + "\r\nAuthorization: valid\r\nx: " + "1".repeat(17_000);
            try (Socket call = new Caller(server.port()).open(endless)) {
                assertThat(new BufferedReader(new InputStreamReader(call.getInputStream(), UTF_8)).readLine())
                        .startsWith("HTTP/1.1 431");
            }
        }

        assertThat(refused).isEmpty();
    }

    @Test
    void aTrailerThatFindsNoRoomIsRefusedOnlyForNow() throws IOException {
        MemoryAccount memory = new MemoryAccount(16 << 20, 1);
        try (HttpServer server = startWithOneToken(memory, new CopyOnWriteArrayList<>());
                Reservation crowd = memory.open(Use.CONNECTIONS)) {
            crowd.resize(memory.limitBytes(Use.CONNECTIONS));
            String head = GET.strip().replace("GET", "POST") + "\r\nTransfer-Encoding: chunked\r\n\r\n";

            assertThat(refuses(new Caller(server.port()), head + "1\r\nx\r\n0\r\nSum: " + "1".repeat(3_000)))
                    .isTrue();
        }
    }

    private static HttpServer startWithOneToken(MemoryAccount memory, List<String> refused) throws IOException {
        Lane lane = new Lane("calls", 8, Use.CONTROL, refused::add);
        Guard guard = new Guard() {
            @Override
            public Visit admit(Arrival arrival) {
                return Visit.UNWATCHED;
            }

            @Override
            public boolean admitsAtOnce(Arrival arrival) {
                return "valid".equals(arrival.authorization());
            }

            @Override
            public boolean isStranger(Arrival arrival) {
                return !admitsAtOnce(arrival);
            }
        };
        return HttpServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                List.of(),
                List.of(
                        new Route("GET", "/", Access.PUBLIC, lane, (_, reply) -> reply.json(Map.of())),
                        new Route(
                                "POST",
                                "/",
                                Access.PUBLIC,
                                lane,
                                (call, reply) -> reply.json(Map.of("bytes", call.body().length)))),
                Optional.empty(),
                guard,
                new Capacity(memory, Integer.MAX_VALUE),
                (_, _, _) -> {});
    }

    private static boolean refuses(Caller node, String head) {
        try (Socket socket = node.open(head.strip() + "\r\n\r\n")) {
            String status = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
            return "HTTP/1.1 503 Service Unavailable".equals(status);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The engine keeps a window open for the retry of a batch, but not on the word of a sender whom nobody has checked. */
    @ParameterizedTest
    @CsvSource({"503,false,1", "429,false,1", "401,false,0", "503,true,0"})
    void aLaneHearsOfWhatTheGuardRefusesForNowButNotItsKey(int status, boolean isStranger, int reports)
            throws IOException {
        List<String> refused = new CopyOnWriteArrayList<>();
        Lane lane = new Lane("calls", 8, Use.CONTROL, refused::add);
        Route route = new Route("GET", "/", Access.PUBLIC, lane, (_, reply) -> reply.json(Map.of()));
        Guard guard = new Guard() {
            @Override
            public Visit admit(Arrival arrival) {
                throw new Problem(status, "No");
            }

            @Override
            public boolean isStranger(Arrival arrival) {
                return isStranger;
            }
        };
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        try (HttpServer server = HttpServer.start(
                        address,
                        List.of(),
                        List.of(route),
                        Optional.empty(),
                        guard,
                        Capacity.unlimited(),
                        (_, _, _) -> {},
                        8);
                Socket call = new Caller(server.port())
                        .open("GET / HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: k\r\nConnection: close\r\n\r\n")) {
            assertThat(new String(call.getInputStream().readAllBytes(), UTF_8)).startsWith("HTTP/1.1 " + status);
        }

        assertThat(refused).isEqualTo(Collections.nCopies(reports, ""));
    }

    @Test
    void aRefusedBatchWithoutAKeyIsKnownAgainByItsLength() {
        Lane lane = new Lane("batches", 3, Use.CONTROL);
        try (Lane.Pass refused = lane.enterWithoutThread(new Sender("", "", 4 << 20));
                Lane.Pass again = lane.enterWithoutThread(new Sender("", "", 4 << 20));
                Lane.Pass other = lane.enterWithoutThread(new Sender("", "", 9_000))) {
            refused.keepPlace();

            assertThat(again.firstRefusal()).isPresent();
            assertThat(other.firstRefusal()).isEmpty();
        }
    }

    @Test
    void aLaneTakesASecondsWorthAtOnceAndThenItsRate() {
        Lane lane = new Lane("calls", 2, Use.CONTROL);
        CallThreads threads = new CallThreads(8);
        long startNanos = System.nanoTime();
        int admitted = 0;
        Throwable refusal;
        while ((refusal =
                        catchThrowable(() -> lane.enter(Sender.UNKNOWN, threads).close()))
                == null) {
            admitted++;
        }
        double seconds = (System.nanoTime() - startNanos) / 1e9;

        assertThat(refusal).hasMessageContaining("200 calls a second");
        assertThat(admitted).isBetween(200, (int) (200 * (1 + seconds)));
        RunningCluster.await(
                "room",
                () -> catchThrowable(() -> lane.enter(Sender.UNKNOWN, threads).close()) == null);
    }
}
