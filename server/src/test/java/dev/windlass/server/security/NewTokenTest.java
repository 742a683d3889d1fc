package dev.windlass.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.fixtures.Caller;
import dev.windlass.server.endpoints.DiskOutage;
import dev.windlass.server.http.Access;
import dev.windlass.server.http.Capacity;
import dev.windlass.server.http.HttpServer;
import dev.windlass.server.http.Lane;
import dev.windlass.server.http.Route;
import dev.windlass.server.stored.BothClocks;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class NewTokenTest {
    @Test
    @SuppressWarnings("NullAway") // These requests are refused before anything looks at the node or an audit log.
    void aRefusedBatchIsWaitedForThoughTheNodeHasYetToReadItsToken() throws IOException, InterruptedException {
        TokenRegister register = new TokenRegister(new FlakyMetadata());
        AtomicLong nowNanos = new AtomicLong();
        TokenGuard guard = new TokenGuard(
                new KnownTokens(register, new BothClocks(nowNanos::get, () -> Instant.EPOCH)),
                null,
                InstantSource.system());
        String sender = Secrets.create();
        String reader = Secrets.create();
        register.update(list -> list.with(new Token("sender", List.of(Role.INGEST), 0, Secrets.hash(sender))));
        register.update(list -> list.with(new Token("reader", List.of(Role.READ), 0, Secrets.hash(reader))));
        nowNanos.addAndGet(KnownTokens.FRESH.toNanos());

        BlockingQueue<String> refused = new LinkedBlockingQueue<>();
        Lane lane = new Lane("batches", 8, Use.BATCHES, refused::add);
        MemoryAccount memory = new MemoryAccount(16 << 20, 1);
        try (HttpServer server = HttpServer.start(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        List.of(),
                        List.of(new Route("POST", "/", Access.INGEST, lane, (_, reply) -> reply.json(Map.of()))),
                        Optional.empty(),
                        new DiskOutage(null).explaining(guard),
                        new Capacity(memory, Integer.MAX_VALUE),
                        (_, _, _) -> {});
                Reservation crowd = memory.open(Use.CONNECTIONS)) {
            crowd.resize(memory.limitBytes(Use.CONNECTIONS));
            Caller node = new Caller(server.port());

            sendWithLargeHeaders(node.as(sender), "first");
            assertThat(refused.poll(30, TimeUnit.SECONDS))
                    .as("the key that windows wait for")
                    .isEqualTo("first");

            sendWithLargeHeaders(node.as(Secrets.create()), "of a stranger");
            sendWithLargeHeaders(node.as(reader), "of a reader");
            guard.tokens().onceFresh(() -> refused.add("nothing before this"));
            assertThat(refused.poll(30, TimeUnit.SECONDS)).isEqualTo("nothing before this");
        }
    }

    private static void sendWithLargeHeaders(Caller node, String key) {
        node.send(node.request("/")
                        .header("Memo", "m".repeat(3_000))
                        .header("Idempotency-Key", key)
                        .POST(BodyPublishers.noBody()))
                .problem(503, "large headers");
    }
}
