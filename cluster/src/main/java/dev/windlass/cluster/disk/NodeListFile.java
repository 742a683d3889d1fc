package dev.windlass.cluster.disk;

import dev.windlass.cluster.NodeList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.slf4j.LoggerFactory;

/** A node's copy of the list of nodes, behind a checksum. A cluster that has never been changed needs none. */
public record NodeListFile(Path dataDir) {
    /** A damaged copy counts as none, which makes this an old disk: the node then learns the list from its peers. */
    public Optional<NodeList> read() throws IOException {
        if (Files.notExists(path())) {
            return Optional.empty();
        }
        byte[] bytes = Files.readAllBytes(path());
        byte[] list = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
        if (list.length == 0 || !Arrays.equals(bytes, withChecksum(list))) {
            LoggerFactory.getLogger(NodeListFile.class).warn("{} is damaged, and is passed over", path());
            return Optional.empty();
        }
        try {
            return Optional.of(NodeList.FORMAT.decode(list));
        } catch (IllegalStateException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    public void write(NodeList list) throws IOException {
        DurableFiles.replace(path(), withChecksum(NodeList.FORMAT.encode(list)));
    }

    private Path path() {
        return dataDir.resolve("nodes");
    }

    private static byte[] withChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return ByteBuffer.allocate(bytes.length + Integer.BYTES)
                .put(bytes)
                .putInt((int) checksum.getValue())
                .array();
    }
}
