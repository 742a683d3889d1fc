package dev.windlass.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.cluster.Departure;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One process of a local node, and what can be told about its end.
 *
 * @param end completes when the process ends. It is obtained at the start, since later {@link Process#onExit} could wait for another
 *     process that has got the same id.
 * @param logStart where this process's part of the log begins
 */
record NodeProcess(Process process, CompletableFuture<?> end, List<String> command, Path log, long logStart) {
    /** Exit statuses from this one on mean a signal. A process with a lower status has ended by its own choice, and has logged why. */
    private static final int FIRST_SIGNAL_STATUS = 128;

    /** Matches the log line in which a node says why it stops. It need not be the last line, since other threads may log more. */
    private static final Pattern FAREWELL = Pattern.compile("(?:^windlass| Stopping this node): (.*)");

    static NodeProcess start(List<String> command, Path log) throws IOException {
        long logStart = Files.exists(log) ? Files.size(log) : 0;
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(log.toFile()))
                .start();
        return new NodeProcess(process, process.onExit(), command, log, logStart);
    }

    void kill() {
        process.destroyForcibly();
        end.join();
    }

    boolean hasAskedForRestart() {
        return !process.isAlive() && process.exitValue() == Departure.START_AGAIN;
    }

    /** Tells whether it has ended by its own choice, and not to be started again. */
    boolean hasGivenUp() {
        return !process.isAlive() && process.exitValue() < FIRST_SIGNAL_STATUS && !hasAskedForRestart();
    }

    /** Says how a process that is no longer alive has ended. */
    String describeEnd() {
        String end = "ended with status " + process.exitValue() + ". Its log is " + log;
        return process.exitValue() < FIRST_SIGNAL_STATUS ? end + System.lineSeparator() + "  " + lastWords() : end;
    }

    private String lastWords() {
        try (InputStream in = Files.newInputStream(log)) {
            in.skipNBytes(logStart);
            String farewell = "";
            String last = "The log is empty";
            BufferedReader lines = new BufferedReader(new InputStreamReader(in, UTF_8));
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                Matcher said = FAREWELL.matcher(line);
                farewell = said.find() ? said.group(1) : farewell;
                last = line.isBlank() || line.startsWith("\t") ? last : line;
            }
            return farewell.isEmpty() ? last : farewell;
        } catch (IOException e) {
            return "The log cannot be read: " + e;
        }
    }
}
