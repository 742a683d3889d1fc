package dev.windlass.engine.read;

import dev.windlass.engine.platform.Lineup;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Publication;
import dev.windlass.engine.wire.Message;

/**
 * Says who asks the voters for the {@link LatestWindow}. In a small cluster every node does. A large one is cut into blocks of about the root of its
 * size, and only each block's first live node does, for the others too. So no node gets more than a few dozen others' questions.
 *
 * <p>No answer depends on nodes agreeing who the relays are. Any thread may use this.
 */
public final class Relays {
    static final int NONE = -1;

    /** Up to this size, nearly every node would be a voter or a relay. */
    private static final int MOST_NODES_WITHOUT = 8;

    private final NodeContext node;

    /** Tells a relay what its sender knows, and asks for the latest window. */
    public record Question(long round, Publication known) implements Message {
        @Override
        public boolean isLight() {
            return true;
        }
    }

    /** A publication that may be shown, and that the relay began to look for after the question had come. */
    public record Answer(long round, Publication latest) implements Message {
        @Override
        public boolean isLight() {
            return true;
        }
    }

    Relays(NodeContext node) {
        this.node = node;
    }

    /** Tells whether this node leaves the voters to a relay. */
    boolean areUsedHere() {
        return areUsed() && node.id() >= node.lineup().voters() && relay(0) != node.id();
    }

    /** Returns the relay of this node's block, or of one so many blocks further on, or {@link #NONE}. */
    int relay(int blocksOn) {
        Lineup lineup = node.lineup();
        int size = blockSize();
        int block = (node.id() / size + blocksOn) % Math.ceilDiv(lineup.size(), size);
        for (int other = Math.max(block * size, lineup.voters()); other < (block + 1) * size; other++) {
            if (lineup.contains(other)
                    && !node.view().isDown(other)
                    && !node.view().isSlow(other)) {
                return other;
            }
        }
        return NONE;
    }

    /** Returns about how many nodes put their questions to the same ones as this node. */
    int askers() {
        return areUsed() ? blockSize() + node.lineup().voters() : node.lineup().count();
    }

    /** Without a coordinator, nobody knows which nodes are down. */
    private boolean areUsed() {
        return node.lineup().count() > MOST_NODES_WITHOUT && node.view().isInContact();
    }

    private int blockSize() {
        return (int) Math.ceil(Math.sqrt(node.lineup().size()));
    }
}
