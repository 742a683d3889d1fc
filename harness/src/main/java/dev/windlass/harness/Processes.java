package dev.windlass.harness;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Starts, kills and pauses a cluster's nodes and the programs beside them. It signals no other process.
 *
 * <p>Each program has a number, which it keeps when it is started again. Its output goes to a log with its name.
 */
public final class Processes {
    private static final Duration EXIT_LIMIT = Duration.ofMinutes(1);
    private static final Duration POLL = Duration.ofMillis(50);

    /** How long a program may take to start. It is long enough for the {@code windlass} script to build the project first. */
    static final Duration START_LIMIT = Duration.ofMinutes(5);

    private record Program(List<String> command, String name) {}

    interface Condition {
        boolean holds() throws IOException;
    }

    private final Path logs;
    private final Map<String, String> environment = new ConcurrentHashMap<>();

    private final List<Program> programs = new CopyOnWriteArrayList<>();
    private final List<ProcessHandle> latest = new CopyOnWriteArrayList<>();

    /** The processes that this JVM started itself. Only their exit status can be learned. */
    private final Map<Integer, Process> children = new ConcurrentHashMap<>();

    private volatile List<String> wrapper = List.of();

    Processes(Path logs) {
        this.logs = logs;
    }

    /** Sets an environment variable for all processes that are started from now on. */
    void setVariable(String name, String value) {
        environment.put(name, value);
    }

    /** Puts a command, such as {@code taskset}, in front of all programs that are started from now on. */
    public void startThrough(List<String> wrapper) {
        this.wrapper = List.copyOf(wrapper);
    }

    /** Takes over a program that is running already, and returns its number. */
    synchronized int adopt(ProcessHandle process, List<String> command, String name) {
        programs.add(new Program(command, name));
        latest.add(process);
        return latest.size() - 1;
    }

    /** Starts a new program, and returns its number. */
    public synchronized int startNew(List<String> command, String name) throws IOException {
        return adopt(launch(programs.size(), new Program(command, name)), command, name);
    }

    /** Starts a program again, after it has ended. */
    public void start(int number) throws IOException {
        latest.set(number, launch(number, programs.get(number)));
    }

    /** Runs a program to its end without registering it, and throws unless its exit status is 0. */
    public void runToEnd(List<String> command, String name) throws IOException, InterruptedException {
        if (builder(command, name).start().waitFor() != 0) {
            throw new IOException(name + " failed: see " + logs);
        }
    }

    List<String> command(int number) {
        return programs.get(number).command();
    }

    public long pid(int number) {
        return latest.get(number).pid();
    }

    public boolean isAlive(int number) {
        return latest.get(number).isAlive();
    }

    /** Kills some processes. It sends SIGKILL to all before waiting for any, so that none has time to react to the others' deaths. */
    public void kill(List<Integer> victims) throws IOException, InterruptedException {
        victims.forEach(number -> latest.get(number).destroyForcibly());
        if (!await(EXIT_LIMIT, () -> victims.stream().noneMatch(this::isAlive))) {
            throw new IOException("processes " + victims + " outlived SIGKILL");
        }
    }

    public void pause(int number) throws IOException, InterruptedException {
        signal(number, "STOP");
    }

    public void resume(int number) throws IOException, InterruptedException {
        signal(number, "CONT");
    }

    /** Waits for a process that this JVM started, and returns its exit status, or nothing if it is still running after {@code limit}. */
    public OptionalInt awaitExit(int number, Duration limit) throws InterruptedException {
        Process child = Objects.requireNonNull(children.get(number));
        return child.waitFor(limit) ? OptionalInt.of(child.exitValue()) : OptionalInt.empty();
    }

    /** Waits until a program has logged some text that shows it to have started. */
    public void awaitLogged(String name, String text) throws IOException, InterruptedException {
        if (!await(START_LIMIT, () -> Files.readString(logOf(name), ISO_8859_1).contains(text))) {
            throw new IOException(name + " did not start: see " + logs);
        }
    }

    List<ProcessHandle> all() {
        return List.copyOf(latest);
    }

    /** Prepares a process whose output and errors go to the log of that name. */
    ProcessBuilder builder(List<String> command, String name) {
        var builder = new ProcessBuilder(command);
        builder.environment().putAll(environment);
        return builder.redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(logOf(name).toFile()));
    }

    /** Returns whether the condition came true within the limit. */
    static boolean await(Duration limit, Condition condition) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (!condition.holds()) {
            if (System.nanoTime() - startNanos > limit.toNanos()) {
                return false;
            }
            Thread.sleep(POLL);
        }
        return true;
    }

    /**
     * Waits for a process to end. It checks first that it is alive, since {@code onExit} could otherwise wait for another process
     * that has got the same id.
     */
    static void awaitEnd(ProcessHandle process) {
        if (process.isAlive()) {
            process.onExit().join();
        }
    }

    private void signal(int number, String name) throws IOException, InterruptedException {
        if (isAlive(number)) {
            String command = "kill -s " + name + " " + pid(number);
            if (builder(List.of("sh", "-c", command), "signals").start().waitFor() != 0 && isAlive(number)) {
                throw new IOException("'" + command + "' failed: see " + logs);
            }
        }
    }

    private ProcessHandle launch(int number, Program program) throws IOException {
        List<String> command = new ArrayList<>(wrapper);
        command.addAll(program.command());
        Process process = builder(command, program.name()).start();
        children.put(number, process);
        var _ = process.onExit().thenAccept(ended -> logExit(program, ended.exitValue()));
        return process.toHandle();
    }

    /** Appends a program's exit status to its log, since that is the only trace of a process that was killed from outside. */
    private void logExit(Program program, int status) {
        try {
            Files.writeString(logOf(program.name()), "Exit status " + status + "\n", StandardOpenOption.APPEND);
        } catch (NoSuchFileException _) {
            // The cluster was a temporary one, and has been deleted.
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path logOf(String name) {
        return logs.resolve(name + ".log");
    }
}
