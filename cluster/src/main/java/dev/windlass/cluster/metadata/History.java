package dev.windlass.cluster.metadata;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.cluster.disk.Mark;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.TxnLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A voter's disk: one snapshot, the logs after it, and the epoch that the voter has promised.
 *
 * <p>The snapshot with the highest position is the one that counts. Renaming a new one into place therefore replaces the
 * whole history in one step, and all that is deleted afterwards was already dead.
 */
final class History {
    private static final String SNAPSHOT = FileSnap.SNAPSHOT_FILE_PREFIX;
    private static final int SPARE_BYTES = 4 << 20;

    private final Path root;
    private final Path directory;
    private final Mark promised;
    private final Mark reached;
    private final Object snapshotLock = new Object();
    private volatile long snapshotPosition;
    private volatile long position;

    /** The checksum of the snapshot file that this process wrote last. */
    private volatile long snapshotChecksum;

    /** Whether a file could not be read at all, so that it may hold writes beyond the position. */
    private volatile boolean unreadable;

    /**
     * The highest position since this process first made the history ready to vote on. A disk that later shows less has
     * gone back.
     */
    private volatile long remembered = Long.MAX_VALUE;

    private volatile Lineage.@Nullable Seen lineage;

    /**
     * A second record of the position, kept outside the history. Only a lone voter has one, since nobody else could
     * tell it that its log has lost writes, or that all of it is old.
     */
    private final Optional<Mark> witness;

    /** The disk did not take a write, which says nothing of what it holds. */
    static final class WriteFailed extends IOException {
        WriteFailed(IOException cause) {
            super(cause);
        }
    }

    History(Path root) {
        this(root, Optional.empty());
    }

    private History(Path root, Optional<Mark> witness) {
        this.witness = witness;
        this.root = root;
        this.directory = directoryIn(root);
        this.promised = new Mark(root, "promised");
        this.reached = new Mark(root, "reached");
    }

    static History of(NodeConfig config) {
        boolean alone = config.voters().size() == 1;
        return new History(
                config.dataDir().resolve("metadata"),
                alone ? Optional.of(new Mark(config.dataDir(), "metadata-reached")) : Optional.empty());
    }

    /** Returns where ZooKeeper keeps its snapshots and logs. */
    static Path directoryIn(Path root) {
        return root.resolve("version-2");
    }

    /** Tells whether a file of this name is a snapshot or a log. */
    static boolean isPart(String fileName) {
        return fileName.matches("(snapshot|log)\\.[0-9a-f]{1,16}");
    }

    Path root() {
        return root;
    }

    OperatorsWord word() {
        return new OperatorsWord(root);
    }

    /** Returns the snapshots and logs. */
    List<Path> parts() throws IOException {
        return DurableFiles.list(directory).stream()
                .filter(file -> isPart(file.getFileName().toString()))
                .toList();
    }

    long position() {
        return position;
    }

    long snapshotPosition() {
        return snapshotPosition;
    }

    /** Returns the last epoch that this voter has joined. */
    long epoch() {
        return ZxidUtils.getEpochFromZxid(position);
    }

    long promisedEpoch() {
        return Math.max(promised.get(), epoch());
    }

    Standing standing(int voter, boolean active) {
        // Read in the opposite order to that in which they grow, so that a sound disk never seems to have lost a write.
        long marked = Math.max(reached.get(), witness.map(Mark::get).orElse(0L));
        long known = remembered;
        long once = unreadable ? Math.max(marked, position + 1) : marked;
        return new Standing(
                voter, position, once, promisedEpoch(), active, lineage, position >= known, word().excused());
    }

    /** Returns the file that alone shows this history to have lost writes, if one does. */
    Optional<Path> onlyWitnessOfLoss() {
        return witness.filter(mark -> position > 0 && !unreadable && reached.get() <= position && mark.get() > position)
                .flatMap(Mark::file);
    }

    /** Notes the {@link Lineage} of a tree that holds this history, or a recent part of it. */
    void noteLineage(DataTree tree) {
        lineage = tree.lastProcessedZxid > 0 ? Lineage.Seen.in(tree) : null;
    }

    /** Reads the disk, while ZooKeeper is not running. */
    Image load() throws IOException {
        DurableFiles.createDirectories(directory);
        promised.load();
        reached.load();
        if (witness.isPresent()) {
            witness.get().load();
        }
        unreadable = !isReadable();
        Image image = Image.read(root);
        position = image.position();
        noteLineage(image.tree());
        return image;
    }

    /** Has the disk count as empty. Its files stay until another history takes their place. */
    void disown() {
        position = 0;
        lineage = null;
    }

    /** Fails unless there is room for a snapshot and a log. Only a real write shows a quota or a failing device. */
    void checkRoom() throws IOException {
        long bytes = SPARE_BYTES;
        for (Path part : parts()) {
            bytes += Files.size(part);
        }
        Path probe = root.resolve("probe");
        try {
            Files.write(probe, new byte[Math.toIntExact(bytes)]);
        } finally {
            Files.deleteIfExists(probe);
        }
    }

    /** Makes an image the whole history, ready for ZooKeeper to start on. */
    void restart(Image image, long epoch) throws WriteFailed {
        try {
            replaceWith(image, epoch);
        } catch (IOException e) {
            throw new WriteFailed(e);
        }
    }

    private void replaceWith(Image image, long epoch) throws IOException {
        promise(epoch);
        Path snapshot = writeSnapshot(Snapshot.of(image.tree(), image.sessions()));
        for (Path file : DurableFiles.list(directory)) {
            if (!file.equals(snapshot)) {
                DurableFiles.deleteTree(file);
            }
        }
        position = image.position();
        noteLineage(image.tree());
        unreadable = false;
        reached.set(position);
        // Write the epoch files here, since a starting ZooKeeper would write them itself, and not survive a failure.
        // Nothing relies on what they hold.
        for (String name : List.of(QuorumPeer.CURRENT_EPOCH_FILENAME, QuorumPeer.ACCEPTED_EPOCH_FILENAME)) {
            Files.writeString(directory.resolve(name), Long.toString(epoch()));
        }
        DurableFiles.syncTree(root);
        remembered = position;
    }

    synchronized void promise(long epoch) throws IOException {
        if (epoch > promised.get()) {
            promised.set(epoch);
            DurableFiles.sync(root);
        }
    }

    /** Saves a snapshot unless a later one has been saved, and deletes what it makes needless. */
    void saveSnapshot(Snapshot state) throws IOException {
        synchronized (snapshotLock) {
            if (state.position() <= snapshotPosition) {
                return;
            }
            Path snapshot = writeSnapshot(state);
            advanceTo(snapshotPosition);
            List<Path> parts = parts();
            File[] files = parts.stream().map(Path::toFile).toArray(File[]::new);
            List<File> liveLogs = List.of(FileTxnLog.getLogFiles(files, snapshotPosition));
            for (Path part : parts) {
                if (!part.equals(snapshot) && !liveLogs.contains(part.toFile())) {
                    Files.delete(part);
                }
            }
        }
    }

    /** Reads the files of a running server back, and tells whether they still reach the position. */
    boolean isWhole() {
        synchronized (snapshotLock) {
            long wanted = position;
            try {
                return checksumOf(directory.resolve(Util.makeSnapshotName(snapshotPosition))) == snapshotChecksum
                        && logReaches(wanted);
            } catch (IOException | RuntimeException e) {
                LoggerFactory.getLogger(History.class).warn("{} cannot be read back: {}", root, e.toString());
                return false;
            }
        }
    }

    /** Syncs the name of a log that ZooKeeper has begun, which ZooKeeper itself does not. */
    void syncNames() throws IOException {
        DurableFiles.sync(directory);
    }

    /** Records that everything up to a position has been synced. */
    synchronized void advanceTo(long synced) throws IOException {
        if (synced > position) {
            position = synced;
            remembered = Math.max(remembered, synced);
            // Do not sync this record of the position. If it falls behind in a power cut, it only claims less.
            reached.set(synced);
            if (witness.isPresent()) {
                witness.get().set(synced);
                DurableFiles.sync(witness.get().directory());
            }
        }
    }

    /**
     * Tells whether the log goes on without a gap from the snapshot to {@code wanted}. It reads no further, since a
     * later write may be under way.
     */
    private boolean logReaches(long wanted) throws IOException {
        long next = snapshotPosition + 1;
        if (next > wanted) {
            return true;
        }
        try (TxnLog.TxnIterator log = new FileTxnLog.FileTxnIterator(directory.toFile(), next)) {
            for (; log.getHeader() != null && log.getHeader().getZxid() == next; log.next()) {
                if (next++ == wanted) {
                    return true;
                }
            }
        }
        return false;
    }

    private static long checksumOf(Path file) throws IOException {
        return MoreFiles.asByteSource(file).hash(Hashing.crc32c()).padToLong();
    }

    /**
     * Tells whether all files can be read. That is checked apart, since ZooKeeper's readers take an error of the disk
     * for the end of a log.
     */
    private boolean isReadable() throws IOException {
        for (Path part : parts()) {
            try (InputStream file = Files.newInputStream(part)) {
                file.transferTo(OutputStream.nullOutputStream());
            } catch (IOException e) {
                LoggerFactory.getLogger(History.class).warn("{} cannot be read: {}", part, e.toString());
                return false;
            }
        }
        return true;
    }

    private Path writeSnapshot(Snapshot state) throws IOException {
        Path draft = directory.resolve("draft-" + SNAPSHOT);
        state.write(draft);
        Path snapshot = directory.resolve(Util.makeSnapshotName(state.position()));
        DurableFiles.sync(draft);
        snapshotChecksum = checksumOf(draft);
        DurableFiles.rename(draft, snapshot);
        snapshotPosition = state.position();
        return snapshot;
    }
}
