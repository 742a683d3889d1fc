package dev.windlass.cluster.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.slf4j.LoggerFactory;

/** Keeps what Windlass stores from the machine's other users, since it names every account. */
public final class OwnerOnly {
    private static final int UMASK = 0b000_111_111;
    private static final Set<PosixFilePermission> OF_OWNER = PosixFilePermissions.fromString("rwx------");

    private OwnerOnly() {}

    /**
     * Sets the umask, which covers every file and directory that this process creates from now on, also those of
     * libraries. Java has no call for it.
     */
    @SuppressWarnings("restricted") // The function takes and returns a number.
    public static void applyToProcess() {
        Linker linker = Linker.nativeLinker();
        var umask = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("umask"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
        try {
            var _ = (int) umask.invokeExact(UMASK);
        } catch (Throwable e) {
            throw new LinkageError("A native function cannot throw", e);
        }
    }

    /**
     * Closes a file or directory to others, if it is there. A directory of another owner, such as the root of a volume, cannot be
     * changed, so its entries are closed in its place.
     */
    public static void applyTo(Path path) throws IOException {
        try {
            Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
            if (permissions.retainAll(OF_OWNER)) {
                Files.setPosixFilePermissions(path, permissions);
            }
        } catch (NoSuchFileException _) {
            // It does not exist yet, and will be created for its owner only.
        } catch (FileSystemException refused) {
            if (Files.isDirectory(path) && Files.isReadable(path)) {
                for (Path entry : DurableFiles.list(path)) {
                    applyTo(entry);
                }
            } else {
                LoggerFactory.getLogger(OwnerOnly.class)
                        .warn("Other users may be able to read {}", refused.getMessage());
            }
        }
    }
}
