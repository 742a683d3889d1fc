package dev.windlass.cluster.metadata;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.zip.CheckedOutputStream;
import org.apache.jute.BinaryInputArchive;
import org.apache.jute.BinaryOutputArchive;
import org.apache.jute.InputArchive;
import org.apache.jute.OutputArchive;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileHeader;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.SnapStream;
import org.apache.zookeeper.server.util.SerializeUtils;

/**
 * The state at exactly one position, as bytes. Encoding a large tree is slow, so the same bytes go to every follower
 * and to every disk.
 *
 * @param changedAt a position, no later than {@code position}, since which the state has been the same
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared or changed.
record Snapshot(long position, long changedAt, long digest, byte[] bytes) {
    /** A snapshot is sent in pieces of this size, since ZooKeeper reads no buffer of over a megabyte. */
    private static final int PIECE_BYTES = 512 << 10;

    private static final int BYTES_PER_NODE_BESIDE_PATH_AND_DATA = 80;
    private static final FileHeader FILE_HEADER = new FileHeader(FileSnap.SNAP_MAGIC, 2, -1);

    /** Encodes a tree. Writes to it wait meanwhile. */
    static Snapshot of(DataTree tree, Map<Long, Integer> sessions) throws IOException {
        synchronized (tree) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream(Math.toIntExact(tree.cachedApproximateDataSize()
                    + (long) BYTES_PER_NODE_BESIDE_PATH_AND_DATA * tree.getNodeCount()));
            SerializeUtils.serializeSnapshot(tree, BinaryOutputArchive.getArchive(bytes), sessions);
            return new Snapshot(
                    tree.lastProcessedZxid, tree.lastProcessedZxid, tree.getTreeDigest(), bytes.toByteArray());
        }
    }

    static Snapshot receive(InputArchive in) throws IOException {
        long position = in.readLong("position");
        long changedAt = in.readLong("changedAt");
        long digest = in.readLong("digest");
        byte[] bytes = new byte[in.readInt("length")];
        for (int from = 0; from < bytes.length; from += PIECE_BYTES) {
            byte[] piece = in.readBuffer("piece");
            System.arraycopy(piece, 0, bytes, from, piece.length);
        }
        return new Snapshot(position, changedAt, digest, bytes);
    }

    void send(OutputArchive out) throws IOException {
        out.writeLong(position, "position");
        out.writeLong(changedAt, "changedAt");
        out.writeLong(digest, "digest");
        out.writeInt(bytes.length, "length");
        for (int from = 0; from < bytes.length; from += PIECE_BYTES) {
            out.writeBuffer(Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + PIECE_BYTES)), "piece");
        }
    }

    /** Writes a snapshot file in ZooKeeper's format, without syncing it. Its position belongs in its name. */
    void write(Path file) throws IOException {
        try (CheckedOutputStream stream = SnapStream.getOutputStream(file.toFile(), false)) {
            OutputArchive out = BinaryOutputArchive.getArchive(stream);
            FILE_HEADER.serialize(out, "fileheader");
            stream.write(bytes);
            SnapStream.sealStream(stream, out);
        }
    }

    InputArchive open() {
        return BinaryInputArchive.getArchive(new ByteArrayInputStream(bytes));
    }

    /** Returns the same state at the start of a later epoch. */
    Snapshot movedTo(long laterPosition) {
        return new Snapshot(laterPosition, changedAt, digest, bytes);
    }
}
