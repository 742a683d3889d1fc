package dev.windlass.cluster.resize;

import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.ledgers.NodeRegister;
import dev.windlass.cluster.metadata.PeerCalls;
import dev.windlass.engine.ClusterStatus;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Node;
import dev.windlass.engine.Requester;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * What an operator can do to the cluster's nodes, through any one of them. A call stores a step and returns, and is safe
 * to repeat. It throws {@link RefusedStep}, or {@link EngineException} when it has no answer now.
 */
public final class Resizer {
    private final NodeConfig config;
    private final NodeRegister register;
    private final ListWriter writer;
    private final Supplier<ClusterStatus> status;

    /** The latest list. {@code waitingFor} is empty once no step is left and the cluster is fully replicated. */
    public record Outlook(NodeList list, ClusterStatus status, Optional<String> waitingFor) {}

    private Resizer(NodeConfig config, NodeRegister register, Supplier<ClusterStatus> status) {
        this.config = config;
        this.register = register;
        this.writer = new ListWriter(config, register);
        this.status = status;
    }

    /** From now on this node also carries steps out, whenever it is the coordinator. */
    public static Resizer start(NodeConfig config, NodeRegister register, Node node) {
        Resizer resizer = new Resizer(config, register, node::status);
        if (config.id() < EngineSettings.MAX_VOTERS) {
            Thread.ofPlatform().name("steward").daemon().start(new Steward(resizer.writer, node)::run);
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
        return update(list -> Steps.retire(list, ids));
    }

    public Outlook replace(int id, NodeAddress address) throws InterruptedException {
        return update(list -> Steps.replace(list, id, address));
    }

    public Outlook cancel() throws InterruptedException {
        return update(Steps::cancel);
    }

    /** Has a node end its process, provided that the cluster is fully replicated. */
    public Outlook restart(int id) throws InterruptedException {
        Outlook before = outlook();
        Steps.requireMember(before.list(), id);
        if (before.waitingFor().isPresent()) {
            throw EngineException.unavailable(
                    "A restart must wait for " + before.waitingFor().get());
        }
        Requester.requireCurrentWaiting();
        try {
            PeerCalls.restart(config, id);
        } catch (IOException e) {
            throw EngineException.unavailable("Node " + id + " did not answer: " + e.getMessage());
        }
        return new Outlook(before.list(), before.status(), Optional.of("node " + id + " to start again"));
    }

    private Outlook update(UnaryOperator<NodeList> change) throws InterruptedException {
        try {
            while (true) {
                NodeList before = register.read();
                NodeList after = change.apply(before);
                Requester.requireCurrentWaiting();
                if (after.equals(before) || writer.write(before, after)) {
                    ClusterStatus now = status.get();
                    return new Outlook(after, now, new Readiness(after, now).waitingFor());
                }
            }
        } catch (IOException e) {
            throw EngineException.unavailable(
                    "The voters, which keep the list of nodes, do not answer: " + e.getMessage());
        }
    }
}
