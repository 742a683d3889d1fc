package dev.windlass.server.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.server.http.Guard;
import dev.windlass.server.http.Problem;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.core.JsonGenerator;

/** Each key's value is the key and the window, as {@code "a@7"}. The key "unseen" has none, and no node answers for "lost". */
@Timeout(120)
class RespServerTest {
    private static final long HEAP_BYTES = 256 << 20;

    private MemoryAccount memory = new MemoryAccount(HEAP_BYTES, 1);
    private final LongAccumulator mostReserved = new LongAccumulator(Math::max, 0);

    /** While the test holds reads back, each read waits here until the test gives it a window. */
    private final BlockingQueue<LongConsumer> held = new LinkedBlockingQueue<>();

    private final AtomicInteger keysUnderWay = new AtomicInteger();
    private final LongAccumulator mostKeysUnderWay = new LongAccumulator(Math::max, 0);

    private volatile boolean holdsReads;
    private Guard guard = Guard.OPEN;
    private RespServer server;
    private RespClient client;

    @BeforeEach
    void start() throws IOException {
        serve(Duration.ofMinutes(5));
    }

    @AfterEach
    void allMemoryComesBack() throws IOException, InterruptedException {
        client.close();
        await(() -> memory.reservedBytes(Use.READS) + memory.reservedBytes(Use.CONNECTIONS) == 0);
        server.close();
    }

    @Test
    void answersWhatClientsSendWhenTheyConnect() throws IOException {
        assertThat(client.ask("hello")).contains("server, redis", "proto, :2", "cluster, own");
        assertThat(client.ask("HELLO 4")).startsWith("-NOPROTO");
        assertThat(client.ask("HELLO 3 AUTH only")).startsWith("-ERR");
        assertThat(client.ask("GET unseen")).isEqualTo("$-1");
        assertThat(client.ask("HELLO 3 AUTH default any SETNAME me")).contains("proto, :3");
        assertThat(client.ask("mGeT unseen a")).isEqualTo("[_, \"a@7\"]");
        for (String command :
                List.of("AUTH any", "AUTH me any", "SELECT 0", "client setinfo LIB-NAME x", "CLIENT SETNAME x")) {
            assertThat(client.ask(command)).as(command).isEqualTo("+OK");
        }
        assertThat(client.ask("COMMAND DOCS")).isEqualTo("[]");
        assertThat(client.ask("PING")).isEqualTo("+PONG");
        assertThat(client.ask("ECHO é")).isEqualTo("é");
        assertThat(client.ask("QUIT")).isEqualTo("+OK");
        assertThat(client.reply()).isNull();
    }

    @Test
    void aMistakeGetsOneErrorAndTheConnectionGoesOn() throws IOException {
        List<String> mistakes = List.of(
                "SET a b",
                "a\r\n+OK",
                "SELECT 1",
                "GET",
                "GET a b",
                "MGET",
                "MGET a invalid b",
                "MGET" + " a".repeat(1_001));
        for (String mistake : mistakes) {
            client.send(mistake);
            client.send("GET b");
        }

        for (String mistake : mistakes) {
            assertThat(client.reply()).as(mistake).startsWith("-ERR ");
            assertThat(client.reply()).isEqualTo("\"b@7\"");
        }
        assertThat(client.ask("MGET" + " a".repeat(1_000)).split(",", -1)).hasSize(1_000);
    }

    @Test
    void aCommandThatIsTooLargeEndsTheConnectionAfterTheEarlierReplies() throws IOException {
        client.sendRaw(
                RespClient.spelled(List.of("GET", "a")) + RespClient.spelled(List.of("ECHO", "x".repeat(2 << 20))));

        assertThat(client.reply()).isEqualTo("\"a@7\"");
        assertThat(client.reply()).startsWith("-ERR Protocol error").contains("1 MiB");
        assertThat(client.reply()).isNull();
    }

    @Test
    void aClientThatHasNoMoreToSendStillGetsItsReplies() throws IOException {
        client.send("GET a");
        client.socket.shutdownOutput();

        assertThat(client.reply()).isEqualTo("\"a@7\"");
        assertThat(client.reply()).isNull();
    }

    @Test
    void aLostPartitionFailsOnlyTheCommandsThatNeedIt() throws IOException {
        client.sendRaw(
                RespClient.spelled(List.of("MGET", "a", "lost", "unseen")) + RespClient.spelled(List.of("MGET", "b")));

        assertThat(client.reply()).startsWith("-TRYAGAIN No node answers");
        assertThat(client.reply()).isEqualTo("[\"b@7\"]");
    }

    @Test
    void repliesKeepTheirOrderAndNeverGoBackToAnEarlierWindow() throws IOException, InterruptedException {
        holdsReads = true;
        client.send("GET a");
        LongConsumer first = held.take();
        client.send("GET b");
        client.send("PING");
        held.take().accept(7);
        first.accept(8);
        held.take().accept(8);

        assertThat(List.of(client.reply(), client.reply(), client.reply()))
                .containsExactly("\"a@8\"", "\"b@8\"", "+PONG");
    }

    /** The command that exceeds the limit on keys is still started, and later commands wait until replies have been sent. */
    @ParameterizedTest
    @CsvSource({"256, 4096", "16384, 32768"})
    void aConnectionHasAsManyKeysUnderWayAsItsNodesMemoryAllows(long heapMib, int limit)
            throws IOException, InterruptedException {
        allMemoryComesBack();
        memory = new MemoryAccount(heapMib << 20, 1);
        serve(Duration.ofMinutes(5));
        holdsReads = true;
        int commands = limit / 1_000 + 5;
        client.sendRaw(RespClient.spelled(List.of(("MGET" + " a".repeat(1_000)).split(" ", -1)))
                .repeat(commands));

        await(() -> keysUnderWay.get() >= limit);
        // Another connection is not held up.
        try (RespClient other = new RespClient(server.port())) {
            assertThat(other.ask("PING")).isEqualTo("+PONG");
        }
        for (int command = 0; command < commands; command++) {
            held.take().accept(7);
            assertThat(client.reply().split(",", -1)).hasSize(1_000);
        }

        assertThat(mostKeysUnderWay.get()).isBetween((long) limit, limit + 999L);
    }

    /** The replies take 130 MB, which no socket's buffers can hold. */
    @Test
    void aPipelineThatIsSentWholeBeforeAnyReplyIsReadTakesLittleMemory() throws IOException {
        int commands = 32_000;
        client.sendRaw(
                RespClient.spelled(List.of("MGET", "long", "x".repeat(300))).repeat(commands));

        for (int reply = 0; reply < commands; reply++) {
            assertThat(client.reply()).endsWith("x@7\"]");
        }
        assertThat(mostReserved.get()).isLessThan(HEAP_BYTES / 6);
    }

    @Test
    void aFloodThatReadsNothingIsHeldUpAndThenEnded() throws IOException, InterruptedException {
        allMemoryComesBack();
        serve(Duration.ofMillis(500));
        String flood = RespClient.spelled(List.of("MGET", "long", "long")).repeat(10_000);

        assertThatThrownBy(() -> {
                    while (true) {
                        client.sendRaw(flood);
                        mostReserved.accumulate(memory.reservedBytes(Use.READS));
                    }
                })
                .isInstanceOf(IOException.class);
        assertThat(mostReserved.get()).isLessThanOrEqualTo(memory.limitBytes(Use.READS));
    }

    @Test
    void withoutMemoryALookupIsToldToTryAgain() throws IOException {
        List<Reservation> hogs = takeAllMemory();

        assertThat(client.ask("MGET a b")).startsWith("-TRYAGAIN").contains("memory");
        assertThat(client.ask("PING")).isEqualTo("+PONG");
        hogs.forEach(Reservation::close);
        assertThat(client.ask("GET a")).isEqualTo("\"a@7\"");
    }

    @Test
    void withoutMemoryALargeCommandIsToldToTryAgainAndTheConnectionGoesOn() throws IOException {
        List<Reservation> hogs = takeAllMemory();
        String large = "MGET" + (" " + "x".repeat(128)).repeat(1_000);

        assertThat(client.ask(large)).startsWith("-TRYAGAIN").contains("memory");
        assertThat(client.ask("PING")).isEqualTo("+PONG");
        hogs.forEach(Reservation::close);
        assertThat(client.ask(large).split(",", -1)).hasSize(1_000);
    }

    /** The replies to the first commands fill the socket's buffers, and the node has no room for the others. */
    @Test
    void withoutMemoryAPipelineThatIsSentWholeGetsAReplyForEachCommand() throws IOException {
        List<Reservation> hogs = takeAllMemory();
        int commands = 700_000;
        client.sendRaw(RespClient.spelled(List.of("GET", "a")).repeat(commands));

        for (int reply = 0; reply < commands; reply++) {
            assertThat(client.reply()).startsWith("-TRYAGAIN");
        }
        hogs.forEach(Reservation::close);
        assertThat(client.ask("GET b")).isEqualTo("\"b@7\"");
    }

    @Test
    void aLargePipelineWhoseSenderHasFinishedGetsAllItsReplies() throws IOException {
        int commands = 100_000;
        for (int round = 0; round < 5; round++) {
            try (RespClient sender = new RespClient(server.port())) {
                sender.sendRaw(
                        RespClient.spelled(List.of("MGET", "x".repeat(100))).repeat(commands));
                sender.socket.shutdownOutput();

                for (int reply = 0; reply < commands; reply++) {
                    assertThat(sender.reply()).endsWith("x@7\"]");
                }
                assertThat(sender.reply()).isNull();
            }
        }
    }

    @Test
    void aCallerWithoutATokenGetsOnlyAFewKibibytes() throws IOException, InterruptedException {
        allMemoryComesBack();
        guard = new OneToken();
        serve(Duration.ofMinutes(5));

        assertThat(client.ask("MGET" + " a".repeat(500))).startsWith("-NOAUTH");
        assertThat(client.ask("ECHO " + "x".repeat(900_000))).startsWith("-NOAUTH");
        assertThat(client.ask("AUTH " + "x".repeat(900_000))).startsWith("-NOAUTH");
        assertThat(client.ask("AUTH wrong")).startsWith("-WRONGPASS");
        assertThat(mostReserved.get()).isLessThan(8 << 10);

        int commands = 5_000;
        client.sendRaw(RespClient.spelled(List.of("AUTH", "right"))
                + RespClient.spelled(List.of("GET", "a")).repeat(commands));
        assertThat(client.reply()).isEqualTo("+OK");
        for (int reply = 0; reply < commands; reply++) {
            assertThat(client.reply()).isEqualTo("\"a@7\"");
        }
    }

    @Test
    void aClientThatLeavesDuringItsReadHoldsNothingOnceThatHasEnded() throws IOException, InterruptedException {
        holdsReads = true;
        client.send("GET a");
        LongConsumer read = held.take();
        client.socket.setSoLinger(true, 0);
        client.close();
        await(() -> memory.reservedBytes(Use.CONNECTIONS) == 0);

        assertThat(memory.reservedBytes(Use.READS)).isPositive();
        read.accept(7);
    }

    private List<Reservation> takeAllMemory() {
        List<Reservation> hogs = new ArrayList<>();
        do {
            hogs.add(memory.openGauge(Use.READS));
        } while (hogs.getLast().tryResize(4 << 10));
        return hogs;
    }

    private void serve(Duration patience) throws IOException {
        server = new RespServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                Optional.empty(),
                new RespServer.Shared(
                        Words::new,
                        new GuardedReads(guard),
                        memory,
                        (_, _, _) -> {},
                        () -> Optional.of("own"),
                        patience));
        client = new RespClient(server.port());
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(5);
        }
    }

    /** Lets in the token "right". It notes the memory for reads whenever it is asked about a caller that it does not know. */
    private final class OneToken implements Guard {
        @Override
        public Visit admit(Arrival arrival) {
            if (!knows(arrival.authorization())) {
                throw new Problem(401, "That is no token");
            }
            return Visit.UNWATCHED;
        }

        @Override
        public boolean knows(String authorization) {
            mostReserved.accumulate(memory.reservedBytes(Use.READS));
            return "Bearer right".equals(authorization);
        }
    }

    private final class Words implements Keyspace.Keys {
        private final List<String> words = new ArrayList<>();

        @Override
        public int size() {
            return words.size();
        }

        @Override
        public void add(byte[] bytes, int offset, int length) {
            words.add(new String(bytes, offset, length, UTF_8));
            if (words.getLast().equals("invalid")) {
                throw new IllegalArgumentException("That is no key");
            }
        }

        @Override
        public void truncate(int size) {
            words.subList(size, words.size()).clear();
        }

        @Override
        public long mostBytes() {
            return 5_000L * size();
        }

        @Override
        public byte[] toJson() {
            return words.toString().getBytes(UTF_8);
        }

        @Override
        public CompletableFuture<Keyspace.Values> read(int lookups) {
            mostReserved.accumulate(memory.reservedBytes(Use.READS));
            CompletableFuture<Long> window = new CompletableFuture<>();
            if (holdsReads) {
                mostKeysUnderWay.accumulate(keysUnderWay.addAndGet(size()));
                held.add(found -> {
                    keysUnderWay.addAndGet(-size());
                    window.complete(found);
                });
            } else {
                window.complete(7L);
            }
            return window.thenApply(found -> new Found(words, found));
        }
    }

    private record Found(List<String> words, long window) implements Keyspace.Values {
        @Override
        public long bytes() {
            return 4_000L * words.size();
        }

        @Override
        public RuntimeException failureIn(int from, int to) {
            return words.subList(from, to).contains("lost") ? EngineException.unavailable("No node answers") : null;
        }

        @Override
        public boolean has(int key) {
            return !words.get(key).equals("unseen");
        }

        @Override
        public void write(int key, JsonGenerator json) {
            json.writeString(words.get(key).repeat(words.get(key).equals("long") ? 950 : 1) + "@" + window);
        }
    }
}
