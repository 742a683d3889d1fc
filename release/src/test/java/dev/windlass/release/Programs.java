package dev.windlass.release;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** Runs programs, and keeps their output in a directory. */
record Programs(Path directory) {
    void unpackArchiveInto(Path folder) throws IOException {
        run(new ProcessBuilder("tar", "-xzf", System.getProperty("windlass.archive"), "--strip-components=1")
                .directory(folder.toFile()));
    }

    /** Waits for a successful end, and returns the standard output. */
    String run(ProcessBuilder command) throws IOException {
        Path out = Files.createTempFile(directory, "stdout", ".txt");
        Path err = Files.createTempFile(directory, "stderr", ".txt");
        Process process =
                command.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
        try {
            int status = process.onExit().orTimeout(5, TimeUnit.MINUTES).join().exitValue();
            assertThat(status).as(Files.readString(err)).isZero();
            return Files.readString(out);
        } finally {
            process.destroyForcibly();
        }
    }
}
