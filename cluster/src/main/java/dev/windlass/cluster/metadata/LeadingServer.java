package dev.windlass.cluster.metadata;

import java.io.IOException;
import org.apache.zookeeper.common.IOUtils;
import org.apache.zookeeper.common.Time;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumPeer;

/**
 * The server of one term as the voters' leader. ZooKeeper's own waits for its disk while it stops, and only then lets its followers
 * go. This one lets them go first, and tells when its term is over, so that they elect another leader even if that disk hangs.
 */
final class LeadingServer extends LeaderZooKeeperServer {
    private final long electedAtMillis = Time.currentElapsedTime();
    private volatile boolean isSteppingDown;

    LeadingServer(FileTxnSnapLog files, QuorumPeer peer, ZKDatabase database) throws IOException {
        super(files, peer, database);
    }

    /** Ends the term, and waits for nothing. The leader's main loop notices that within a tick, and shuts this server down. */
    void stepDown() {
        isSteppingDown = true;
    }

    /**
     * Tells whether no voter can follow this leader any more. Either it is stopping, or it has not begun to serve in the time that its
     * followers wait for that.
     */
    boolean isTermOver() {
        long waitedMillis = Time.currentElapsedTime() - electedAtMillis;
        return isSteppingDown || (!super.isRunning() && waitedMillis > (long) self.getInitLimit() * self.getTickTime());
    }

    @Override
    public boolean isRunning() {
        return !isSteppingDown && super.isRunning();
    }

    @Override
    protected synchronized void shutdownComponents() {
        stepDown();
        Leader leader = getLeader();
        if (leader != null) {
            leader.getLearners().forEach(follower -> IOUtils.closeStream(follower.getSocket()));
        }
        super.shutdownComponents();
    }
}
