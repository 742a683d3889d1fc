package dev.windlass.cluster.metadata;

import dev.windlass.cluster.Departure;
import dev.windlass.cluster.KnownNodes;
import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeList;
import dev.windlass.engine.platform.Metadata;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.Optional;

/** Both ends of the conversations on the gate's port that any two nodes may have. They need no quorum. */
public final class PeerCalls {
    private static final int TIMEOUT_MILLIS = 1_000;

    /**
     * What a peer says of itself.
     *
     * @param list its list of nodes, unless it knows only the one that it was started with
     */
    public record Introduction(Optional<NodeList> list, boolean waitingToJoin) {}

    private PeerCalls() {}

    /** Tells a peer of this node's list, and hears its own. */
    public static Introduction exchangeLists(NodeConfig config, int peer, NodeAddress address) throws IOException {
        try (GateCall call = new GateCall(config, peer, address, GateCall.Question.LISTS, TIMEOUT_MILLIS)) {
            writeList(call.out(), config.known().list());
            DataInputStream in = call.answer();
            return new Introduction(readList(in), in.readBoolean());
        }
    }

    /** Has a node end its process, to be started again by its supervisor. */
    public static void restart(NodeConfig config, int node) throws IOException {
        NodeAddress address = config.known().list().addressOf(node);
        try (GateCall call = new GateCall(config, node, address, GateCall.Question.RESTART, TIMEOUT_MILLIS)) {
            call.answer().readBoolean();
        }
    }

    /** A caller may have the wrong address, so only a list of this node's own cluster is taken from it. */
    static void answerLists(DataInputStream in, DataOutputStream out, KnownNodes known) throws IOException {
        readList(in).filter(list -> list.cluster() == known.list().cluster()).ifPresent(known::adopt);
        writeList(out, known.list());
        out.writeBoolean(known.isWaitingToJoin());
    }

    static void answerRestart(DataOutputStream out, KnownNodes known) throws IOException {
        known.depart(new Departure(Departure.START_AGAIN, "it was asked to restart"));
        out.writeBoolean(true);
    }

    private static void writeList(DataOutputStream out, NodeList list) throws IOException {
        byte[] bytes = list.version() == 0 ? new byte[0] : NodeList.FORMAT.encode(list);
        out.writeInt(bytes.length);
        out.write(bytes);
    }

    private static Optional<NodeList> readList(DataInputStream in) throws IOException {
        int length = in.readInt();
        if (length < 0 || length > Metadata.MAX_VALUE_BYTES) {
            throw new ProtocolException("it sent a list of nodes of " + length + " bytes");
        }
        byte[] bytes = new byte[length];
        in.readFully(bytes);
        return length == 0 ? Optional.empty() : Optional.of(NodeList.FORMAT.decode(bytes));
    }
}
