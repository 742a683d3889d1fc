package dev.windlass.cluster.metadata;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import org.apache.jute.BinaryInputArchive;
import org.apache.jute.BinaryOutputArchive;
import org.apache.jute.InputArchive;
import org.apache.jute.OutputArchive;
import org.apache.jute.Record;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.DataTree.ProcessTxnResult;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.util.SerializeUtils;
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
    /** ZooKeeper reads no buffer of over a megabyte. */
    private static final int PIECE_BYTES = 512 << 10;

    private final HistoryWriter writer;
    /** After an election, all followers ask for the same copy. */
    private WeakReference<Copy> lastCopy = new WeakReference<>(null);

    Replica(HistoryWriter writer) {
        super(writer);
        this.writer = writer;
    }

    @Override
    public synchronized ProcessTxnResult processTxn(TxnHeader header, Record txn, @Nullable TxnDigest digest) {
        DataTree tree = getDataTree();
        synchronized (tree) {
            if (!isInitialized() || header.getZxid() <= tree.lastProcessedZxid) {
                // It came with the leader's copy, or a thread of a server that has stopped is late with it.
                ProcessTxnResult unknown = new ProcessTxnResult();
                unknown.err = Code.CONNECTIONLOSS.intValue();
                return unknown;
            }
            ProcessTxnResult result = tree.processTxn(header, txn);
            if (digest != null) {
                checkDigest(tree, digest.getTreeDigest());
            }
            return result;
        }
    }

    /** Sends the state to a follower. Writes wait while it is copied, but not while it is sent. */
    @Override
    public void serializeSnapshot(OutputArchive out) throws IOException {
        Copy copy = copy();
        out.writeLong(copy.position, "position");
        out.writeLong(copy.digest, "digest");
        out.writeInt(copy.bytes.length, "length");
        for (int from = 0; from < copy.bytes.length; from += PIECE_BYTES) {
            int to = Math.min(copy.bytes.length, from + PIECE_BYTES);
            out.writeBuffer(Arrays.copyOfRange(copy.bytes, from, to), "piece");
        }
    }

    @Override
    public void deserializeSnapshot(InputArchive in) throws IOException {
        long position = in.readLong("position");
        long digest = in.readLong("digest");
        int length = in.readInt("length");
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        while (bytes.size() < length) {
            bytes.writeBytes(in.readBuffer("piece"));
        }
        synchronized (this) {
            super.deserializeSnapshot(BinaryInputArchive.getArchive(new ByteArrayInputStream(bytes.toByteArray())));
            setlastProcessedZxid(position);
            checkDigest(getDataTree(), digest);
        }
    }

    /** Replacing the tree waits for whoever is using the old one. */
    @Override
    public synchronized void clear() {
        super.clear();
    }

    /** The position that a leader announces ahead of its copy may be earlier than the copy's own. */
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

    private synchronized Copy copy() throws IOException {
        DataTree tree = getDataTree();
        synchronized (tree) {
            writer.checkWorking();
            if (!isInitialized()) {
                throw new IOException("This voter no longer leads");
            }
            Copy copy = lastCopy.get();
            if (copy == null || copy.position != tree.lastProcessedZxid) {
                ByteArrayOutputStream bytes = new ByteArrayOutputStream();
                SerializeUtils.serializeSnapshot(tree, BinaryOutputArchive.getArchive(bytes), getSessionWithTimeOuts());
                copy = new Copy(tree.lastProcessedZxid, tree.getTreeDigest(), bytes.toByteArray());
                lastCopy = new WeakReference<>(copy);
            }
            return copy;
        }
    }

    /** Failing the writer keeps a wrong tree off the disk, and the exception keeps it from answering the write. */
    private void checkDigest(DataTree tree, long expected) {
        if (tree.getTreeDigest() != expected) {
            IllegalStateException mismatch = new IllegalStateException("The digest of its metadata differs from the "
                    + "leader's at 0x" + Long.toHexString(tree.lastProcessedZxid));
            writer.failure().complete(mismatch);
            throw mismatch;
        }
    }

    @SuppressWarnings("ArrayRecordComponent") // It is never compared or changed.
    private record Copy(long position, long digest, byte[] bytes) {}
}
