package dev.windlass.cluster.disk;

import dev.windlass.cluster.NodeList;
import dev.windlass.engine.wire.Checksummed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/** A node's copy of the list of nodes, behind a checksum. A cluster that has never been changed needs none. */
public record NodeListFile(Path dataDir) {
    /**
     * Reads the list. A damaged copy counts as none, and the node then learns the list from its peers, as with an old
     * disk.
     */
    public Optional<NodeList> read() throws IOException {
        if (Files.notExists(path())) {
            return Optional.empty();
        }
        Optional<byte[]> content = Checksummed.contentOf(Files.readAllBytes(path()));
        if (content.isEmpty()) {
            LoggerFactory.getLogger(NodeListFile.class).warn("{} is damaged, and is passed over", path());
        }
        try {
            return content.map(NodeList.FORMAT::decode);
        } catch (IllegalStateException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    public void write(NodeList list) throws IOException {
        DurableFiles.replace(path(), Checksummed.of(NodeList.FORMAT.encode(list)));
    }

    private Path path() {
        return dataDir.resolve("nodes");
    }
}
