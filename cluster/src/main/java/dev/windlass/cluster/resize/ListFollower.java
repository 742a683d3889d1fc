package dev.windlass.cluster.resize;

import dev.windlass.cluster.Departure;
import dev.windlass.cluster.KnownNodes;
import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.OtherClusterException;
import dev.windlass.cluster.RareLog;
import dev.windlass.cluster.disk.DataDirectory;
import dev.windlass.cluster.ledgers.NodeRegister;
import dev.windlass.cluster.metadata.PeerCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's list of nodes current, and on its disk. It reads the list from the voters. While they do not answer
 * it asks other nodes, since the cause may be that the voters have changed, or that this node is not of their cluster.
 */
public final class ListFollower implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ListFollower.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration ASKING_INTERVAL = Duration.ofMillis(500);

    private final RareLog complaints = new RareLog(LOG);
    private final Thread thread = Thread.ofPlatform().name("node-list").daemon().unstarted(this::follow);
    private final NodeConfig config;
    private final KnownNodes known;
    private final DataDirectory directory;
    private final NodeRegister register;

    private int savedVersion;
    private boolean closed;

    private ListFollower(NodeConfig config, DataDirectory directory, NodeRegister register) {
        this.config = config;
        this.known = config.known();
        this.directory = directory;
        this.register = register;
    }

    /** Goes on from the list on the disk, if there is one. */
    public static ListFollower start(NodeConfig config, DataDirectory directory, NodeRegister register)
            throws IOException {
        ListFollower follower = new ListFollower(config, directory, register);
        directory.nodeList().ifPresent(config.known()::adopt);
        follower.savedVersion = config.known().list().version();
        config.known().onChange((_, list) -> follower.save(list));
        follower.thread.start();
        return follower;
    }

    /** Blocks until this node has the latest list, and may use the metadata. */
    public void catchUp() throws InterruptedException {
        while (true) {
            try {
                NodeList list = register.read();
                if (!config.isVoter()) {
                    requireConsentOfVoters(list);
                }
                known.noteCaughtUp();
                return;
            } catch (IOException e) {
                complaints.info("Node " + config.id() + " waits to read the list of nodes: " + e.getMessage());
                Thread.sleep(ASKING_INTERVAL);
            }
        }
    }

    /**
     * Stops keeping the list current. No list is saved after this returns, since another process may then take over the
     * data directory.
     */
    @Override
    public synchronized void close() {
        closed = true;
        thread.interrupt();
    }

    /**
     * Checks what the metadata cannot show: that this node speaks the voters' protocol, and was started with their first list of
     * nodes. Voters check that at the boot gate. It takes most of them, since a few may have been upgraded beside a quorum that has not.
     */
    private void requireConsentOfVoters(NodeList list) throws IOException {
        List<Integer> voters = IntStream.range(0, list.electorate().voters().size())
                .boxed()
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(voters);
        List<String> refusals = new ArrayList<>();
        int consents = 0;
        for (int voter : voters) {
            try {
                if (list.version() == 0) {
                    PeerCalls.requireSameFirstList(config, voter);
                } else {
                    PeerCalls.requireSameProtocol(config, voter);
                }
                if (++consents > voters.size() / 2) {
                    return;
                }
            } catch (IOException e) {
                refusals.add("node %d has not confirmed it: %s"
                        .formatted(
                                voter,
                                Objects.requireNonNullElse(
                                        e.getMessage(), "it hung up, as one of another release does")));
            }
        }
        throw new IOException(String.join(", and ", refusals));
    }

    private void follow() {
        try {
            while (true) {
                Future<Void> glance = register.glance();
                while (!isOver(glance)) {
                    remindOtherVoters();
                    askSomePeer();
                }
                save(known.list());
                Thread.sleep(config.spaced(INTERVAL));
            }
        } catch (InterruptedException _) {
            // The node is stopping.
        }
    }

    private boolean isOver(Future<Void> glance) throws InterruptedException {
        try {
            glance.get(config.spaced(ASKING_INTERVAL).toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            LOG.debug("The voters did not give the list of nodes", e);
        } catch (TimeoutException _) {
            return false;
        }
        return true;
    }

    /** Sends the present list of nodes to the other voters. Without a quorum there is no {@link StepRunner} to do this. */
    private void remindOtherVoters() {
        NodeList list = known.list();
        if (list.version() > 0 && config.ownElectorate().isPresent()) {
            ListWriter writer = new ListWriter(config, register);
            IntStream.range(0, list.electorate().voters().size())
                    .filter(voter -> voter != config.id())
                    .forEach(voter -> Thread.startVirtualThread(() -> writer.tell(voter, list.addressOf(voter))));
        }
    }

    /**
     * Exchanges lists of nodes with a random peer. It picks that from the stored list or the configured one, since either may be out
     * of date.
     */
    private void askSomePeer() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        NodeList list = random.nextBoolean() ? known.list() : known.configured();
        int peer = random.nextInt(list.size());
        NodeAddress address = list.addressOf(peer);
        if (peer == config.id()
                || address.equals(NodeAddress.NONE)
                || known.list().hasLeft(List.of(address.host()))) {
            return;
        }
        try {
            PeerCalls.exchangeLists(config, peer, address).adoptList(known);
        } catch (OtherClusterException _) {
            departIfOutOfPlace();
        } catch (IOException e) {
            LOG.debug("Node {} did not give its list of nodes", peer, e);
        }
    }

    /**
     * Ends this node if the voters belong to another cluster. One such voter proves nothing, since it may be the one that is out of
     * place.
     */
    private void departIfOutOfPlace() {
        List<NodeAddress> voters = config.voters();
        List<UUID> others = new ArrayList<>();
        for (int voter = 0; voter < voters.size(); voter++) {
            try {
                PeerCalls.exchangeLists(config, voter, voters.get(voter));
            } catch (OtherClusterException e) {
                others.add(e.cluster());
            } catch (IOException e) {
                LOG.debug("Node {} did not name its cluster", voter, e);
            }
        }
        others.stream()
                .filter(other -> Collections.frequency(others, other) > voters.size() / 2)
                .findFirst()
                .ifPresent(other -> known.depart(new Departure(Departure.STAY_DOWN, whyOutOfPlace(other))));
    }

    private String whyOutOfPlace(UUID other) {
        return "its data directory " + config.dataDir() + " belongs to cluster "
                + config.identity().get().orElseThrow() + ", and most voters belong to cluster " + other
                + ". Its data is unharmed. To join them, start it on the directory that it had in their cluster, or on"
                + " an empty one";
    }

    /** Saves the list of nodes to the disk. A process that has yet to join saves none, so that it can be started again under another id. */
    private synchronized void save(NodeList list) {
        if (!closed && list.version() > savedVersion && (known.hasServed() || known.isListed(list))) {
            try {
                directory.saveNodeList(list);
                savedVersion = list.version();
            } catch (IOException e) {
                complaints.warn("Node " + config.id() + " cannot save the list of nodes yet: " + e);
            }
        }
    }
}
