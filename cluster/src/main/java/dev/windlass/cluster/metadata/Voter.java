package dev.windlass.cluster.metadata;

import dev.windlass.cluster.Electorate;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.RareLog;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.apache.zookeeper.util.ServiceUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's ZooKeeper server running, for as long as the node is a voter.
 *
 * <p>A server whose disk fails a write is stopped at once, so that it cannot win elections that it cannot lead. So is
 * one whose state differs from its leader's. It starts again, through the {@link BootGate}, when there is room. If it
 * cannot be started, the process ends.
 *
 * <p>When the voters change, each stops its server, and only then answers the new set of voters at the gate. That waits
 * for so many of them that the old set has no quorum left, and that they have all of its writes.
 */
public final class Voter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Voter.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
    private static final Duration READ_BACK_INTERVAL = Duration.ofSeconds(10);
    private static final Duration TIME_TO_BE_TOLD = Duration.ofSeconds(2);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);
    /**
     * The election's connections are made anew after so many checks without a leader. Elections take well under a
     * second, unless their connections are stuck.
     */
    private static final int CHECKS_BEFORE_RECONNECTING = 20;
    /** How often to try starting the server. A start may fail although the disk had room, since others may have taken that meanwhile. */
    private static final int START_ATTEMPTS = 5;

    /** How often to check whether the writes that have been logged are committed too, which takes a moment. */
    private static final int CHECKS_FOR_LAST_COMMITS = 10;

    private static final int EXIT_STATUS = 70;

    static {
        ZooKeeperSettings.applyToProcess();
        ServiceUtils.setSystemExitProcedure(code -> halt(new IllegalStateException("ZooKeeper's exit code " + code)));
    }

    private final NodeConfig config;
    private final History history;
    private final GateServer gateServer;
    private final Thread supervisor;
    private final Thread fileCheck =
            Thread.ofPlatform().name("voter-files").daemon().unstarted(this::checkFiles);
    private volatile @Nullable EmbeddedServer server;

    /** The set of voters for which this node runs a server, or null. No server for any other set runs here. */
    private volatile @Nullable Electorate electorate;

    private volatile boolean filesAreDamaged;
    private volatile boolean closed;

    private Voter(NodeConfig config) throws IOException {
        this.config = config;
        this.history = History.of(config);
        this.gateServer = new GateServer(config, () -> electorate, this::standing, history);
        this.supervisor = Thread.ofPlatform().name("voter").daemon().unstarted(this::supervise);
    }

    /** Returns once a voter has passed the boot gate and its server has started, perhaps still without a quorum. */
    public static Voter start(NodeConfig config) throws IOException, InterruptedException {
        if (config.isVoter()) {
            // Check the ports now. ZooKeeper opens them later, on threads that would only log a failure.
            requireFreePorts(config);
        }
        Voter voter = new Voter(config);
        try {
            // Delete any permission to start without some voters that an operator gave before this process began. It
            // was about other disks.
            voter.spendWord();
            voter.gateServer.start();
            awaitOwnAddress(config);
            voter.startServer();
        } catch (IOException | InterruptedException | RuntimeException e) {
            voter.close();
            throw e;
        }
        if (config.isVoter()) {
            voter.supervisor.start();
            voter.fileCheck.start();
        }
        return voter;
    }

    @Override
    public void close() {
        closed = true;
        fileCheck.interrupt();
        try (gateServer) {
            stopSupervisor();
            stopServer();
        } catch (IOException e) {
            LOG.warn("Could not close the boot gate's port", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /**
     * Stops the supervising thread. It interrupts repeatedly, since ZooKeeper swallows an interrupt that comes while it closes a
     * server or a client.
     */
    private void stopSupervisor() throws InterruptedException {
        long startNanos = System.nanoTime();
        while (supervisor.isAlive() && System.nanoTime() - startNanos < STOP_TIMEOUT.toNanos()) {
            supervisor.interrupt();
            supervisor.join(CHECK_INTERVAL);
        }
    }

    /** Tells whether this node's copy of the metadata is whole as far as is known, or it needs none. */
    public boolean isSound() {
        return !config.isVoter() || (server != null && !filesAreDamaged);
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
            while (!closed) {
                Optional<String> failure = awaitFailureOrChange();
                failure.ifPresent(cause -> LOG.error(
                        "Node {} stops voting until it has checked its metadata against the others: {}",
                        config.id(),
                        cause));
                stopServer();
                if (failure.isPresent()) {
                    Thread.sleep(RETRY_INTERVAL);
                }
                startServer();
                if (server != null) {
                    LOG.info("Node {} votes again", config.id());
                }
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            if (!closed) {
                halt(e);
            }
        }
    }

    /** Returns why the server has failed, or nothing if the voters have changed. */
    private Optional<String> awaitFailureOrChange() throws InterruptedException {
        EmbeddedServer running = server;
        int checksWithoutLeader = 0;
        while (config.ownElectorate().equals(Optional.ofNullable(electorate))) {
            if (running != null) {
                if (running.writer().failure().isDone()) {
                    return Optional.of(running.writer().failure().join().toString());
                }
                if (!running.isAlive()) {
                    throw new IllegalStateException("ZooKeeper's main thread has ended");
                }
                checksWithoutLeader = running.isActive() ? 0 : checksWithoutLeader + 1;
                if (checksWithoutLeader >= CHECKS_BEFORE_RECONNECTING * Starvation.factorOfProcess()) {
                    running.reconnectElection();
                    checksWithoutLeader = 0;
                }
                // Delete the operator's permission to start without some voters only once there is a quorum, since the
                // others may need it until then.
                if (running.isActive()) {
                    spendWord();
                }
                running.adjustLimits();
                running.leaveLeaderIfDown(config.known().down());
                running.checkPace(config.known().isSlow(config.id()));
                if (filesAreDamaged) {
                    mendFromMemory(running);
                    return Optional.of("Its files in " + history.root() + " were damaged");
                }
            }
            Thread.sleep(CHECK_INTERVAL);
        }
        return Optional.empty();
    }

    private void spendWord() {
        try {
            history.word().spend();
        } catch (IOException _) {
            // Ignore it. A disk that fails writes stops the server, which reports that.
        }
    }

    /**
     * Checks this voter's files for damage now and then. Nothing else reads them until another voter copies them or this one starts
     * again.
     */
    private void checkFiles() {
        try {
            while (true) {
                Thread.sleep(READ_BACK_INTERVAL);
                EmbeddedServer running = server;
                // Ignore a failure if the server has changed meanwhile, since the files are replaced between two
                // servers.
                if (running != null && !history.isWhole() && server == running) {
                    filesAreDamaged = true;
                }
            }
        } catch (InterruptedException _) {
            // The voter is stopping.
        }
    }

    /**
     * Stops a server whose files are damaged, and writes its history again from memory if that has all of it. A lone
     * voter has no other source. Otherwise the {@link BootGate} treats the disk as a bad one.
     */
    private void mendFromMemory(EmbeddedServer running) throws InterruptedException {
        Image memory = running.image();
        try {
            running.writer().close();
            for (int checks = 0; checks < CHECKS_FOR_LAST_COMMITS && memory.position() < history.position(); checks++) {
                Thread.sleep(CHECK_INTERVAL);
            }
            stopServer();
            if (memory.position() >= history.position()) {
                history.restart(memory, history.promisedEpoch());
            }
        } catch (IOException e) {
            LOG.warn("Node {} could not write its metadata anew: {}", config.id(), e.toString());
        }
    }

    /**
     * Waits until this process can reach itself at its node's address. Peers trust a caller's claimed id, so a second
     * machine with a node's options would vote and write in its name, but only one process can be at the address.
     * Comparing addresses would not do, since a node may listen on all, or behind a proxy.
     */
    private static void awaitOwnAddress(NodeConfig config) throws InterruptedException {
        RareLog progress = RareLog.afterAWhile(LOG);
        while (true) {
            try {
                PeerCalls.requireOwnAddress(config);
                return;
            } catch (IOException e) {
                progress.warn(
                        "Node %d does nothing until it can reach itself at %s: %s. Check its --id, --nodes and --bind"
                                .formatted(
                                        config.id(),
                                        config.self(),
                                        Objects.requireNonNullElse(e.getMessage(), "the call was ended")));
                Thread.sleep(RETRY_INTERVAL);
            }
        }
    }

    /** Starts the ZooKeeper server, unless this process is not among the voters or this object has been closed. */
    private void startServer() throws IOException, InterruptedException {
        RareLog failedWrites = new RareLog(LOG);
        for (int failures = 0; !closed; ) {
            Electorate wanted = config.ownElectorate().orElse(null);
            if (wanted == null) {
                electorate = null;
                return;
            }
            Image own = history.load();
            Optional<UUID> cluster = IdentityRecord.committedIn(own.tree());
            if (cluster.isPresent()) {
                config.identity().bind(cluster.get(), "The metadata in " + history.root());
            }
            if (failures == 0 && own.position() == 0 && isToldOfOtherVoters(wanted)) {
                continue;
            }
            electorate = wanted;
            awaitRoom();
            try {
                if (new BootGate(config, wanted, history).pass(own)) {
                    filesAreDamaged = false;
                    server = EmbeddedServer.start(config, wanted, history);
                    return;
                }
            } catch (History.WriteFailed e) {
                // Try again without limit, since other processes may keep taking the disk's room just after it was
                // found.
                failedWrites.warn("Node %d could not write %s, and tries again: %s"
                        .formatted(config.id(), history.root(), e.getMessage()));
                Thread.sleep(RETRY_INTERVAL);
            } catch (IOException e) {
                awaitRoom();
                if (++failures == START_ATTEMPTS) {
                    throw e;
                }
                Thread.sleep(RETRY_INTERVAL);
            } finally {
                config.known().setVotersWait(null);
            }
        }
    }

    /**
     * Waits briefly, and tells whether this voter has learned that the voters have changed. An empty voter may belong
     * to a cluster whose other voters have moved, while their old machines, emptied too, answer at the addresses that
     * it knows. The true voters tell it their list twice a second, so it waits for that before it is counted. It goes
     * on waiting while it is told by hosts that it cannot believe, since no earlier release signed a change of the
     * voters.
     */
    private boolean isToldOfOtherVoters(Electorate known) throws InterruptedException {
        long deadline = System.nanoTime() + TIME_TO_BE_TOLD.toNanos();
        long offers = config.known().unprovenOffers();
        while (known.voters().size() >= Poll.FEWEST_VOTERS_BEFORE_A_CHANGE
                && config.known().list().version() == 0
                && System.nanoTime() - deadline < 0) {
            Thread.sleep(CHECK_INTERVAL);
            if (offers < config.known().unprovenOffers()) {
                offers = config.known().unprovenOffers();
                deadline = System.nanoTime() + TIME_TO_BE_TOLD.toNanos();
            }
        }
        return !config.ownElectorate().equals(Optional.of(known));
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

    /**
     * Waits until the stopped server's ports are free. A port stays taken until the thread that waits on it has woken, and ZooKeeper
     * does not join those threads.
     */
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
                config.known().setDiskRefusingWrites(false);
                return;
            } catch (IOException e) {
                config.known().setDiskRefusingWrites(true);
                progress.warn("Node %d cannot vote until %s takes writes: %s"
                        .formatted(config.id(), history.root(), e.getMessage()));
                Thread.sleep(RETRY_INTERVAL);
            }
        }
    }

    /**
     * Ends the process. It skips the shutdown hooks, which would wait for the very threads that have failed. Nothing
     * needs flushing.
     */
    private static void halt(Exception cause) {
        LOG.error("The embedded ZooKeeper server has failed for good, so this node stops. Start it again", cause);
        Runtime.getRuntime().halt(EXIT_STATUS);
    }
}
