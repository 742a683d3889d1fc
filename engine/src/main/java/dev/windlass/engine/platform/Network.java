package dev.windlass.engine.platform;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/**
 * Carries frames between nodes, which are numbered from 0.
 *
 * <p>A frame arrives whole and unchanged, or not at all. It may be lost without notice, delayed or overtaken.
 */
public interface Network {
    /** The largest frame that the engine sends. */
    int MAX_FRAME_BYTES = 96 << 20;

    /** The size of a packet on an ordinary line. */
    int ETHERNET_PACKET_BYTES = 1_500;

    /** Sends a frame to another node. The caller never changes {@code frame} afterwards. */
    void send(int node, Lane lane, byte[] frame);

    /**
     * Like {@link #send}, for a <em>light</em> frame: a small message of a read. It never waits behind the frames of either lane,
     * and a node that is flooded with light frames drops some.
     */
    default void sendLightly(int node, byte[] frame) {
        send(node, Lane.CONTROL, frame);
    }

    /** Sets the one receiver of this node's frames. Frames that arrive before this call are lost. */
    void listen(Receiver receiver);

    /**
     * Sets who is told of a node that seems to have crashed: a connection to it has ended, and its machine refuses a new
     * one. That is never proof, since a firewall or a proxy can do the same, and many a crash goes untold. The watcher
     * returns quickly.
     */
    void watchCrashes(IntConsumer watcher);

    /**
     * Returns for how long the quieter of a node's two lanes has brought no byte here. Time in which this node holds a frame back does
     * not count. A network that cannot tell returns 0.
     */
    default long quietMillis(int sender) {
        return 0;
    }

    /** Returns the most bytes that one packet to a node carries, as far as is known. */
    default int packetBytes(int node) {
        return ETHERNET_PACKET_BYTES;
    }

    /**
     * Runs a quick task after a delay, which may be 0. All such tasks run on the thread that also receives the light frames. So a
     * task sees all frames that have arrived by then, and can send one without waking another thread.
     */
    void runAmongFrames(long delayNanos, Runnable task);

    /**
     * Returns the time until the next <em>beat</em>. Beats are {@code gapNanos} apart, and at about the same moments on all nodes.
     * If all nodes send on the beat, a receiving thread wakes only once for all their frames.
     */
    default long nanosToNextBeat(long gapNanos) {
        return gapNanos;
    }

    /**
     * Tells whether clients need a handshake before they send a request. If so, a node that was paused cannot see the
     * request of a client that has given up meanwhile.
     */
    default boolean clientsShakeHands() {
        return false;
    }

    /** Tries to connect to the port on which a node serves clients, and sends nothing. The answer comes within seconds. */
    CompletableFuture<PortState> tryClientPort(int node);

    /** What has become of an attempt to connect. */
    enum PortState {
        ACCEPTS,
        REFUSES,
        /** The attempt has ended in any other way. */
        SILENT
    }

    /** Frames in one lane never queue behind frames in the other. */
    enum Lane {
        /** Small frames whose delay would be mistaken for a failure. */
        CONTROL,
        /** Input, loop messages and query results. */
        BULK
    }

    /** Takes ownership of each frame, and returns quickly. */
    @FunctionalInterface
    interface Receiver {
        void receive(int sender, byte[] frame);
    }
}
