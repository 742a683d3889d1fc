package dev.windlass.cluster.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/** An empty file whose name says which cluster a directory belongs to. It has no bytes that could be damaged or torn. */
public record ClusterStamp(Path directory) {
    private static final String PREFIX = "cluster-";
    private static final String NAME = PREFIX + "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";

    /**
     * Returns the clusters that the directory is stamped with. There is more than one if directories have been copied
     * over each other.
     */
    public List<UUID> read() throws IOException {
        if (Files.notExists(directory)) {
            return List.of();
        }
        return DurableFiles.list(directory).stream()
                .map(file -> file.getFileName().toString())
                .filter(name -> name.matches(NAME))
                .map(name -> UUID.fromString(name.substring(PREFIX.length())))
                .toList();
    }

    public void write(UUID cluster) throws IOException {
        Path stamp = directory.resolve(PREFIX + cluster);
        if (Files.notExists(stamp)) {
            Files.createFile(stamp);
        }
        DurableFiles.sync(directory);
    }
}
