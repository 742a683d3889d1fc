package dev.windlass.cluster.disk;

import dev.windlass.cluster.NodeConfig;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One process's hold on a node's data directory.
 *
 * <p>An empty file names the directory's format, node and cluster size, such as {@code windlass-format-1.node-2-of-5}.
 * Having no contents, it cannot be damaged into a claim that would keep a node from starting.
 */
public final class DataDirectory implements Closeable {
    private static final int FORMAT = 1;
    private static final Pattern MARKER = Pattern.compile("windlass-format-(\\d{1,9})\\.(.+)");

    private final FileChannel lock;

    private DataDirectory(FileChannel lock) {
        this.lock = lock;
    }

    /** Creates the directory if need be. Refuses one that is in use, or that was written by another node or format. */
    public static DataDirectory open(NodeConfig config) throws IOException {
        Path directory = config.dataDir();
        if (Files.exists(directory) && !Files.isDirectory(directory)) {
            throw new IOException("The data directory " + directory + " is a file");
        }
        DurableFiles.createDirectories(directory);
        FileChannel lock =
                FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (!tryLock(lock)) {
                throw new IOException("The data directory " + directory + " is in use by a running node");
            }
            claim(directory, "node-" + config.id() + "-of-" + config.nodes().size());
            return new DataDirectory(lock);
        } catch (IOException e) {
            lock.close();
            throw e;
        }
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }

    private static boolean tryLock(FileChannel lock) throws IOException {
        try {
            return lock.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    private static void claim(Path directory, String owner) throws IOException {
        for (Path entry : DurableFiles.list(directory)) {
            Matcher marker = MARKER.matcher(entry.getFileName().toString());
            if (!marker.matches()) {
                continue;
            }
            if (Integer.parseInt(marker.group(1)) != FORMAT) {
                throw new IOException("The data directory %s has format %s, and this release reads only format %d"
                        .formatted(directory, marker.group(1), FORMAT));
            }
            if (!marker.group(2).equals(owner)) {
                throw new IOException("The data directory %s belongs to %s, but this is %s"
                        .formatted(directory, marker.group(2).replace('-', ' '), owner.replace('-', ' ')));
            }
            return;
        }
        Files.createFile(directory.resolve("windlass-format-" + FORMAT + "." + owner));
        DurableFiles.sync(directory);
    }
}
