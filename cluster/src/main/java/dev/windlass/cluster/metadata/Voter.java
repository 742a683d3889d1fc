package dev.windlass.cluster.metadata;

import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.RareLog;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.apache.zookeeper.util.ServiceUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's ZooKeeper server running.
 *
 * <p>A server whose disk fails a write is stopped at once, so that it cannot win elections that it cannot lead. So is
 * one whose state differs from its leader's. It starts again, through the boot gate, when there is room. If it cannot
 * be started, the process ends.
 */
public final class Voter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Voter.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);
    /** Elections take well under a second, unless their connections are stuck. */
    private static final int CHECKS_BEFORE_RECONNECTING = 20;
    /** A start that fails although there was room is tried again, since others may have taken the room meanwhile. */
    private static final int START_ATTEMPTS = 5;

    private static final int EXIT_STATUS = 70;

    static {
        ZooKeeperSettings.applyToProcess();
        ServiceUtils.setSystemExitProcedure(code -> halt(new IllegalStateException("ZooKeeper's exit code " + code)));
    }

    private final NodeConfig config;
    private final History history;
    private final GateServer gateServer;
    private final Thread supervisor;
    private volatile @Nullable EmbeddedServer server;
    private volatile boolean closed;

    private Voter(NodeConfig config) throws IOException {
        this.config = config;
        this.history = new History(config.dataDir().resolve("metadata"));
        this.gateServer = new GateServer(config, this::standing, history);
        this.supervisor = Thread.ofPlatform().name("voter").daemon().unstarted(this::supervise);
    }

    /** Returns once this voter has passed the boot gate and its server has started, perhaps still without a quorum. */
    public static Voter start(NodeConfig config) throws IOException, InterruptedException {
        // ZooKeeper opens these later, on threads that would only log a failure.
        requireFreePorts(config);
        Voter voter = new Voter(config);
        try {
            Image own = voter.history.load();
            voter.gateServer.start();
            voter.startServer(own);
        } catch (IOException | InterruptedException | RuntimeException e) {
            voter.close();
            throw e;
        }
        voter.supervisor.start();
        return voter;
    }

    @Override
    public void close() {
        closed = true;
        supervisor.interrupt();
        try (gateServer) {
            if (supervisor.isAlive()) {
                supervisor.join(STOP_TIMEOUT);
            }
            stopServer();
        } catch (IOException e) {
            LOG.warn("Could not close the boot gate's port", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns the running server, if there is one. */
    @Nullable
    EmbeddedServer server() {
        return server;
    }

    private Standing standing() {
        EmbeddedServer running = server;
        return history.standing(config.id(), running != null && running.isActive());
    }

    private void supervise() {
        try {
            while (true) {
                LOG.error(
                        "Node {} stops voting until it has checked its metadata against the others: {}",
                        config.id(),
                        awaitFailure());
                stopServer();
                Thread.sleep(RETRY_INTERVAL);
                startServer(history.load());
                LOG.info("Node {} votes again", config.id());
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            if (!closed) {
                halt(e);
            }
        }
    }

    private String awaitFailure() throws InterruptedException {
        EmbeddedServer running = Objects.requireNonNull(server);
        int checksWithoutLeader = 0;
        while (!running.writer().failure().isDone()) {
            if (!running.isAlive()) {
                throw new IllegalStateException("ZooKeeper's main thread has ended");
            }
            checksWithoutLeader = running.isActive() ? 0 : checksWithoutLeader + 1;
            if (checksWithoutLeader == CHECKS_BEFORE_RECONNECTING) {
                running.reconnectElection();
                checksWithoutLeader = 0;
            }
            running.checkPace();
            Thread.sleep(CHECK_INTERVAL);
        }
        return running.writer().failure().join().toString();
    }

    private void startServer(Image loaded) throws IOException, InterruptedException {
        Image own = loaded;
        awaitRoom();
        for (int failures = 0; ; own = history.load()) {
            try {
                new BootGate(config, history).pass(own);
                server = EmbeddedServer.start(config, history);
                return;
            } catch (IOException e) {
                awaitRoom();
                if (++failures == START_ATTEMPTS) {
                    throw e;
                }
                Thread.sleep(RETRY_INTERVAL);
            }
        }
    }

    private void stopServer() throws InterruptedException {
        EmbeddedServer running = server;
        if (running != null) {
            running.shutdown();
            running.join(STOP_TIMEOUT);
            server = null;
            awaitFreePorts();
        }
    }

    /** A port stays taken until the thread that waits on it has woken, and ZooKeeper does not join those threads. */
    private void awaitFreePorts() throws InterruptedException {
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < STOP_TIMEOUT.toNanos()) {
            try {
                requireFreePorts(config);
                return;
            } catch (IOException _) {
                Thread.sleep(CHECK_INTERVAL);
            }
        }
    }

    private static void requireFreePorts(NodeConfig config) throws IOException {
        for (Port port : List.of(Port.ZOOKEEPER_CLIENT, Port.ZOOKEEPER_QUORUM, Port.ZOOKEEPER_ELECTION)) {
            config.listen(port).close();
        }
    }

    private void awaitRoom() throws InterruptedException {
        RareLog progress = new RareLog(LOG);
        while (true) {
            try {
                history.checkRoom();
                return;
            } catch (IOException e) {
                progress.warn("Node %d cannot vote until %s takes writes: %s"
                        .formatted(config.id(), history.root(), e.getMessage()));
                Thread.sleep(RETRY_INTERVAL);
            }
        }
    }

    /** Skips the shutdown hooks, which would wait for the very threads that have failed. Nothing needs flushing. */
    private static void halt(Exception cause) {
        LOG.error("The embedded ZooKeeper server has failed for good, so this node stops. Start it again", cause);
        Runtime.getRuntime().halt(EXIT_STATUS);
    }
}
