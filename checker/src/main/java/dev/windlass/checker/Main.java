package dev.windlass.checker;

import dev.windlass.checker.faults.Injector;
import dev.windlass.checker.faults.LocalCluster;
import dev.windlass.checker.faults.LocalKafka;
import dev.windlass.checker.faults.Scenario;
import dev.windlass.checker.history.HistoryFile;
import dev.windlass.checker.history.Run;
import dev.windlass.checker.record.Nodes;
import dev.windlass.checker.record.Recorder;
import dev.windlass.checker.record.Topic;
import dev.windlass.client.Login;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** The checker's commands. They exit with 0 for a pass, 1 for a violation, and 2 if the check could not be made. */
@Command(
        name = "windlass check",
        description = "Records what clients see while nodes fail, and checks it against each promise.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        scope = ScopeType.INHERIT)
public final class Main {
    private static final Pattern DURATION = Pattern.compile("(\\d{1,9})(ms|s|m|h|d)");

    private static final int PORTS_PER_NODE = 10;

    /** Local nodes read the checker's own clock, which the checker rounds and does not step. */
    private static final Duration LOCAL_CLOCK_ERROR = Duration.ofSeconds(1);

    @Spec
    private CommandSpec command = CommandSpec.create();

    public static void main(String[] arguments) {
        System.exit(commandLine().execute(arguments));
    }

    static CommandLine commandLine() {
        return new CommandLine(new Main())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Duration.class, Main::duration)
                .registerConverter(Scenario.class, name -> Scenario.valueOf(constantOf(name)))
                .registerConverter(Run.Clock.class, name -> Run.Clock.valueOf(constantOf(name)))
                .setExecutionExceptionHandler((failure, line, _) -> {
                    if (failure instanceof IOException || failure instanceof IllegalArgumentException) {
                        line.getErr().println("The check could not be made: " + failure);
                    } else {
                        failure.printStackTrace(line.getErr());
                    }
                    return 2;
                });
    }

    private static String constantOf(String word) {
        return word.toUpperCase(Locale.ROOT).replace('-', '_');
    }

    @Command(name = "local", description = "Starts a cluster here, loads it, injects faults and checks the history.")
    int local(
            @Parameters(
                            paramLabel = "SCENARIO",
                            description = "none, brief, mixed, disks, kill-every-window, pause-every-window,"
                                    + " lost-node or outage.")
                    Scenario scenario,
            @Option(
                            names = "--dir",
                            paramLabel = "DIR",
                            required = true,
                            description = "A new directory for data, logs and history.")
                    Path directory,
            @Option(names = "--nodes", paramLabel = "N", defaultValue = "5", description = "Node processes.")
                    int nodeCount,
            @Option(
                            names = "--port",
                            paramLabel = "N",
                            defaultValue = "7400",
                            description = "The cluster's first port.")
                    int port,
            @Option(
                            names = "--launcher",
                            paramLabel = "COMMAND",
                            defaultValue = "${sys:windlass.launcher:-windlass}",
                            description = "The windlass command.")
                    String launcher,
            @Option(names = "--secure", description = "Runs the cluster with TLS and tokens.") boolean secure,
            @Mixin LoadOptions load,
            @Mixin LimitOptions limits)
            throws IOException, InterruptedException {
        load.validate();
        if (nodeCount < 2 && scenario != Scenario.NONE) {
            throw new IllegalArgumentException("faults need --nodes of 2 or more");
        }
        if (secure && load.clock.usesKafka()) {
            throw new IllegalArgumentException("--secure cannot be combined with --clock kafka");
        }
        if (Files.exists(directory)) {
            throw new IOException(directory + " exists, and the checker damages only what it made itself");
        }
        Path file = directory.resolve("history.jsonl");
        List<String> start = List.of(
                launcher,
                "cluster",
                "--nodes=" + nodeCount,
                "--port=" + port,
                "--secure=" + secure,
                "--window=" + load.window.toMillis() + "ms",
                "--grace=" + load.grace.toMillis() + "ms",
                "--clock=" + load.clock.ofCluster());
        try (var cluster = new LocalCluster(start, directory.toAbsolutePath())) {
            Run run = load.run(cluster.urls());
            try (var history = new HistoryFile(file, run);
                    var nodes = new Nodes(run.urls(), load.timeout, cluster.login(), history::add)) {
                var faults = new Injector(
                        cluster,
                        nodes,
                        load.seed,
                        history::add,
                        command.commandLine().getErr(),
                        load.patience);
                var recorder = new Recorder(nodes, run, history::add, load.patience);
                if (load.clock.usesKafka()) {
                    var kafka = new LocalKafka(
                            cluster,
                            directory.toAbsolutePath(),
                            port + PORTS_PER_NODE * nodeCount + 1,
                            launcher,
                            load.grace);
                    try (var topic = new Topic(kafka.brokers(), run.traffic(), history::add)) {
                        List<Integer> sources = kafka.startSources();
                        recorder.record(
                                load.linksPerSecond,
                                !load.skipDenyList,
                                topic,
                                () -> scenario.runWithSources(faults, run.traffic(), load.duration, sources));
                    }
                } else {
                    recorder.record(
                            load.linksPerSecond,
                            !load.skipDenyList,
                            null,
                            () -> scenario.run(faults, run.traffic(), load.duration));
                }
            }
        }
        return limits.verify(file, LOCAL_CLOCK_ERROR);
    }

    @Command(
            name = "record",
            description = "Loads a running, empty cluster while you inject faults, and checks the history."
                    + " A secured one needs WINDLASS_TOKEN and WINDLASS_CA.")
    int record(
            @Option(
                            names = "--urls",
                            paramLabel = "URL",
                            required = true,
                            split = ",",
                            description = "Every node's URL.")
                    List<URI> urls,
            @Option(names = "--history", paramLabel = "FILE", required = true, description = "A new file.") Path file,
            @Mixin LoadOptions load,
            @Mixin LimitOptions limits)
            throws IOException, InterruptedException {
        load.validate();
        if (!urls.stream()
                .allMatch(url -> url.getHost() != null && url.toString().matches("https?://.*"))) {
            throw new IllegalArgumentException("each of --urls must look like http://HOST:PORT");
        }
        if (load.clock.usesKafka()) {
            throw new IllegalArgumentException("only 'local' can run with --clock kafka");
        }
        Run run = load.run(urls);
        try (var history = new HistoryFile(file, run);
                var nodes = new Nodes(urls, load.timeout, Login.fromEnvironment(), history::add)) {
            new Recorder(nodes, run, history::add, load.patience)
                    .record(load.linksPerSecond, !load.skipDenyList, null, () -> {
                        command.commandLine().getErr().println("The load has begun.");
                        Thread.sleep(load.duration);
                    });
        }
        return limits.verify(file, null);
    }

    @Command(name = "verify", description = "Checks a history that was recorded earlier.")
    int verify(@Parameters(paramLabel = "HISTORY") Path file, @Mixin LimitOptions limits) throws IOException {
        return limits.verify(file, null);
    }

    private static Duration duration(String text) {
        Matcher parts = DURATION.matcher(text);
        if (!parts.matches()) {
            throw new CommandLine.TypeConversionException("'" + text + "' is not a duration such as 500ms, 2s or 1m");
        }
        long amount = Long.parseLong(parts.group(1));
        return switch (parts.group(2)) {
            case "ms" -> Duration.ofMillis(amount);
            case "s" -> Duration.ofSeconds(amount);
            case "m" -> Duration.ofMinutes(amount);
            case "h" -> Duration.ofHours(amount);
            default -> Duration.ofDays(amount);
        };
    }
}
