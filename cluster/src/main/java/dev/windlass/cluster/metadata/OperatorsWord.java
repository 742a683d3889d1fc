package dev.windlass.cluster.metadata;

import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.engine.EngineSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Empty files by which an operator lets the voters start without some of them, and accepts the loss of what only those have. An option
 * would stay in a configuration, and accept the next loss too.
 */
record OperatorsWord(Path root) {
    private static final String PREFIX = "start-without-node-";

    /**
     * Returns the command that creates these files, from within a data directory. Callers without a token see it, so it
     * names no full path.
     */
    String commandFor(List<Integer> absent) {
        return absent.stream()
                .map(voter -> root.getFileName() + "/" + PREFIX + voter)
                .collect(Collectors.joining(" ", "touch ", ""));
    }

    List<Integer> excused() {
        return IntStream.range(0, EngineSettings.MAX_VOTERS)
                .filter(voter -> Files.exists(root.resolve(PREFIX + voter)))
                .boxed()
                .toList();
    }

    /** Deletes the files, since the operator's permission holds for one start. */
    void spend() throws IOException {
        for (int voter : excused()) {
            Files.deleteIfExists(root.resolve(PREFIX + voter));
            DurableFiles.sync(root);
        }
    }
}
