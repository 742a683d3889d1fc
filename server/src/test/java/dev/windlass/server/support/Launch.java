package dev.windlass.server.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** One run of {@code ./windlass}, with its output kept in files. Closing it sends SIGTERM and waits. */
public record Launch(Process process, Path stdout, Path stderr) implements AutoCloseable {
    public static final Path LAUNCHER = Path.of(System.getProperty("windlass.root"), "windlass");

    /** Runs the launcher in a directory, with a small heap. */
    public static Launch start(Path directory, Object... arguments) throws IOException {
        return startThrough(LAUNCHER, directory, arguments);
    }

    public static Launch startThrough(Path launcher, Path directory, Object... arguments) throws IOException {
        return startWith(Map.of(), launcher, directory, arguments);
    }

    public static Launch startWith(Map<String, String> environment, Path launcher, Path directory, Object... arguments)
            throws IOException {
        List<String> command = new ArrayList<>(List.of(launcher.toString()));
        for (Object argument : arguments) {
            command.addAll(
                    argument instanceof List<?> list
                            ? list.stream().map(Object::toString).toList()
                            : List.of(argument.toString()));
        }
        Path stdout = Files.createTempFile(directory, "stdout", ".txt");
        Path stderr = Files.createTempFile(directory, "stderr", ".txt");
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectOutput(stdout.toFile())
                .redirectError(stderr.toFile());
        builder.environment().put("WINDLASS_JAVA_OPTS", "-Xmx768m -XX:ActiveProcessorCount=2");
        builder.environment().putAll(environment);
        return new Launch(builder.start(), stdout, stderr);
    }

    /** Waits for a successful end, and returns the standard output. */
    public String output() throws IOException {
        assertThat(exitStatus()).as(Files.readString(stderr)).isZero();
        return Files.readString(stdout);
    }

    /** Waits for a failure, and returns its message. */
    public String failure() throws IOException {
        assertThat(exitStatus()).isNotZero();
        assertThat(stdout).isEmptyFile();
        assertThat(stderr).content().doesNotContain("\tat ");
        return Files.readString(stderr);
    }

    @Override
    public void close() {
        process.destroy();
        exitStatus();
    }

    private int exitStatus() {
        try {
            return process.onExit().orTimeout(5, TimeUnit.MINUTES).join().exitValue();
        } finally {
            process.toHandle().destroy();
        }
    }
}
