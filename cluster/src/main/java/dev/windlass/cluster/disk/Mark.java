package dev.windlass.cluster.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A number kept as the name of an empty file, where it changes in one step and has no bytes that could be damaged. */
public final class Mark {
    private final Path directory;
    private final String prefix;
    private @Nullable Path file;
    private volatile long value;

    public Mark(Path directory, String name) {
        this.directory = directory;
        this.prefix = name + ".";
    }

    /** Reads the number, which is 0 if its file is missing. Call it before any other method. */
    public synchronized void load() throws IOException {
        file = null;
        long found = 0;
        Pattern names = Pattern.compile(Pattern.quote(prefix) + "[0-7][0-9a-f]{15}");
        for (Path entry : DurableFiles.list(directory)) {
            String entryName = entry.getFileName().toString();
            if (names.matcher(entryName).matches()) {
                file = entry;
                found = Long.parseLong(entryName.substring(prefix.length()), 16);
            }
        }
        value = found;
    }

    public synchronized boolean exists() {
        return file != null;
    }

    public synchronized Optional<Path> file() {
        return Optional.ofNullable(file);
    }

    public Path directory() {
        return directory;
    }

    public long get() {
        return value;
    }

    /** Changes the number. Until the directory has been synced, a power cut may bring back an earlier one. */
    public synchronized void set(long newValue) throws IOException {
        Path newFile = directory.resolve(prefix + HexFormat.of().toHexDigits(newValue));
        if (file == null) {
            Files.createFile(newFile);
        } else {
            Files.move(file, newFile, StandardCopyOption.ATOMIC_MOVE);
        }
        file = newFile;
        value = newValue;
    }
}
