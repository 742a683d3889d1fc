package dev.windlass.cluster.metadata;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.TxnLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** ZooKeeper's whole state. Whoever changes or copies the tree holds its monitor, as {@link Replica} explains. */
record Image(DataTree tree, Map<Long, Integer> sessions) {
    private static final Logger LOG = LoggerFactory.getLogger(Image.class);

    /**
     * Reads as much of a history as is whole: its snapshot, and its log up to the first gap or damage. So a damaged
     * disk reads as an old one, where ZooKeeper's own reader would either give up or step over the gap.
     *
     * @param root holds ZooKeeper's {@code version-2} directory
     */
    static Image read(Path root) throws IOException {
        FileTxnSnapLog files = new FileTxnSnapLog(root.toFile(), root.toFile());
        try {
            Image snapshot = readSnapshot(files.getSnapDir());
            if (snapshot.position() > 0) {
                snapshot.replay(files);
            }
            return snapshot;
        } finally {
            files.close();
        }
    }

    long position() {
        return tree.lastProcessedZxid;
    }

    private static Image readSnapshot(File directory) {
        DataTree tree = new DataTree();
        Map<Long, Integer> sessions = new ConcurrentHashMap<>();
        try {
            if (new FileSnap(directory).deserialize(tree, sessions) >= 0) {
                return new Image(tree, sessions);
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("The metadata snapshot in {} is damaged: {}", directory, e.toString());
        }
        return new Image(new DataTree(), new ConcurrentHashMap<>());
    }

    /** Applies the logged writes that follow this image without a gap. */
    void replay(FileTxnSnapLog files) {
        synchronized (tree) {
            try (TxnLog.TxnIterator log = files.readTxnLog(position() + 1)) {
                while (log.getHeader() != null && log.getHeader().getZxid() == position() + 1) {
                    files.processTransaction(log.getHeader(), tree, sessions, log.getTxn());
                    log.next();
                }
            } catch (IOException | KeeperException e) {
                // Log it only for debugging. A power cut, or copying a log that is being written, leaves an unreadable
                // end without any loss.
                LOG.debug("The metadata log is unreadable after 0x{}", Long.toHexString(position()), e);
            }
        }
    }
}
