package dev.windlass.engine.worker;

import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.replica.Follow;
import dev.windlass.engine.wire.Rpc;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What this node's partitions have to tell their standbys after a pass or a plan. Each node gets one message. */
final class FollowerNews {
    private static final Logger LOG = LoggerFactory.getLogger(FollowerNews.class);

    private final NodeContext node;
    private final Map<Integer, List<Follow.Move>> byFollower = new TreeMap<>();

    FollowerNews(NodeContext node) {
        this.node = node;
    }

    void add(int follower, Follow.Move move) {
        byFollower.computeIfAbsent(follower, _ -> new ArrayList<>()).add(move);
    }

    void tell() {
        byFollower.forEach((follower, moves) -> node.rpc().tell(follower, new Follow.Moved(moves)));
    }

    /**
     * Tells the standbys, and waits a moment for those that serve reads to confirm, unless they are known to be late.
     * Otherwise the pass's report could overtake the news, and a network failure would then leave a standby without a
     * published window.
     */
    void tellAndWait() {
        Map<Integer, Follow.Moved> awaited = new TreeMap<>();
        byFollower.forEach((follower, moves) -> {
            if (isAwaited(follower, moves)) {
                awaited.put(follower, new Follow.Moved(moves));
            } else {
                node.rpc().tell(follower, new Follow.Moved(moves));
            }
        });
        node.rpc()
                .callEach(awaited, Rpc.LATE_MILLIS)
                .forEach(silent -> LOG.debug("The standbys on node {} may lack the last pass", silent));
    }

    private boolean isAwaited(int follower, List<Follow.Move> moves) {
        return moves.stream().anyMatch(move -> node.view().followerOf(move.partition()) == follower)
                && !node.rpc().isLate(follower)
                && !node.view().isDown(follower)
                && !node.view().isSlow(follower);
    }
}
