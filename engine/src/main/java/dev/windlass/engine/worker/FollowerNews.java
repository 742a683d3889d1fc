package dev.windlass.engine.worker;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.engine.replica.Follow;
import dev.windlass.engine.wire.Rpc;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What this node's partitions have to tell their standbys after a pass or a plan. Each node gets one message. */
final class FollowerNews {
    private static final Logger LOG = LoggerFactory.getLogger(FollowerNews.class);

    /** How long a pass's report waits for a standby to confirm some news. */
    enum Wait {
        NONE,
        /**
         * For a standby that serves reads. Otherwise the report could overtake the news, and a network failure would then leave the
         * standby without a published window.
         */
        A_MOMENT,
        /** For news that corrects what was {@linkplain Follow.Foretold foretold}, which a commit would seem to prove. */
        UNTIL_CONFIRMED
    }

    private final NodeContext node;
    private final Map<Integer, List<Follow.Move>> byFollower = new TreeMap<>();
    private final Set<Integer> awaited = new TreeSet<>();
    private final Set<Integer> misinformed = new TreeSet<>();

    FollowerNews(NodeContext node) {
        this.node = node;
    }

    /** Tells whether a standby is worth waiting for, which one that is known to be late is not. */
    boolean isAwaited(int follower) {
        return !node.rpc().isLate(follower)
                && !node.view().isDown(follower)
                && !node.view().isSlow(follower)
                && !node.view().isSetAside(follower);
    }

    void add(int follower, Follow.Move move, Wait wait) {
        byFollower.computeIfAbsent(follower, _ -> new ArrayList<>()).add(move);
        if (wait != Wait.NONE) {
            awaited.add(follower);
        }
        if (wait == Wait.UNTIL_CONFIRMED) {
            misinformed.add(follower);
        }
    }

    void tell() {
        byFollower.forEach((follower, moves) -> node.rpc().tell(follower, new Follow.Moved(moves)));
    }

    /**
     * Tells the standbys, and waits for them as their news requires.
     *
     * @throws EngineException if a correction is not confirmed within seconds. The new epoch then voids what was foretold.
     */
    void tellAndWait() {
        Map<Integer, Follow.Moved> calls = new TreeMap<>();
        byFollower.forEach((follower, moves) -> {
            if (awaited.contains(follower)) {
                calls.put(follower, new Follow.Moved(moves));
            } else {
                node.rpc().tell(follower, new Follow.Moved(moves));
            }
        });
        List<Integer> silent = node.rpc().callEach(calls, Rpc.LATE_MILLIS);
        silent.forEach(follower -> LOG.debug("The standbys on node {} may lack the last pass", follower));
        for (long millis = 2 * Rpc.LATE_MILLIS; ; millis *= 2) {
            calls.keySet().retainAll(silent);
            calls.keySet().retainAll(misinformed);
            if (calls.isEmpty()) {
                return;
            }
            if (millis > TimeLimits.RESEND_MILLIS) {
                throw EngineException.unavailable(
                        "The standbys on nodes " + calls.keySet() + " have not confirmed where their journals end");
            }
            silent = node.rpc().callEach(calls, millis);
        }
    }
}
