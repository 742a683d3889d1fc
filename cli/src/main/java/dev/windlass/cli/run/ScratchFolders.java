package dev.windlass.cli.run;

import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.cluster.disk.LocalFolder;
import dev.windlass.engine.platform.Folder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntFunction;

/** A folder for each partition of a run inside this process. They are deleted when the process ends. */
record ScratchFolders(Path root) implements IntFunction<Folder> {
    static ScratchFolders create() throws IOException {
        Path parent = Path.of(System.getenv().getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir")));
        var folders = new ScratchFolders(Files.createTempDirectory(parent, "windlass-links-"));
        Runtime.getRuntime().addShutdownHook(new Thread(folders::delete));
        return folders;
    }

    @Override
    public Folder apply(int partition) {
        return new LocalFolder(root.resolve(Integer.toString(partition)));
    }

    private void delete() {
        try {
            DurableFiles.deleteTree(root);
        } catch (IOException | UncheckedIOException e) {
            System.err.println("Cannot delete " + root + ": " + e.getMessage());
        }
    }
}
