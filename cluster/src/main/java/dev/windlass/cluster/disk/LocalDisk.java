package dev.windlass.cluster.disk;

import com.google.common.hash.Hashing;
import dev.windlass.engine.platform.Disk;
import dev.windlass.engine.platform.Folder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The {@link Disk} of local copies: a directory for each partition, inside one that is named for the cluster.
 */
public final class LocalDisk implements Disk {
    private final Path directory;
    private final long device;
    private final LongSupplier spareBytes;
    private final LongSupplier ledgerBytes;
    private final LongSupplier copyBytes;
    private final DiskProbe probe;
    private final Set<Integer> partitionsAtStart = new TreeSet<>();

    /**
     * Deletes whatever is under {@code root} that is not this cluster's, since its journals may look just the same.
     *
     * @param host tells this machine from the other nodes'
     * @param spareBytes what can be written before the ledgers count the disk as full
     */
    public LocalDisk(
            Path root,
            String cluster,
            String host,
            LongSupplier spareBytes,
            LongSupplier ledgerBytes,
            LongSupplier copyBytes)
            throws IOException {
        this.spareBytes = spareBytes;
        this.ledgerBytes = ledgerBytes;
        this.copyBytes = copyBytes;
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
        this.probe = new DiskProbe(directory);
        this.device = Hashing.murmur3_128()
                .hashUnencodedChars(host + " " + Files.getAttribute(directory, "unix:dev"))
                .asLong();
    }

    /** Returns the size of the images that an earlier process has left. */
    public static long imageBytesUnder(Path root) throws IOException {
        if (Files.notExists(root)) {
            return 0;
        }
        try (Stream<Path> files = Files.walk(root)) {
            return files.filter(file -> file.endsWith(IMAGE))
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        }
    }

    @Override
    public Set<Integer> partitionsAtStart() {
        return partitionsAtStart;
    }

    @Override
    public Folder folderOf(int partition) {
        return new LocalFolder(directory.resolve(Integer.toString(partition)), this::requireRoom);
    }

    @Override
    public Space space() {
        return new Space(device, spareBytes.getAsLong(), ledgerBytes.getAsLong(), copyBytes.getAsLong());
    }

    @Override
    public CompletableFuture<Void> probe(int bytes) {
        return probe.sync(bytes);
    }

    @Override
    public boolean hasHungCall() {
        return DiskCalls.OF_PROCESS.isAnyHung();
    }

    /** Tells whether the last {@link #probe} has failed, as on a disk that has turned read-only. */
    public boolean isRefusingWrites() {
        return probe.isRefused();
    }

    private void requireRoom() throws IOException {
        if (spareBytes.getAsLong() <= 0) {
            throw new IOException("The rest of the disk that holds " + directory + " is for the ledgers");
        }
    }
}
