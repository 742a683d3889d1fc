package dev.windlass.cluster.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** File operations whose effect survives a power cut once they have returned. */
public final class DurableFiles {
    private DurableFiles() {}

    /** Syncs one file, or the list of names in one directory. */
    public static void sync(Path path) throws IOException {
        try (var _ = DiskCalls.OF_PROCESS.begin();
                FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    /** Syncs a directory, all that is below it, and its name. Files that are deleted meanwhile are passed over. */
    public static void syncTree(Path root) throws IOException {
        syncBelow(root);
        sync(parentOf(root));
    }

    /** Creates a directory and any missing parents. */
    public static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            createDirectories(parentOf(directory));
            Files.createDirectories(directory);
            sync(parentOf(directory));
        }
    }

    /** Gives a file new contents. A crash leaves either the old contents or the new. */
    public static void replace(Path file, byte[] contents) throws IOException {
        Path draft = draftOf(file);
        try (var _ = DiskCalls.OF_PROCESS.begin()) {
            Files.write(draft, contents);
        }
        sync(draft);
        rename(draft, file);
    }

    /** Returns the file that a crash during {@link #replace} may leave behind. */
    public static Path draftOf(Path file) {
        return file.resolveSibling(file.getFileName() + ".tmp");
    }

    /** Renames a file or directory within its directory, in one step. */
    public static void rename(Path from, Path to) throws IOException {
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        sync(parentOf(to));
    }

    /** Removes a file, or a directory with all that is below it, if it is there. A crash may leave a part. */
    public static void deleteTree(Path root) throws IOException {
        if (Files.exists(root, LinkOption.NOFOLLOW_LINKS)) {
            deleteBelow(root);
            sync(parentOf(root));
        }
    }

    /** Removes all that it can of some trees, without a sync, and then throws the first failure. */
    public static void deleteTrees(List<Path> roots) throws IOException {
        IOException first = null;
        for (Path root : roots) {
            try {
                deleteBelow(root);
            } catch (IOException e) {
                first = first == null ? e : first;
            }
        }
        if (first != null) {
            throw first;
        }
    }

    /** Returns the entries of a directory, by name. */
    public static List<Path> list(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.sorted().toList();
        }
    }

    private static void syncBelow(Path path) throws IOException {
        try {
            if (Files.isDirectory(path)) {
                for (Path entry : list(path)) {
                    syncBelow(entry);
                }
            }
            sync(path);
        } catch (NoSuchFileException _) {
            // The file has just been deleted, so nothing is left to sync.
        }
    }

    private static void deleteBelow(Path path) throws IOException {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            deleteTrees(list(path));
        }
        Files.deleteIfExists(path);
    }

    private static Path parentOf(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }
}
