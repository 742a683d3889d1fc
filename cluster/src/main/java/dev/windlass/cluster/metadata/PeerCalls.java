package dev.windlass.cluster.metadata;

import com.google.common.net.InetAddresses;
import dev.windlass.cluster.Departure;
import dev.windlass.cluster.Greeting;
import dev.windlass.cluster.KnownNodes;
import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.Port;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Both ends of the conversations on the {@link GateServer}'s port that any two nodes may have. They need no quorum. */
public final class PeerCalls {
    private static final int TIMEOUT_MILLIS = 1_000;
    private static final GateMessage<Reply> INTRODUCTION = new GateMessage<>(Reply.class, "Introduction");
    private static final GateMessage<Restarting> RESTARTING = new GateMessage<>(Restarting.class, "Restarting");

    /**
     * What a peer says of itself.
     *
     * @param list its list of nodes, unless it knows only the one that it was started with
     * @param unconfirmed whether it has that list from a disk, and not from running voters
     */
    public record Introduction(Greeting peer, Optional<NodeList> list, boolean unconfirmed, boolean waitingToJoin) {
        /**
         * Adopts the peer's list of nodes, and with it the peer's cluster id. Otherwise this node could pass the list on to another
         * cluster.
         */
        public void adoptList(KnownNodes known) throws IOException {
            if (list.isPresent()) {
                if (peer.cluster().isPresent()) {
                    known.identity().bind(peer.cluster().get(), "A list of nodes");
                }
                if (unconfirmed) {
                    known.considerUnconfirmed(peer.sender(), list.get());
                } else {
                    known.adoptConfirmed(list.get());
                }
            }
        }
    }

    private record Reply(
            @Nullable NodeList list,
            boolean waitingToJoin,
            boolean unconfirmed,
            @Nullable NodeAddress caller,
            long process,
            boolean diskRefusingWrites,
            boolean currentStore,
            long pageBytes) {}

    private record Restarting(boolean refused) {}

    private PeerCalls() {}

    /** Tells a peer of this node's list, and hears its own. */
    public static Introduction exchangeLists(NodeConfig config, int peer, NodeAddress address) throws IOException {
        NodeList own = config.known().list();
        var question =
                new GateQuestion.ExchangeLists(unlessFirst(own), !config.known().isConfirmed(own));
        try (GateCall call = new GateCall(config, peer, address, question, TIMEOUT_MILLIS)) {
            Reply reply = call.read(INTRODUCTION);
            return new Introduction(
                    call.greeting(), Optional.ofNullable(reply.list()), reply.unconfirmed(), reply.waitingToJoin());
        }
    }

    /**
     * Fails unless a peer was started with the same list as this node. A greeting covers only the voters and the size,
     * so a node whose disk is new must also be at the address that the peer lists for it. Otherwise it may be a second
     * process with a running node's id.
     */
    public static void requireSameFirstList(NodeConfig config, int peer) throws IOException {
        NodeAddress address = config.known().list().addressOf(peer);
        try (GateCall call =
                new GateCall(config, peer, address, new GateQuestion.ExchangeLists(null, false), TIMEOUT_MILLIS)) {
            call.greeting().requireSameList(config);
            NodeAddress listed = call.read(INTRODUCTION).caller();
            if (listed != null
                    && !listed.equals(config.self())
                    && !config.known().hasServed()) {
                throw new IOException(
                        "it has node %d at %s, so this process does nothing until 'windlass nodes replace %d %s'"
                                .formatted(config.id(), listed, config.id(), config.self()));
            }
        }
    }

    /** Fails unless a peer speaks this node's protocol, which the greetings of any call show. */
    public static void requireSameProtocol(NodeConfig config, int peer) throws IOException {
        var _ = replyOf(config, peer, config.known().list().addressOf(peer));
    }

    /** Fails unless a call to this node's address reaches this very process, provided that the call would go where a peer's does. */
    static void requireOwnAddress(NodeConfig config) throws IOException {
        if (!isLocalAlias(config.self())
                && replyOf(config, config.id(), config.self()).process()
                        != config.known().process()) {
            throw new IOException("another process answers there under that id");
        }
    }

    /** Tells whether a node neither votes nor stores, because its disk takes no writes at all. */
    public static boolean isDiskRefusingWrites(NodeConfig config, int node) throws IOException {
        return replyOf(config, node, config.known().list().addressOf(node)).diskRefusingWrites();
    }

    /** Asks a node that is about to join how many bytes of memory it has for state. */
    public static long pageBytesOf(NodeConfig config, NodeList.Newcomer newcomer) throws IOException {
        return replyOf(config, newcomer.id(), newcomer.address()).pageBytes();
    }

    /** Asks another node for its value of {@link KnownNodes#hasCurrentStore}. */
    public static boolean hasCurrentStore(NodeConfig config, int node) throws IOException {
        return replyOf(config, node, config.known().list().addressOf(node)).currentStore();
    }

    /**
     * Has a node end its process, to be started again by its supervisor. A pause of this process cannot delay the order, since
     * {@code stillWanted} is asked once the node is waiting for it, and the node waits only for a moment.
     *
     * @return false if the node runs on, because it could not start on a disk that takes no writes
     */
    public static boolean restart(NodeConfig config, int node, BooleanSupplier stillWanted) throws IOException {
        NodeAddress address = config.known().list().addressOf(node);
        try (GateCall call =
                new GateCall(config, node, address, new GateQuestion.Restart(), TIMEOUT_MILLIS, stillWanted)) {
            return !call.read(RESTARTING).refused();
        }
    }

    /**
     * Answers an exchange of lists. A caller may have the wrong address, so its list is taken only if it is of this
     * node's own cluster. A node that was added later, and has lost its list since, recognises that cluster only by
     * being listed in it.
     */
    static void answerLists(
            GateQuestion.ExchangeLists question, Greeting caller, DataOutputStream out, KnownNodes known)
            throws IOException {
        Optional<NodeList> offered = Optional.ofNullable(question.list())
                .filter(list -> list.cluster() == known.list().cluster()
                        || (known.list().version() == 0 && caller.cluster().isPresent() && known.isListed(list)));
        new Introduction(caller, offered, question.unconfirmed(), false).adoptList(known);
        introduce(caller, out, known);
    }

    static void introduce(Greeting caller, DataOutputStream out, KnownNodes known) throws IOException {
        NodeList own = known.list();
        INTRODUCTION.write(
                out,
                new Reply(
                        unlessFirst(own),
                        known.isWaitingToJoin(),
                        !known.isConfirmed(own),
                        own.addressOf(caller.sender()),
                        known.process(),
                        known.isDiskRefusingWrites(),
                        known.hasCurrentStore(),
                        known.pageBytes()));
    }

    static void answerRestart(DataOutputStream out, KnownNodes known) throws IOException {
        boolean refused = known.isDiskRefusingWrites();
        if (!refused) {
            known.depart(new Departure(Departure.START_AGAIN, "it was asked to restart"));
        }
        RESTARTING.write(out, new Restarting(refused));
    }

    /**
     * Tells whether a host name resolves to a loopback address here. Many hosts files do that for their own machine's name, which
     * says nothing of where the peers find it.
     */
    private static boolean isLocalAlias(NodeAddress address) {
        InetSocketAddress here = address.resolve(Port.BOOT_GATE);
        return !InetAddresses.isInetAddress(address.host())
                && !here.isUnresolved()
                && here.getAddress().isLoopbackAddress();
    }

    private static Reply replyOf(NodeConfig config, int peer, NodeAddress address) throws IOException {
        var question = new GateQuestion.ExchangeLists(null, false);
        try (GateCall call =
                new GateCall(config, peer, address, question, TIMEOUT_MILLIS * Starvation.factorOfProcess())) {
            return call.read(INTRODUCTION);
        }
    }

    private static @Nullable NodeList unlessFirst(NodeList list) {
        return list.version() == 0 ? null : list;
    }
}
