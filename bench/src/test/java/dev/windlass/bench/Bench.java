package dev.windlass.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.ports.Exits;
import dev.windlass.ports.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs {@code windlass bench}, which fails on any wrong count, lookup or label. */
final class Bench {
    private static final int MAX_NODES = 16;
    private static final String PROGRESS_FILE = "err";

    private Bench() {}

    /** Runs the benchmark, and has every window's labels exported and checked too. */
    static String run(Path scratch, String arguments) throws IOException, InterruptedException {
        return runAsGiven(scratch, arguments + " --export-every 1");
    }

    /** Waits for a successful end, and returns the report. */
    static String runAsGiven(Path scratch, String arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(System.getProperty("windlass.root") + "/windlass", "bench"));
        command.addAll(List.of(arguments.split(" ")));
        command.addAll(List.of("--scratch", scratch.toString()));
        command.addAll(List.of("--port", Integer.toString(FreePorts.forNodes(MAX_NODES))));
        Path out = scratch.resolve("out");
        Path err = scratch.resolve(PROGRESS_FILE);
        Process process = new ProcessBuilder(command)
                .redirectOutput(out.toFile())
                .redirectError(err.toFile())
                .start();
        try {
            int status = process.waitFor();
            assertThat(status).as(Files.readString(err)).isZero();
            return Files.readString(out);
        } finally {
            process.destroy();
            Exits.await(process);
        }
    }

    /** Returns what the last run in that folder wrote to standard error. */
    static String progressIn(Path scratch) throws IOException {
        return Files.readString(scratch.resolve(PROGRESS_FILE));
    }
}
