package dev.windlass.cluster.metadata;

import dev.windlass.cluster.Electorate;
import dev.windlass.cluster.Greeting;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.NodeTls;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.RareLog;
import dev.windlass.cluster.Successions;
import dev.windlass.engine.platform.Metadata;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.cert.X509Certificate;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers every {@link GateCall}, from before this node has a quorum until it stops. */
final class GateServer implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(GateServer.class);
    private static final int MAX_CONVERSATIONS = 32;
    private static final int QUESTION_TIMEOUT_MILLIS = 1_000;

    /** The largest question holds a list of nodes, which is a value in the metadata. */
    private static final int MAX_QUESTION_BYTES = 2 * Metadata.MAX_VALUE_BYTES;

    private final RareLog refusals = new RareLog(LOG);
    private final Semaphore conversations = new Semaphore(MAX_CONVERSATIONS);
    private final Thread acceptor =
            Thread.ofPlatform().name("boot-gate").daemon().unstarted(this::accept);
    private final ServerSocket listener;
    private final NodeConfig config;
    private final Supplier<@Nullable Electorate> electorate;
    private final Supplier<Standing> standing;
    private final History history;

    GateServer(
            NodeConfig config, Supplier<@Nullable Electorate> electorate, Supplier<Standing> standing, History history)
            throws IOException {
        this.config = config;
        this.electorate = electorate;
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
            // Wait for the accepting thread, since the port stays taken until it has woken.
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

    private void converse(Socket socket) throws IOException {
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(QUESTION_TIMEOUT_MILLIS);
        DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        DataOutputStream out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
        Greeting caller = Greeting.read(in, config, Port.BOOT_GATE);
        GateQuestion question = GateQuestion.MESSAGE.read(in, MAX_QUESTION_BYTES);
        // Even a node of another cluster is greeted, since that is how it learns that it is out of place.
        out.write(Greeting.of(config, caller.sender(), Port.BOOT_GATE));
        out.flush();
        caller.requireSameCluster(config);
        if (config.tls().isPresent() && !mayAsk(config.tls().get(), NodeTls.callerOn(socket), caller, question)) {
            // Send the caller the list, which shows it that it has left. If all peers were silent it would wait for
            // good, or found another cluster.
            if (question instanceof GateQuestion.ExchangeLists(NodeList offered, boolean _)) {
                if (offered != null && config.known().isListed(offered)) {
                    config.known().noteUnprovenOffer();
                }
                PeerCalls.introduce(caller, out, config.known());
                out.flush();
            }
            throw new ProtocolException(
                    "its certificate is for a host that has left the cluster or has not joined it"
                            + ". If that host is a member, this node's list is old. Start this node on an empty disk, with the present nodes in --nodes");
        }
        if (!(question instanceof GateQuestion.ExchangeLists)) {
            caller.requireSameList(config);
        }
        switch (question) {
            case GateQuestion.AskStanding(GateQuestion.Voter from) -> {
                if (from.isOf(electorate.get())) {
                    GateProtocol.writeStanding(out, standing.get());
                }
            }
            case GateQuestion.AskHistory(GateQuestion.Voter from) -> {
                if (from.isOf(electorate.get())) {
                    GateProtocol.writeFiles(out, history.parts());
                }
            }
            case GateQuestion.ExchangeLists lists -> PeerCalls.answerLists(lists, caller, out, config.known());
            case GateQuestion.Restart _ -> PeerCalls.answerRestart(out, config.known());
        }
        out.flush();
    }

    /**
     * Tells whether a caller may ask. Besides members, a new voter may offer a list whose signed changes prove its
     * place, since a node with an old list has never heard of it.
     */
    private boolean mayAsk(NodeTls tls, X509Certificate certificate, Greeting caller, GateQuestion question) {
        return tls.trust().isMember(certificate)
                || (question instanceof GateQuestion.ExchangeLists(NodeList offered, boolean _)
                        && offered != null
                        && caller.cluster().isPresent()
                        && new Successions(tls, caller.cluster().get())
                                .leadTo(certificate, config.known().list(), offered));
    }

    private void answer(Socket socket) {
        try (socket) {
            converse(socket);
        } catch (ProtocolException | SSLHandshakeException e) {
            refusals.warn("The boot gate refused " + socket.getRemoteSocketAddress() + ": " + e.getMessage());
        } catch (IOException e) {
            LOG.debug("A conversation at the boot gate broke off, and the other side will ask again", e);
        } finally {
            conversations.release();
        }
    }
}
