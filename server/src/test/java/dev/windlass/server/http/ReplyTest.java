package dev.windlass.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.memory.Use;
import dev.windlass.fixtures.Caller;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A long JSON reply is sent, and so can fail, while the library is still in the middle of its value. */
@Timeout(60)
class ReplyTest {
    record Page(List<Row> rows) {}

    record Row(String account) {}

    private final CountDownLatch answered = new CountDownLatch(1);

    @Test
    void aClientThatHangsUpLeavesNothingInTheLog() throws IOException, InterruptedException {
        PrintStream original = System.err;
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        try (HttpServer server = serveEndlessJson(Guard.OPEN)) {
            System.setErr(new PrintStream(log, true, UTF_8));
            try (Socket client = new Caller(server.port()).open("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")) {
                assertThat(client.getInputStream().read()).isEqualTo('H');
            }
            answered.await();
        } finally {
            System.setErr(original);
        }

        assertThat(log.toString(UTF_8)).doesNotContain("Could not answer", "\tat ");
    }

    @Test
    void aGuardThatStopsTheReplyIsHeardWithItsOwnStatus() throws IOException {
        Guard guard = _ -> new Guard.Visit() {
            @Override
            public void beforeSending() {
                throw new Problem(503, "cannot write its audit log");
            }
        };
        try (HttpServer server = serveEndlessJson(guard)) {
            new Caller(server.port()).get("/").problem(503, "audit log");
        }
    }

    private HttpServer serveEndlessJson(Guard guard) throws IOException {
        Page page = new Page(Collections.nCopies(Integer.MAX_VALUE, new Row("card:9")));
        Route route =
                new Route("GET", "/", Access.READ, new Lane("calls", 1, Use.READS), (_, reply) -> reply.json(page));
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        return HttpServer.start(
                address,
                List.of(),
                List.of(route),
                Optional.empty(),
                guard,
                Capacity.unlimited(),
                (_, _, _) -> answered.countDown());
    }
}
