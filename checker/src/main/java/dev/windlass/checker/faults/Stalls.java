package dev.windlass.checker.faults;

import dev.windlass.checker.faults.Injector.StalledException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Faults in single calls of a node that goes on running: calls to its disk that do not return, and connections that are reset. A
 * library that is preloaded into the nodes brings them about, so they need Linux and a C compiler.
 */
public final class Stalls {
    private static final long RESET_MS = 200;

    private final Injector faults;
    private final Path switches;

    Stalls(Injector faults) {
        this.faults = faults;
        this.switches =
                switchesIn(Objects.requireNonNull(faults.cluster().folder().getParent()));
    }

    /** Builds the library in a check's directory, and returns the words to put before the command that starts its cluster. */
    public static List<String> prepare(Path directory) throws IOException, InterruptedException {
        Path switches = Files.createDirectories(switchesIn(directory));
        Path source = directory.resolve("stalls.c");
        Path library = directory.resolve("stalls.so");
        try (InputStream text = Objects.requireNonNull(Stalls.class.getResourceAsStream("stalls.c"))) {
            Files.copy(text, source);
        }
        var compiler =
                new ProcessBuilder("cc", "-shared", "-fPIC", "-o", library.toString(), source.toString(), "-ldl");
        if (compiler.inheritIO().start().waitFor() != 0) {
            throw new IOException("cc could not build " + source);
        }
        return List.of("env", "LD_PRELOAD=" + library, "WINDLASS_STALLS=" + switches);
    }

    /**
     * Has one kind of a node's calls to its disk hang, until the status has named the node and the others have published without it.
     *
     * @param kind hung-reads, hung-growth or hung-syncs
     */
    void hang(String kind, int node) throws IOException, InterruptedException, StalledException {
        faults.awaitFullyReplicated();
        Path on = turnOn(kind, node);
        try {
            awaitMet(kind);
            int witness = faults.another(node);
            faults.say("excluded: "
                    + faults.await("the exclusion of hung node " + node, () -> faults.exclusionOf(node, witness)));
            faults.awaitWindowsWithout(List.of(node));
        } finally {
            Files.delete(on);
            faults.say("calls return on [" + node + "]");
        }
    }

    /** Resets every connection on which a node writes for a moment. Windows must go on. */
    void resetConnections(int node) throws IOException, InterruptedException, StalledException {
        Path on = turnOn("reset", node);
        try {
            awaitMet("reset");
            Thread.sleep(RESET_MS);
        } finally {
            Files.delete(on);
        }
        faults.awaitWindowsWithout(List.of());
    }

    private Path turnOn(String kind, int node) throws IOException {
        Files.deleteIfExists(met());
        faults.note(kind, List.of(node));
        return Files.createSymbolicLink(
                switches.resolve(kind + "-" + faults.cluster().processes().pid(node)),
                faults.cluster().data(node).toRealPath());
    }

    private void awaitMet(String kind) throws IOException, InterruptedException, StalledException {
        var _ = faults.await(
                "a call that meets " + kind, () -> Optional.of(met()).filter(Files::exists));
    }

    private Path met() {
        return switches.resolve("met");
    }

    private static Path switchesIn(Path directory) {
        return directory.resolve("stalls");
    }
}
