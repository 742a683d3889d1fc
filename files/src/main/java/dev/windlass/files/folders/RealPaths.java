package dev.windlass.files.folders;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Gives a file or folder one path, through whichever symbolic links it is reached. It asks the system once for each folder. */
final class RealPaths {
    private final Map<Path, Path> folders = new HashMap<>();

    /** Follows every link. A folder that does not exist keeps its name, below the real path of the one above it. */
    Path ofFolder(Path folder) {
        Path real = folders.get(folder);
        if (real == null) {
            try {
                real = Files.exists(folder) ? folder.toRealPath() : ofEntry(folder);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            folders.put(folder, real);
        }
        return real;
    }

    /** Follows the links above a file, but not the file's own, since a table's files may all be links into a cache. */
    Path ofEntry(Path file) {
        Path absolute = file.toAbsolutePath();
        Path parent = absolute.getParent();
        return parent == null
                ? absolute
                : ofFolder(parent).resolve(absolute.getFileName()).normalize();
    }
}
