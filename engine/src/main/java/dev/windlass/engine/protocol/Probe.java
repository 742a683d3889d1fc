package dev.windlass.engine.protocol;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.platform.Network;
import dev.windlass.engine.wire.Request;

/**
 * Asks a node to sync some bytes to its disk and send them back, as a copy of a ledger does with an entry. That
 * bypasses its fibers and all queues of the engine, so the time tells how fast the machine is, and not how much of the
 * job it has to do.
 */
public record Probe(byte[] padding) implements Request<Probe.Answer> {
    /** The longest time that a probe counts for, so that one long wait does not outweigh many short ones. */
    public static final int LIMIT_MILLIS = 1_000;

    /**
     * A small probe is this much more than fits in one packet. So a line that passes only smaller packets, as after a
     * wrong MTU, fails it.
     */
    private static final int BYTES_BEYOND_A_PACKET = 100;

    /** The largest packets of real lines. Those within one machine are larger still, but no switch drops them. */
    private static final int JUMBO_PACKET_BYTES = 9_216;

    private static final int ORDINARY_BYTES = Network.ETHERNET_PACKET_BYTES + BYTES_BEYOND_A_PACKET;

    /** The same bytes. */
    public record Answer(byte[] padding) {}

    /** Answers probes from now on. */
    public static void serveOn(NodeContext node) {
        node.rpc()
                .serveAside(
                        Probe.class,
                        probe -> node.platform()
                                .disk()
                                .probe(probe.isSmall() ? ORDINARY_BYTES : probe.padding.length)
                                .thenApply(_ -> new Answer(probe.padding)));
    }

    /** Returns the size of a small probe for another node. */
    public static int smallBytes(NodeContext node, int other) {
        int packetBytes = node.platform().network().packetBytes(other);
        return Math.clamp(packetBytes, Network.ETHERNET_PACKET_BYTES, JUMBO_PACKET_BYTES) + BYTES_BEYOND_A_PACKET;
    }

    /** Returns how long another node takes to answer a probe of that size. */
    public static int time(NodeContext node, int other, int bytes) {
        long start = node.fibers().now();
        try {
            node.rpc().call(other, new Probe(new byte[bytes]), LIMIT_MILLIS, () -> true);
            return (int) Math.min(node.fibers().now() - start, LIMIT_MILLIS);
        } catch (EngineException e) {
            return LIMIT_MILLIS;
        }
    }

    @Override
    public Network.Lane lane() {
        return isSmall() ? Network.Lane.CONTROL : Network.Lane.BULK;
    }

    private boolean isSmall() {
        return padding.length <= JUMBO_PACKET_BYTES + BYTES_BEYOND_A_PACKET;
    }
}
