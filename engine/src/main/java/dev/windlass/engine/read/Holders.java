package dev.windlass.engine.read;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.protocol.ClusterView;
import dev.windlass.engine.protocol.CoordinatorCalls;
import dev.windlass.engine.protocol.Followers;
import dev.windlass.engine.protocol.NodeContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows which nodes to ask about a partition: its owner and its {@linkplain Followers standby}. Any thread may use it.
 */
final class Holders {
    private static final Logger LOG = LoggerFactory.getLogger(Holders.class);

    /**
     * A node pauses this long, for each node in the cluster, before it fetches a changed table of standbys. That holds
     * the coordinator to 200 such requests a second.
     */
    private static final long FETCH_PAUSE_MILLIS_PER_NODE = 5;

    private static final long STUCK_MILLIS = 300_000;

    private final NodeContext node;
    private final ClusterView view;
    private final LocalCopies copies;
    private final Map<Integer, Long> stuckUntil = new ConcurrentHashMap<>();

    Holders(NodeContext node, LocalCopies copies) {
        this.node = node;
        this.view = node.view();
        this.copies = copies;
        node.fibers().spawn(this::keepFollowersKnown);
    }

    /** Returns the nodes that may have a partition's state as of a window, ordered by how soon they are likely to answer. */
    List<Integer> of(int partition, long window, long epoch) {
        List<Integer> holders = new ArrayList<>(3);
        if (copies.queriesOf(partition, window, epoch).isPresent()) {
            holders.add(node.id());
        }
        for (int holder : new int[] {first(partition), ownerOf(partition), view.followerOf(partition)}) {
            if (holder != Followers.NOBODY && !holders.contains(holder)) {
                holders.add(holder);
            }
        }
        holders.sort(Comparator.comparing(this::wasStuck));
        return holders;
    }

    /** Asks a node last for a while, since it seems stuck. Otherwise each page of an export would wait for it anew. */
    void noteStuck(int holder) {
        stuckUntil.put(holder, node.fibers().now() + STUCK_MILLIS);
    }

    private boolean wasStuck(int holder) {
        return stuckUntil.getOrDefault(holder, Long.MIN_VALUE) > node.fibers().now();
    }

    /**
     * Returns the node to ask first: the owner, unless only the standby seems well. Before the first plan it is
     * {@link Followers#NOBODY}.
     */
    private int first(int partition) {
        int owner = ownerOf(partition);
        if (owner == Followers.NOBODY || seemsWell(owner)) {
            return owner;
        }
        int follower = view.followerOf(partition);
        return follower != Followers.NOBODY && seemsWell(follower) ? follower : owner;
    }

    /**
     * Returns the node with a copy of the partition that is likely to answer soonest, or {@link Followers#NOBODY}. Among equals this
     * node comes first, and then the owner.
     */
    int best(int partition, long window, long epoch, IntFunction<Laggards.Prospect> prospects) {
        int best = copies.queriesOf(partition, window, epoch).isPresent() ? node.id() : ownerOf(partition);
        if (best == Followers.NOBODY || prospects.apply(best) == Laggards.Prospect.PROMPT) {
            return best;
        }
        for (int other : new int[] {ownerOf(partition), view.followerOf(partition)}) {
            if (other != Followers.NOBODY && prospects.apply(other).compareTo(prospects.apply(best)) < 0) {
                best = other;
            }
        }
        return best;
    }

    boolean seemsWell(int holder) {
        return holder == node.id() || !(node.rpc().isLate(holder) || view.isDown(holder) || view.isSlow(holder));
    }

    /** Like {@link #seemsWell}, but a pause of under two seconds does not count. */
    boolean isAtMostLate(int holder) {
        return holder == node.id() || !(node.rpc().isSilent(holder) || view.isDown(holder) || view.isSlow(holder));
    }

    private int ownerOf(int partition) {
        int[] owners = view.plan().owners();
        return partition < owners.length ? owners[partition] : Followers.NOBODY;
    }

    /**
     * Keeps fetching the table of standbys. It must be here before a failure, since the coordinator, which serves it, may be the
     * node that fails.
     */
    private void keepFollowersKnown() {
        while (true) {
            int known = view.followers().fingerprint();
            view.changed().await(() -> view.isInContact() && view.announcedFollowers() != known);
            long pauseMillis = FETCH_PAUSE_MILLIS_PER_NODE * node.lineup().count();
            node.fibers().sleep(node.fibers().random().nextLong(pauseMillis, 2 * pauseMillis) / 2);
            try {
                view.setFollowers(node.router().callCoordinator(new CoordinatorCalls.ReadFollowers()));
            } catch (EngineException e) {
                LOG.debug("Node {} will ask for the followers again: {}", node.id(), e.getMessage());
            }
            long sequence = view.sequence();
            view.changed().await(() -> view.sequence() != sequence);
        }
    }
}
