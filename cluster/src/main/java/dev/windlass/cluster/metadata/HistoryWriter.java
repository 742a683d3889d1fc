package dev.windlass.cluster.metadata;

import dev.windlass.cluster.disk.DiskCalls;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * Takes all that one run of a ZooKeeper server writes, and keeps the {@link History} to its rules: every epoch begins
 * with a snapshot, positions in the log only rise, and nothing is written after a write has failed.
 */
final class HistoryWriter extends FileTxnSnapLog {
    private final History history;
    private final CompletableFuture<Exception> failure = new CompletableFuture<>();
    /**
     * Writers share this lock, and {@link #close} takes it alone, so that no leftover thread writes into the next
     * server's files.
     */
    private final ReadWriteLock open = new ReentrantReadWriteLock();

    private volatile boolean closed;
    private volatile long appended;
    private volatile boolean logIsNew = true;
    private volatile boolean snapshotDue;

    HistoryWriter(History history) throws IOException {
        super(history.root().toFile(), history.root().toFile());
        this.history = history;
    }

    /** Completes when the disk fails, or the state in memory proves wrong. The server must then be stopped. */
    CompletableFuture<Exception> failure() {
        return failure;
    }

    /**
     * Notes a state that the leader has sent, or that a committed write has led to. The caller holds the tree's
     * monitor.
     */
    void noteState(DataTree tree) {
        if (!closed) {
            history.noteLineage(tree);
        }
    }

    /** Saves the state with which this voter joins an epoch, which ends whatever it had logged in earlier ones. */
    void joinEpoch(Snapshot state) throws IOException {
        guarded(() -> {
            beginLog();
            history.saveSnapshot(state);
        });
    }

    @Override
    public boolean append(Request request) throws IOException {
        if (request.getHdr() == null) {
            return false;
        }
        // A follower that rejoins its leader is sent the open proposals again, though it may hold them already.
        long position = request.getHdr().getZxid();
        if (position > Math.max(appended, history.position())) {
            guarded(() -> super.append(request));
            appended = position;
        }
        return true;
    }

    @Override
    public void commit() throws IOException {
        guarded(() -> {
            super.commit();
            if (appended > history.position()) {
                if (logIsNew) {
                    history.syncNames();
                    logIsNew = false;
                }
                history.advanceTo(appended);
            }
        });
    }

    /** ZooKeeper calls this when the log has grown long, just before it asks for a snapshot. */
    @Override
    public void rollLog() throws IOException {
        guarded(this::beginLog);
        snapshotDue = true;
    }

    /**
     * Saves a snapshot if the log has grown long. ZooKeeper also asks for one just before {@link #joinEpoch}, which is
     * skipped as wasted.
     */
    @Override
    public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean sync) {
        if (snapshotDue && !sync && tree.lastProcessedZxid >= history.snapshotPosition()) {
            snapshotDue = false;
            try {
                Snapshot state = Snapshot.of(tree, sessions);
                guarded(() -> history.saveSnapshot(state));
            } catch (IOException e) {
                // Throw it unchecked, since ZooKeeper would answer the checked exception by ending the process, even
                // for a full disk.
                throw new UncheckedIOException(e);
            }
        }
        return getSnapDir();
    }

    /**
     * Brings the state in memory up to the disk's. If that fails, the exception makes ZooKeeper drop that state and
     * load it anew.
     */
    @Override
    public long fastForwardFromEdits(DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener)
            throws IOException {
        if (tree.lastProcessedZxid < history.position()) {
            new Image(tree, sessions).replay(this);
        }
        if (tree.lastProcessedZxid < history.position()) {
            throw new IOException("The log has a gap after 0x" + Long.toHexString(tree.lastProcessedZxid));
        }
        return tree.lastProcessedZxid;
    }

    /**
     * Loads the state from the disk. One that no longer holds what was written to it has failed, and only the
     * {@link BootGate} can mend it.
     */
    @Override
    public long restore(DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener) throws IOException {
        guarded(() -> {
            if (super.restore(tree, sessions, listener) < history.position()) {
                throw new IOException("The snapshot is missing");
            }
        });
        return tree.lastProcessedZxid;
    }

    @Override
    public void close() throws IOException {
        open.writeLock().lock();
        try {
            closed = true;
            super.close();
        } finally {
            open.writeLock().unlock();
        }
    }

    /** Runs a step on the disk, unless an earlier one has failed. */
    void guarded(Step step) throws IOException {
        open.readLock().lock();
        try (var _ = DiskCalls.OF_PROCESS.begin()) {
            checkWorking();
            step.run();
        } catch (IOException | RuntimeException e) {
            failure.complete(e);
            throw e;
        } finally {
            open.readLock().unlock();
        }
    }

    void checkWorking() throws IOException {
        if (closed || failure.isDone()) {
            throw new IOException("This ZooKeeper server is stopping");
        }
    }

    private void beginLog() throws IOException {
        commit();
        super.rollLog();
        logIsNew = true;
    }

    @FunctionalInterface
    interface Step {
        void run() throws IOException;
    }
}
