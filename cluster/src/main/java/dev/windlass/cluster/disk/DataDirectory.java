package dev.windlass.cluster.disk;

import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeList;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One process's lock on a node's data directory.
 *
 * <p>An empty file names the directory's format, node and cluster size, such as {@code windlass-format-9.node-2-of-5}.
 * Having no contents, it cannot be damaged into a claim that would keep a node from starting. Once the cluster's nodes
 * have been changed it leaves out the size.
 *
 * <p>A directory of an earlier format gets this release's by one atomic rename, before anything else is written to it.
 * Each stored record has its own version, so nothing more needs converting.
 *
 * <p>A {@link ClusterStamp} names its cluster. Earlier formats have one only among the ledgers, and that is read at
 * every start, so an upgrade has no step that must be finished.
 */
public final class DataDirectory implements Closeable {
    private static final int OLDEST_FORMAT = 1;
    private static final int FORMAT = 9;
    private static final Pattern MARKER = Pattern.compile("windlass-format-(\\d{1,9})\\.(.+)");

    /**
     * The folders whose permissions are tightened, since an earlier release or a copy may have left them open to all. The directory
     * itself may hold other things, and is left alone.
     */
    private static final List<String> HOLDING_DATA =
            List.of("ledgers", "metadata", "copies", "scratch", "audit", "nodes");

    private final FileChannel lock;

    private final NodeConfig config;
    private Path marker;

    private DataDirectory(FileChannel lock, NodeConfig config, Path marker) {
        this.config = config;
        this.marker = marker;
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
            Path marker = claim(config);
            for (String name : HOLDING_DATA) {
                OwnerOnly.applyTo(directory.resolve(name));
            }
            bindToCluster(config);
            return new DataDirectory(lock, config, marker);
        } catch (IOException e) {
            lock.close();
            throw e;
        }
    }

    public static Path ledgersIn(Path directory) {
        return directory.resolve("ledgers");
    }

    /** Returns the cluster that a directory belongs to, if any. One that has been put together from several has more. */
    public static Set<UUID> clustersOf(Path directory) throws IOException {
        Set<UUID> clusters = new LinkedHashSet<>(new ClusterStamp(directory).read());
        clusters.addAll(new ClusterStamp(ledgersIn(directory)).read());
        return clusters;
    }

    public Optional<NodeList> nodeList() throws IOException {
        return new NodeListFile(config.dataDir()).read();
    }

    public void saveNodeList(NodeList list) throws IOException {
        Path wanted = markerOf(config, ownerOfAnySize(config));
        if (!marker.equals(wanted)) {
            DurableFiles.rename(marker, wanted);
            marker = wanted;
        }
        new NodeListFile(config.dataDir()).write(list);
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

    private static Path claim(NodeConfig config) throws IOException {
        Path directory = config.dataDir();
        for (Path entry : DurableFiles.list(directory)) {
            Matcher marker = MARKER.matcher(entry.getFileName().toString());
            if (!marker.matches()) {
                continue;
            }
            int format = Integer.parseInt(marker.group(1));
            if (format < OLDEST_FORMAT || format > FORMAT) {
                throw new IOException(
                        "The data directory %s has format %d, and this release reads only formats %d to %d"
                                .formatted(directory, format, OLDEST_FORMAT, FORMAT));
            }
            String owner = marker.group(2).contains("-of-") ? ownerWithSize(config) : ownerOfAnySize(config);
            if (!marker.group(2).equals(owner)) {
                throw new IOException("The data directory %s belongs to %s, but this is %s"
                        .formatted(directory, marker.group(2).replace('-', ' '), owner.replace('-', ' ')));
            }
            Path current = markerOf(config, owner);
            if (format < FORMAT) {
                DurableFiles.rename(entry, current);
            }
            return current;
        }
        Path created = Files.createFile(markerOf(config, ownerWithSize(config)));
        DurableFiles.sync(directory);
        return created;
    }

    private static void bindToCluster(NodeConfig config) throws IOException {
        for (UUID cluster : clustersOf(config.dataDir())) {
            config.identity().bind(cluster, "Some of the data in " + config.dataDir());
        }
        config.identity().keepIn(new ClusterStamp(config.dataDir())::write);
    }

    private static Path markerOf(NodeConfig config, String owner) {
        return config.dataDir().resolve("windlass-format-" + FORMAT + "." + owner);
    }

    private static String ownerOfAnySize(NodeConfig config) {
        return "node-" + config.id();
    }

    private static String ownerWithSize(NodeConfig config) {
        return ownerOfAnySize(config) + "-of-" + config.known().configured().size();
    }
}
