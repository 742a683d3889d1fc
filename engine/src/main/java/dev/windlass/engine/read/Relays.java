package dev.windlass.engine.read;

import dev.windlass.engine.platform.Lineup;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Publication;
import dev.windlass.engine.wire.Message;

/**
 * Says who asks the voters for the {@link LatestWindow}. In a small cluster every node does. A large one is cut into
 * blocks of about the square root of its size, and only one live node of each block does, for the others too. So no
 * node gets more than a few dozen others' questions. That is still several times a node's other messages, so for
 * lookups the role of relay rotates within a block. Other reads always use the block's first node, or health checks
 * would keep connections open between all its nodes.
 *
 * <p>No answer depends on nodes agreeing who the relays are. Any thread may use this.
 */
public final class Relays {
    static final int NONE = -1;

    /**
     * Up to this many nodes there are no relays: the voters can answer everybody, and a lookup does not depend on one more node that
     * may be slow.
     */
    private static final int MOST_NODES_WITHOUT = 16;

    /**
     * How long one node is its block's relay before the next takes over. That is long compared with a round and with the nodes'
     * clock differences, and too short for a queue to grow.
     */
    private static final long TURN_MILLIS = 50;

    private final NodeContext node;

    /** Tells a relay what its sender knows, and asks for the latest window. */
    public record Question(long round, Publication known) implements Message {
        @Override
        public boolean isLight() {
            return true;
        }
    }

    /** A relay's answer: a publication that readers may be shown. The relay began to look for it only after the question had arrived. */
    public record Answer(long round, Publication latest) implements Message {
        @Override
        public boolean isLight() {
            return true;
        }
    }

    Relays(NodeContext node) {
        this.node = node;
    }

    /** Returns the number of the present time slot, which decides the node that relays for lookups. */
    long turn() {
        return node.view().clusterTime() / TURN_MILLIS;
    }

    /** Tells whether this node asks a relay in that time slot, and not the voters. */
    boolean areUsedHere(long turn) {
        return areUsed() && node.id() >= node.lineup().voters() && relay(0, turn) != node.id();
    }

    /** Returns the relay of this node's block, or of one so many blocks further on, or {@link #NONE}. */
    int relay(int blocksOn, long turn) {
        Lineup lineup = node.lineup();
        int size = blockSize();
        int block = (node.id() / size + blocksOn) % Math.ceilDiv(lineup.size(), size);
        int first = Math.max(block * size, lineup.voters());
        int members = Math.min((block + 1) * size, lineup.size()) - first;
        for (int passed = 0; passed < members; passed++) {
            int other = first + Math.floorMod(turn + passed, members);
            if (lineup.contains(other)
                    && !node.rpc().isLate(other)
                    && !node.view().isDown(other)
                    && !node.view().isSlow(other)
                    && !node.view().isSetAside(other)) {
                return other;
            }
        }
        return NONE;
    }

    /** Returns about how many nodes ask the same relay or voters as this node. */
    int askers() {
        return areUsed() ? blockSize() + node.lineup().voters() : node.lineup().count();
    }

    /**
     * Tells whether questions go through relays: only in a large cluster, and only with a coordinator, without which nobody knows
     * which nodes are down.
     */
    boolean areUsed() {
        return node.lineup().count() > MOST_NODES_WITHOUT && node.view().isInContact();
    }

    private int blockSize() {
        return (int) Math.ceil(Math.sqrt(node.lineup().size()));
    }
}
