package dev.windlass.cluster.metadata;

import dev.windlass.cluster.ClusterIdentity;
import java.io.IOException;
import org.apache.jute.InputArchive;
import org.apache.jute.OutputArchive;
import org.apache.jute.Record;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.metrics.impl.NullMetricsProvider;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.DataTree.ProcessTxnResult;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ServerMetrics;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.jspecify.annotations.Nullable;

/**
 * A voter's state in memory, which is always exactly the writes up to its position, each applied once.
 *
 * <p>ZooKeeper itself copies a tree while writes change it, and applies those writes to the copy again. That can leave
 * a different tree, and its digests mean nothing meanwhile. Here, whoever changes or copies a tree holds its monitor,
 * and no write is repeated. So a digest that differs from the leader's is a real fault, and it stops the voter.
 */
final class Replica extends ZKDatabase {
    static {
        // Turn the metrics off. By default a tree keeps counters for every top-level name that it has ever had, and
        // each page of history has its own.
        ServerMetrics.metricsProviderInitialized(new NullMetricsProvider());
    }

    private final HistoryWriter writer;
    private final ClusterIdentity identity;
    /** The last encoded snapshot, which is reused throughout an election, and dropped at the next write. */
    private @Nullable Snapshot lastSnapshot;

    Replica(HistoryWriter writer, ClusterIdentity identity) {
        super(writer);
        this.identity = identity;
        this.writer = writer;
    }

    @Override
    public synchronized ProcessTxnResult processTxn(TxnHeader header, Record txn, @Nullable TxnDigest digest) {
        DataTree tree = getDataTree();
        synchronized (tree) {
            if (!isInitialized() || header.getZxid() <= tree.lastProcessedZxid) {
                // Skip a write that the tree already has. It came with the leader's copy, or a thread of a server that
                // has stopped is late with it.
                ProcessTxnResult unknown = new ProcessTxnResult();
                unknown.err = Code.CONNECTIONLOSS.intValue();
                return unknown;
            }
            lastSnapshot = null;
            ProcessTxnResult result = tree.processTxn(header, txn);
            if (digest != null) {
                checkDigest(tree, digest.getTreeDigest());
            }
            writer.noteState(tree);
            return result;
        }
    }

    /** Sends the state to a follower. Writes wait while it is copied, but not while it is sent. */
    @Override
    public void serializeSnapshot(OutputArchive out) throws IOException {
        snapshot().send(out);
    }

    /** Takes the leader's state. After an election most followers have it already, and need not decode it. */
    @Override
    public void deserializeSnapshot(InputArchive in) throws IOException {
        Snapshot received = Snapshot.receive(in);
        synchronized (this) {
            if (!isInitialized() || getDataTreeLastProcessedZxid() != received.changedAt()) {
                super.deserializeSnapshot(received.open());
            }
            // Check that the state is this cluster's. Elections know only addresses, so a voter of an earlier cluster
            // that was never stopped can win one.
            if (IdentityRecord.isMissingFrom(getDataTree(), identity.get())) {
                throw fail("Its leader's metadata is not this cluster's");
            }
            setlastProcessedZxid(received.position());
            checkDigest(getDataTree(), received.digest());
            writer.noteState(getDataTree());
            lastSnapshot = received;
        }
    }

    /** Moves to the start of an epoch, unless it has writes of that epoch already, and returns the state. */
    synchronized Snapshot joinEpoch(long epoch) throws IOException {
        Snapshot before = snapshot();
        setlastProcessedZxid(ZxidUtils.makeZxid(epoch, 0));
        lastSnapshot = before.movedTo(getDataTreeLastProcessedZxid());
        return lastSnapshot;
    }

    /** Drops the tree. It is synchronized, so that it waits for whoever is using the old one. */
    @Override
    public synchronized void clear() {
        lastSnapshot = null;
        super.clear();
    }

    /**
     * Moves the position forward only, since the one that a leader announces before sending its copy may be earlier
     * than the copy's own.
     */
    @Override
    public void setlastProcessedZxid(long position) {
        DataTree tree = getDataTree();
        synchronized (tree) {
            tree.lastProcessedZxid = Math.max(tree.lastProcessedZxid, position);
        }
    }

    @Override
    public void addCommittedProposal(Request request) {
        // Followers are always sent the whole state, so the last 500 writes need not be held in memory.
    }

    private synchronized Snapshot snapshot() throws IOException {
        writer.checkWorking();
        if (!isInitialized()) {
            throw new IOException("This voter has dropped its state");
        }
        if (lastSnapshot == null || lastSnapshot.position() != getDataTreeLastProcessedZxid()) {
            lastSnapshot = Snapshot.of(getDataTree(), getSessionWithTimeOuts());
        }
        return lastSnapshot;
    }

    private void checkDigest(DataTree tree, long expected) {
        if (tree.getTreeDigest() != expected) {
            throw fail("The digest of its metadata differs from the leader's at 0x"
                    + Long.toHexString(tree.lastProcessedZxid));
        }
    }

    /**
     * Stops this voter. Failing the writer keeps a wrong tree off the disk, and the returned exception keeps it from
     * answering a write.
     */
    private IllegalStateException fail(String reason) {
        IllegalStateException failure = new IllegalStateException(reason);
        writer.failure().complete(failure);
        return failure;
    }
}
