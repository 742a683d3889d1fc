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

/** ZooKeeper's whole state at one position. */
record Image(long position, DataTree tree, Map<Long, Integer> sessions) {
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
            return snapshot.position == 0 ? snapshot : snapshot.replay(files);
        } finally {
            files.close();
        }
    }

    /** Writes this image as a snapshot file, without syncing it. */
    void write(Path file) throws IOException {
        new FileSnap(file.toFile().getParentFile()).serialize(tree, sessions, file.toFile(), false);
    }

    private static Image readSnapshot(File directory) {
        DataTree tree = new DataTree();
        Map<Long, Integer> sessions = new ConcurrentHashMap<>();
        try {
            long position = new FileSnap(directory).deserialize(tree, sessions);
            if (position >= 0) {
                return new Image(position, tree, sessions);
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("The metadata snapshot in {} is damaged: {}", directory, e.toString());
        }
        return new Image(0, new DataTree(), new ConcurrentHashMap<>());
    }

    /** Applies the logged writes that follow this image without a gap. The result takes over its tree. */
    Image replay(FileTxnSnapLog files) {
        long reached = position;
        try (TxnLog.TxnIterator log = files.readTxnLog(reached + 1)) {
            while (log.getHeader() != null && log.getHeader().getZxid() == reached + 1) {
                files.processTransaction(log.getHeader(), tree, sessions, log.getTxn());
                reached++;
                log.next();
            }
        } catch (IOException | KeeperException e) {
            // A power cut, or a copy of a log that is being written, leaves such an end without any loss.
            LOG.debug("The metadata log is unreadable after 0x{}", Long.toHexString(reached), e);
        }
        return new Image(reached, tree, sessions);
    }
}
