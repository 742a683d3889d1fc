package dev.windlass.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.memory.MemoryAccount;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.io.ArrayByteBufferPool;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.internal.HttpConnection;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.junit.jupiter.api.Test;

class MeteredConnectionTest {
    private final ArrayByteBufferPool.Tracking buffers = new ArrayByteBufferPool.Tracking();
    private final CompletableFuture<Integer> takenAfterTheReply = new CompletableFuture<>();

    /** A buffer that went back to the pool could be given to another connection. */
    @Test
    void theReplyToABadRequestLeavesItsBufferToTheThreadThatStillParsesIt() throws Exception {
        Server server = new Server(new ReplyFirst(), null, buffers);
        ServerConnector connector = new ServerConnector(
                server,
                1,
                1,
                MeteredConnection.factory(new HttpConfiguration(), MemoryAccount.unlimited(), NoQuickRoutes.calls()));
        connector.setHost(InetAddress.getLoopbackAddress().getHostAddress());
        server.addConnector(connector);
        server.start();
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), connector.getLocalPort())) {
            socket.getOutputStream().write("GET / HTTP/1.1\r\nno header\r\n\r\n".getBytes(US_ASCII));

            assertThat(takenAfterTheReply.get(1, TimeUnit.MINUTES)).isOne();
            assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
                    .startsWith("HTTP/1.1 400");
        } finally {
            server.stop();
        }
    }

    /** Holds up the thread that hands over a reply until the reply is over, as a busy machine may. */
    private final class ReplyFirst extends QueuedThreadPool {
        @Override
        public boolean tryExecute(Runnable task) {
            if (HttpConnection.getCurrentConnection() == null) {
                return super.tryExecute(task);
            }
            CompletableFuture.runAsync(task, Thread.ofPlatform()::start).join();
            takenAfterTheReply.complete(buffers.getLeaks().size());
            return true;
        }

        @Override
        public void execute(Runnable job) {
            if (job instanceof Connection) {
                job.run();
            } else {
                super.execute(job);
            }
        }
    }
}
