package dev.windlass.cluster.resize;

import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.NodeList.Newcomer;
import dev.windlass.cluster.ledgers.NodeRegister;
import dev.windlass.cluster.metadata.PeerCalls;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.node.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the announced change of nodes, while this node is the coordinator. All that it knows is in the list, and
 * each of its writes depends on the list's version, so any voter can take over at any point.
 */
final class StepRunner {
    private static final Logger LOG = LoggerFactory.getLogger(StepRunner.class);
    private static final Duration INTERVAL = Duration.ofMillis(500);
    private static final int ROUNDS_PER_REMINDER = 20;

    private static final Duration LONGEST_ANNOUNCEMENT = Duration.ofSeconds(2);

    private final NodeConfig config;
    private final NodeRegister register;
    private final ListWriter writer;
    private final Node engine;

    StepRunner(ListWriter writer, Node engine) {
        this.config = writer.config();
        this.register = writer.register();
        this.writer = writer;
        this.engine = engine;
    }

    void run() {
        try {
            for (long round = 0; ; round++) {
                Thread.sleep(INTERVAL);
                NodeList list = config.known().list();
                if (list.version() > 0 && config.isVoter() && mayHaveWork(list)) {
                    act(Readiness.of(config, list, engine.status()), round % ROUNDS_PER_REMINDER == 0);
                }
            }
        } catch (InterruptedException _) {
            // The node is stopping.
        }
    }

    /**
     * Tells whether to ask for the cluster's status. That may make every node report, so a cluster at rest is not
     * asked.
     */
    private boolean mayHaveWork(NodeList list) {
        return engine.seemsToCoordinate() && (list.isChanging() || !engine.seemsToHaveAllNodes());
    }

    private void act(Readiness readiness, boolean remindAll) throws InterruptedException {
        if (!Objects.equals(readiness.status().coordinator(), config.id())) {
            return;
        }
        try {
            begin(readiness);
            finishRetiring(readiness);
        } catch (IOException e) {
            LOG.debug("A step could not go on, and will be tried again", e);
        }
        remindSilentNodes(readiness, remindAll);
    }

    private void begin(Readiness readiness) throws IOException, InterruptedException {
        NodeList list = readiness.list();
        if (list.step().equals(NodeList.Step.NONE)) {
            return;
        }
        for (Newcomer newcomer : list.step().newcomers()) {
            PeerCalls.Introduction answer = PeerCalls.exchangeLists(config, newcomer.id(), newcomer.address());
            if (!answer.waitingToJoin()
                    || answer.list().filter(list::agreesWith).isEmpty()) {
                return;
            }
        }
        // Check for obstacles last, since only a newcomer that answers tells its memory.
        if (readiness.obstacle().isPresent()) {
            return;
        }
        // Announce a planned stop first, since a newcomer may take the place of a node that is running.
        list.step().newcomers().forEach(newcomer -> engine.announceStop(newcomer.id(), LONGEST_ANNOUNCEMENT));
        if (writer.write(list, Steps.begin(list))) {
            list.step().newcomers().forEach(node -> LOG.info("Node {} is now at {}", node.id(), node.address()));
            list.step().leavers().forEach(node -> LOG.info("Node {} begins to retire", node));
        }
    }

    private void finishRetiring(Readiness readiness) throws IOException, InterruptedException {
        NodeList list = readiness.list();
        for (int node : list.nodes(NodeList.State.RETIRING)) {
            if (readiness.hasHandedOverWork(node) && register.isDrained(node)) {
                if (writer.write(list, Steps.finishRetiring(list, node))) {
                    LOG.info("Node {} is retired", node);
                }
                return;
            }
        }
    }

    /**
     * Sends the list to nodes that are down. One with an empty disk may know only addresses that are no longer in use,
     * and then cannot ask anybody. A voter is told in every round, since it would soon begin a new cluster with any
     * other empty nodes at those addresses.
     */
    private void remindSilentNodes(Readiness readiness, boolean all) {
        readiness.status().nodes().stream()
                .filter(node -> node.state() == ClusterStatus.NodeState.DOWN)
                .filter(node -> all || node.id() < EngineSettings.MAX_VOTERS)
                .forEach(node -> Thread.startVirtualThread(
                        () -> writer.tell(node.id(), readiness.list().addressOf(node.id()))));
    }
}
