package dev.windlass.cluster.disk;

import dev.windlass.engine.platform.Disk;
import dev.windlass.engine.platform.Folder;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;

/**
 * The {@link Disk} of local copies: a directory for each partition, inside one that is named for the cluster.
 *
 * <p>Copies only save time, so they leave the last of the disk to the ledgers.
 */
public final class LocalDisk implements Disk {
    private static final long MAX_RESERVE_BYTES = 2L << 30;
    private static final int DISK_BYTES_PER_RESERVE_BYTE = 3;

    private final Path directory;
    private final FileStore store;
    private final long reserveBytes;
    private final Set<Integer> partitionsAtStart = new TreeSet<>();

    /** Deletes whatever is under {@code root} that is not this cluster's, since its journals may look just the same. */
    public LocalDisk(Path root, String cluster) throws IOException {
        this.directory = root.resolve(cluster);
        Files.createDirectories(directory);
        for (Path other : DurableFiles.list(root)) {
            if (!other.equals(directory)) {
                DurableFiles.deleteTree(other);
            }
        }
        for (Path folder : DurableFiles.list(directory)) {
            String name = folder.getFileName().toString();
            if (name.matches("\\d{1,5}")
                    && Files.isDirectory(folder)
                    && !DurableFiles.list(folder).isEmpty()) {
                partitionsAtStart.add(Integer.valueOf(name));
            } else {
                DurableFiles.deleteTree(folder);
            }
        }
        this.store = Files.getFileStore(directory);
        this.reserveBytes = Math.min(MAX_RESERVE_BYTES, store.getTotalSpace() / DISK_BYTES_PER_RESERVE_BYTE);
    }

    @Override
    public Set<Integer> partitionsAtStart() {
        return partitionsAtStart;
    }

    @Override
    public Folder folderOf(int partition) {
        return new LocalFolder(directory.resolve(Integer.toString(partition)), this::requireRoom);
    }

    private void requireRoom() throws IOException {
        if (store.getUsableSpace() < reserveBytes) {
            throw new IOException("The rest of the disk that holds " + directory + " is for the ledgers");
        }
    }
}
