package dev.windlass.cluster.metadata;

import dev.windlass.cluster.Departure;
import dev.windlass.cluster.KnownNodes;
import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeList;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Both ends of the conversations on the gate's port that any two nodes may have. They need no quorum. */
public final class PeerCalls {
    private static final int TIMEOUT_MILLIS = 1_000;
    private static final GateMessage<Reply> INTRODUCTION = new GateMessage<>(Reply.class, "Introduction");
    private static final GateMessage<Restarting> RESTARTING = new GateMessage<>(Restarting.class, "Restarting");

    /**
     * What a peer says of itself.
     *
     * @param cluster its identity, if it has one
     * @param list its list of nodes, unless it knows only the one that it was started with
     */
    public record Introduction(Optional<UUID> cluster, Optional<NodeList> list, boolean waitingToJoin) {
        /** A node that takes a cluster's list belongs to that cluster, or it could pass the list on to another. */
        public void adoptList(KnownNodes known) throws IOException {
            if (list.isPresent()) {
                if (cluster.isPresent()) {
                    known.identity().bind(cluster.get(), "A list of nodes");
                }
                known.adopt(list.get());
            }
        }
    }

    private record Reply(@Nullable NodeList list, boolean waitingToJoin) {}

    private record Restarting() {}

    private PeerCalls() {}

    /** Tells a peer of this node's list, and hears its own. */
    public static Introduction exchangeLists(NodeConfig config, int peer, NodeAddress address) throws IOException {
        var question = new GateQuestion.ExchangeLists(agreedList(config.known()));
        try (GateCall call = new GateCall(config, peer, address, question, TIMEOUT_MILLIS)) {
            Reply reply = call.read(INTRODUCTION);
            return new Introduction(call.cluster(), Optional.ofNullable(reply.list()), reply.waitingToJoin());
        }
    }

    /** Has a node end its process, to be started again by its supervisor. */
    public static void restart(NodeConfig config, int node) throws IOException {
        NodeAddress address = config.known().list().addressOf(node);
        try (GateCall call = new GateCall(config, node, address, new GateQuestion.Restart(), TIMEOUT_MILLIS)) {
            call.read(RESTARTING);
        }
    }

    /** A caller may have the wrong address, so only a list of this node's own cluster is taken from it. A node that has joined by a
     * step, and has lost its list since, knows that cluster only by its own place in it. */
    static void answerLists(
            GateQuestion.ExchangeLists question, Optional<UUID> cluster, DataOutputStream out, KnownNodes known)
            throws IOException {
        Optional<NodeList> offered = Optional.ofNullable(question.list())
                .filter(list -> list.cluster() == known.list().cluster()
                        || (known.list().version() == 0 && cluster.isPresent() && known.isListed(list)));
        new Introduction(cluster, offered, false).adoptList(known);
        INTRODUCTION.write(out, new Reply(agreedList(known), known.isWaitingToJoin()));
    }

    static void answerRestart(DataOutputStream out, KnownNodes known) throws IOException {
        known.depart(new Departure(Departure.START_AGAIN, "it was asked to restart"));
        RESTARTING.write(out, new Restarting());
    }

    private static @Nullable NodeList agreedList(KnownNodes known) {
        NodeList list = known.list();
        return list.version() == 0 ? null : list;
    }
}
