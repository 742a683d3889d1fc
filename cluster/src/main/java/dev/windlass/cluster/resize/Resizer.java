package dev.windlass.cluster.resize;

import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.ledgers.NodeRegister;
import dev.windlass.cluster.metadata.PeerCalls;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Requester;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.node.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * What an operator can do to the cluster's nodes, through any one of them. A call stores the change as a <em>step</em>
 * to be carried out, and returns at once, and is safe to repeat. It throws {@link RefusedStep}, or
 * {@link EngineException} when it has no answer now.
 */
public final class Resizer {
    /**
     * The least time between two restarts. It is long enough for a node to get the order, and for the status to show
     * it.
     */
    private static final Duration RESTART_TURN = Duration.ofSeconds(10);

    private final NodeConfig config;
    private final NodeRegister register;
    private final ListWriter writer;
    private final Supplier<ClusterStatus> status;

    /** The latest list. {@code waitingFor} is empty once no step is left and the cluster is fully replicated. */
    public record Outlook(NodeList list, ClusterStatus status, Optional<String> waitingFor) {
        /** Tells whether a node's process has given way to another, or has been told to. */
        boolean hasEnded(int id, long incarnation) {
            return status.nodes().stream()
                    .filter(node -> node.id() == id && node.incarnation() != null)
                    .anyMatch(node -> !Objects.equals(node.incarnation(), incarnation)
                            || node.detail().equals(ClusterStatus.NodeStatus.STOPPING));
        }
    }

    private Resizer(NodeConfig config, NodeRegister register, Supplier<ClusterStatus> status) {
        this.config = config;
        this.register = register;
        this.writer = new ListWriter(config, register);
        this.status = status;
    }

    /**
     * Creates the resizer. From now on this node also carries out announced changes, whenever it is the coordinator.
     */
    public static Resizer start(NodeConfig config, NodeRegister register, Node node) {
        Resizer resizer = new Resizer(config, register, node::status);
        if (config.id() < EngineSettings.MAX_VOTERS) {
            Thread.ofPlatform().name("steward").daemon().start(new StepRunner(resizer.writer, node)::run);
        }
        return resizer;
    }

    public Outlook outlook() throws InterruptedException {
        return update(list -> list);
    }

    public Outlook add(List<NodeAddress> addresses) throws InterruptedException {
        return update(list -> Steps.add(list, addresses));
    }

    public Outlook retire(List<Integer> ids) throws InterruptedException {
        return update(list -> {
            NodeList next = Steps.retire(list, ids);
            if (!next.equals(list)) {
                Readiness.of(config, list, status.get())
                        .shortageWithout(next.step().leavers())
                        .ifPresent(room -> {
                            throw new RefusedStep(
                                    "The other nodes lack the memory for that. Afterwards: " + room.warning());
                        });
            }
            return next;
        });
    }

    public Outlook replace(int id, NodeAddress address) throws InterruptedException {
        return update(list -> Steps.replace(list, id, address));
    }

    public Outlook cancel() throws InterruptedException {
        return update(Steps::cancel);
    }

    /**
     * Has a node end its process, provided that the cluster is fully replicated but for full disks. It is safe to repeat only if it names
     * the process, and does nothing to a later one then.
     */
    public Outlook restart(int id, Optional<Long> incarnation) throws InterruptedException {
        Predicate<Outlook> isDone = outlook -> incarnation.isPresent() && outlook.hasEnded(id, incarnation.get());
        Outlook first = outlook();
        if (isDone.test(first)) {
            return first;
        }
        requireFitToRestart(id, first);
        long startNanos = System.nanoTime();
        try {
            if (!register.takeRestartTurn(RESTART_TURN)) {
                throw EngineException.unavailable("A restart must wait for the one that has just been asked for");
            }
        } catch (IOException e) {
            throw votersSilent(e);
        }
        // Check again, since the node of the previous restart may have begun to stop meanwhile.
        Outlook before = outlook();
        if (isDone.test(before)) {
            return before;
        }
        requireFitToRestart(id, before);
        Requester.requireCurrentWaiting();
        try {
            if (!PeerCalls.restart(config, id, () -> System.nanoTime() - startNanos < RESTART_TURN.toNanos() / 2)) {
                throw new RefusedStep(
                        "Node " + id
                                + " could not start again, since its disk takes no writes. Free some room on it, or restart only the other nodes");
            }
        } catch (IOException e) {
            throw EngineException.unavailable("Node " + id + " did not answer: " + e.getMessage());
        }
        return new Outlook(before.list(), before.status(), Optional.of("node " + id + " to start again"));
    }

    private void requireFitToRestart(int id, Outlook outlook) {
        Steps.requireMember(outlook.list(), id);
        Optional<String> obstacle =
                Readiness.of(config, outlook.list(), outlook.status()).obstacleToRestart();
        if (obstacle.isPresent()) {
            throw EngineException.unavailable("A restart must wait for " + obstacle.get());
        }
        requireQuorumWithout(id, outlook);
    }

    /**
     * Throws if restarting a node would leave too few voters. One whose disk merely counts as full still votes, so each
     * such voter is asked.
     */
    private void requireQuorumWithout(int id, Outlook outlook) {
        Readiness readiness = Readiness.of(config, outlook.list(), outlook.status());
        List<Integer> mute = readiness.votersWithFullDisks().stream()
                .filter(this::isDiskRefusingWrites)
                .toList();
        if (readiness.restartEndsQuorum(id, mute)) {
            throw new RefusedStep(
                    "Without node %d too few voters would be left, since the disks of nodes %s take no writes. Free some room on those first"
                            .formatted(id, mute));
        }
    }

    private boolean isDiskRefusingWrites(int voter) {
        try {
            return PeerCalls.isDiskRefusingWrites(config, voter);
        } catch (IOException e) {
            throw EngineException.unavailable("Node " + voter + " did not answer: " + e.getMessage());
        }
    }

    private static EngineException votersSilent(IOException cause) {
        return EngineException.unavailable(
                "The voters, which keep the list of nodes, do not answer: " + cause.getMessage());
    }

    private Outlook update(UnaryOperator<NodeList> change) throws InterruptedException {
        try {
            while (true) {
                NodeList before = register.read();
                NodeList after = change.apply(before);
                Requester.requireCurrentWaiting();
                if (after.equals(before) || writer.write(before, after)) {
                    ClusterStatus now = status.get();
                    return new Outlook(
                            after, now, Readiness.of(config, after, now).waitingFor());
                }
            }
        } catch (IOException e) {
            throw votersSilent(e);
        }
    }
}
