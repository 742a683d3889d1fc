package dev.windlass.cluster.metadata;

import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.RareLog;
import java.io.Closeable;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import javax.net.ssl.SSLHandshakeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the voters that are at the boot gate, from before this voter's own gate until it stops. */
final class GateServer implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(GateServer.class);
    private static final int MAX_CONVERSATIONS = 32;

    private final RareLog refusals = new RareLog(LOG);
    private final Semaphore conversations = new Semaphore(MAX_CONVERSATIONS);
    private final Thread acceptor =
            Thread.ofPlatform().name("boot-gate").daemon().unstarted(this::accept);
    private final ServerSocket listener;
    private final NodeConfig config;
    private final Supplier<Standing> standing;
    private final History history;

    GateServer(NodeConfig config, Supplier<Standing> standing, History history) throws IOException {
        this.config = config;
        this.standing = standing;
        this.history = history;
        this.listener = config.listen(Port.BOOT_GATE);
    }

    void start() {
        acceptor.start();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        try {
            // The port stays taken until the thread that waits on it has woken.
            acceptor.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void accept() {
        while (!listener.isClosed()) {
            try {
                Socket socket = listener.accept();
                if (conversations.tryAcquire()) {
                    Thread.ofPlatform().name("boot-gate-answer").daemon().start(() -> answer(socket));
                } else {
                    socket.close();
                }
            } catch (IOException e) {
                LOG.debug("The boot gate could not accept a connection", e);
            }
        }
    }

    private void answer(Socket socket) {
        try (socket) {
            GateProtocol.answer(socket, config, standing, history);
        } catch (ProtocolException | SSLHandshakeException e) {
            refusals.warn("The boot gate refused " + socket.getRemoteSocketAddress() + ": " + e.getMessage());
        } catch (IOException e) {
            LOG.debug("A conversation at the boot gate broke off, and the other side will ask again", e);
        } finally {
            conversations.release();
        }
    }
}
