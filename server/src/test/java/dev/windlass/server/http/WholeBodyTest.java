package dev.windlass.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.memory.MemoryAccount;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.internal.HttpConnection;
import org.eclipse.jetty.util.Callback;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader gets a body's end only if it has had every byte that the client meant to send. */
@Timeout(60)
class WholeBodyTest {
    private static final String BODY = "1,2,5\n3,4,12345\n";
    private static final String WITH_LENGTH = "Content-Length: 16\r\n\r\n" + BODY;
    private static final String IN_CHUNKS =
            "Transfer-Encoding: chunked\r\n\r\nc\r\n1,2,5\n3,4,12\r\n4\r\n345\n\r\n0\r\n";
    private static final String CUT = "cut";

    private final Server server = new Server();
    private final ServerConnector connector = new Connector();
    private final BlockingQueue<String> outcomes = new LinkedBlockingQueue<>();
    private final AtomicBoolean timerIsDue = new AtomicBoolean();
    private volatile Consumer<Request> beforeReading = _ -> {};

    @BeforeEach
    void start() throws Exception {
        connector.setHost(InetAddress.getLoopbackAddress().getHostAddress());
        server.addConnector(connector);
        server.setHandler(new Handler.Abstract() {
            @Override
            public boolean handle(Request request, Response response, Callback callback) {
                beforeReading.accept(request);
                outcomes.add(read(request));
                callback.succeeded();
                return true;
            }
        });
        server.start();
    }

    @AfterEach
    void stop() throws Exception {
        server.stop();
    }

    @ParameterizedTest
    @ValueSource(strings = {WITH_LENGTH, IN_CHUNKS})
    void aBodyThatIsCutAtAnyByteIsNotWhole(String rest) throws Exception {
        for (int cut = rest.indexOf("\r\n\r\n") + 4; cut < rest.length(); cut++) {
            assertThat(outcomeOf(rest.substring(0, cut))).as("cut at %d", cut).isEqualTo(CUT);
        }
        assertThat(outcomeOf(rest + "\r\n")).isEqualTo(BODY);
    }

    @ParameterizedTest
    @ValueSource(strings = {WITH_LENGTH, IN_CHUNKS + "\r\n"})
    void aBodyOfWhichSomebodyElseTookAPartIsAskedForAgain(String rest) throws Exception {
        beforeReading = request -> {
            Content.Chunk first = request.read();
            assertThat(first.hasRemaining()).isTrue();
            first.release();
        };

        assertThat(outcomeOf(rest)).isEqualTo("503");
    }

    @Test
    void theIdleTimerLeavesARequestAloneThatHasBeenParsedAndNotYetHandled() throws Exception {
        timerIsDue.set(true);

        assertThat(outcomeOf(WITH_LENGTH)).isEqualTo(BODY);
        assertThat(timerIsDue).isFalse();
    }

    @Test
    void anIdleConnectionIsClosed() throws IOException {
        connector.setIdleTimeout(50);
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), connector.getLocalPort())) {
            assertThat(socket.getInputStream().read()).isNegative();
        }
    }

    private String outcomeOf(String rest) throws IOException, InterruptedException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), connector.getLocalPort())) {
            socket.getOutputStream().write(("POST / HTTP/1.1\r\nHost: localhost\r\n" + rest).getBytes(US_ASCII));
            socket.shutdownOutput();
            return outcomes.take();
        }
    }

    private static String read(Request request) {
        byte[] bytes = new byte[100];
        try (PacedBody body = new PacedBody(request)) {
            return new String(bytes, 0, body.fill(bytes), US_ASCII);
        } catch (IOException _) {
            return CUT;
        } catch (Problem problem) {
            return Integer.toString(problem.status());
        }
    }

    /** Jetty asks for an end point's connection between parsing and handling, so the timer can be fired just there. */
    private final class Connector extends ServerConnector {
        Connector() {
            super(
                    server,
                    1,
                    1,
                    MeteredConnection.factory(
                            new HttpConfiguration(), MemoryAccount.unlimited(), NoQuickRoutes.calls()));
        }

        @Override
        protected SocketChannelEndPoint newEndPoint(SocketChannel channel, ManagedSelector selector, SelectionKey key) {
            SocketChannelEndPoint endPoint = new SocketChannelEndPoint(channel, selector, key, getScheduler()) {
                @Override
                public Connection getConnection() {
                    HttpConnection parsing = HttpConnection.getCurrentConnection();
                    if (parsing != null && parsing.getParser().inContentState() && timerIsDue.getAndSet(false)) {
                        CompletableFuture.runAsync(
                                        () -> parsing.onIdleExpired(new TimeoutException()), Thread.ofPlatform()::start)
                                .join();
                    }
                    return super.getConnection();
                }
            };
            endPoint.setIdleTimeout(getIdleTimeout());
            return endPoint;
        }
    }
}
