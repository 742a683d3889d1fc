package dev.windlass.cluster.metadata;

import java.time.Duration;
import java.util.Map;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.QuorumPeer;

/** How the embedded servers differ from ZooKeeper's defaults. */
final class ZooKeeperSettings {
    private static final int TICK_MILLIS = 250;
    /** How long a leader may be silent before its followers elect another. */
    private static final Duration SILENCE = Duration.ofMillis(1_250);
    /** How long a new leader and its followers may take to exchange and save the state. */
    private static final Duration JOIN = Duration.ofSeconds(5);
    /**
     * Joining gets one more tick for each this many znodes, or with a large state no election could ever end. That is a
     * tenth of one core's pace.
     */
    private static final int ZNODES_PER_JOIN_TICK = 2_500;

    private static final Duration CONNECT = Duration.ofSeconds(1);
    private static final int MAX_SESSION_MILLIS = 60_000;

    /** Settings that ZooKeeper reads only from system properties, some of them as its classes are loaded. */
    private static final Map<String, String> PROPERTIES = Map.ofEntries(
            // A joining follower takes the leader's whole state. History relies on this: no log is ever cut back.
            Map.entry("zookeeper.forceSnapshotSync", "true"),
            Map.entry("zookeeper.snapCount", "20000"),
            Map.entry("zookeeper.snapSizeLimitInKb", "16384"),
            Map.entry("zookeeper.preAllocSize", "1024"),
            // By default a voter without a quorum asks ever more rarely, up to once a minute.
            Map.entry("zookeeper.fastleader.maxNotificationInterval", "400"),
            Map.entry("zookeeper.cnxTimeout", Long.toString(CONNECT.toMillis())),
            Map.entry("zookeeper.nio.numSelectorThreads", "1"),
            Map.entry("zookeeper.nio.numWorkerThreads", "1"),
            Map.entry("zookeeper.commitProcessor.numWorkerThreads", "1"),
            Map.entry("zookeeper.admin.enableServer", "false"));

    private ZooKeeperSettings() {}

    static void applyToProcess() {
        PROPERTIES.forEach(System::setProperty);
    }

    static void applyTo(QuorumPeer peer, Patience patience) {
        peer.setTickTime(TICK_MILLIS);
        applyLimits(peer, patience, 0);
        peer.setMinSessionTimeout(2 * TICK_MILLIS);
        peer.setMaxSessionTimeout(MAX_SESSION_MILLIS);
        // Keep sessions local to each voter. Otherwise opening and closing one are writes, and an election is followed
        // by thousands of them.
        peer.enableLocalSessions(true);
    }

    /**
     * Sets the time limits. ZooKeeper reads them whenever it needs them, except that sockets which are open keep their
     * time-outs.
     */
    static void applyLimits(QuorumPeer peer, Patience patience, int znodes) {
        peer.setSyncLimit(silenceMillis(patience) / TICK_MILLIS);
        peer.setInitLimit((int) (patience.millisForOthers(JOIN) / TICK_MILLIS) + znodes / ZNODES_PER_JOIN_TICK);
        peer.setConnectToLearnerMasterLimit((int) (patience.millisForOthers(CONNECT) / TICK_MILLIS));
        // Limit the leader's wait for its followers. One that has failed to connect is back in the election, which
        // cannot end while the leader waits for it.
        Leader.setMaxTimeToWaitForEpoch((int) patience.millisForOthers(CONNECT));
    }

    static int silenceMillis(Patience patience) {
        return (int) patience.millisForOthers(SILENCE);
    }
}
