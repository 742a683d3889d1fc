package dev.windlass.bench.desk;

import dev.windlass.bench.check.Digest;
import dev.windlass.bench.check.IntegerLabels;
import dev.windlass.bench.http.BodyReader;
import dev.windlass.bench.http.RequestFailure;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A command as a user runs it, through the launcher. */
public record Windlass(List<String> arguments) {
    /** What was made of the standard output, and the standard error. */
    public record Result<T>(T output, String errors) {}

    public Windlass(String... arguments) {
        this(List.of(arguments));
    }

    public static String launcher() throws IOException {
        String launcher = System.getProperty("windlass.launcher");
        if (launcher == null) {
            throw new IOException("only 'windlass bench' can start a cluster or a command; otherwise give --url");
        }
        return launcher;
    }

    /** Runs a command that prints labels of integer ids under a header. */
    public static Digest labels(String... arguments) throws InterruptedException {
        return new Windlass(arguments)
                .run(out -> {
                    var _ = BodyReader.line(out);
                    return IntegerLabels.digest(out);
                })
                .output();
    }

    Windlass with(String... more) {
        return new Windlass(Stream.concat(arguments.stream(), Stream.of(more)).toList());
    }

    /** Starts the command, which the caller must end. */
    public Process start(Redirect errors) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                Stream.concat(Stream.of(launcher()), arguments.stream()).toList());
        // Those flags are for the nodes.
        builder.environment().remove("WINDLASS_JAVA_OPTS");
        return builder.redirectError(errors).start();
    }

    /** Runs to the end, and fails unless the command succeeds. */
    public <T> Result<T> run(BodyReader<T> reader) throws InterruptedException {
        try {
            Path errors = Files.createTempFile("windlass-bench-", ".txt");
            try {
                return run(reader, errors);
            } finally {
                Files.delete(errors);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private <T> Result<T> run(BodyReader<T> reader, Path errors) throws IOException, InterruptedException {
        Process process = start(Redirect.to(errors.toFile()));
        try (InputStream out = process.getInputStream()) {
            T output = reader.read(out);
            if (process.waitFor() != 0) {
                throw new RequestFailure("windlass " + String.join(" ", arguments) + ": " + Files.readString(errors));
            }
            return new Result<>(output, Files.readString(errors));
        } finally {
            process.destroy();
        }
    }
}
