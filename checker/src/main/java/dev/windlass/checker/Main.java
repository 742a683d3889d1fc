package dev.windlass.checker;

import dev.windlass.checker.faults.Scenario;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.HistoryFile;
import dev.windlass.checker.history.Run;
import dev.windlass.checker.record.ChangesTopic;
import dev.windlass.checker.record.Nodes;
import dev.windlass.checker.record.Recorder;
import dev.windlass.client.Login;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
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
        subcommands = LocalCommand.class,
        scope = ScopeType.INHERIT)
public final class Main {
    private static final Pattern DURATION = Pattern.compile("(\\d{1,9})(ms|s|m|h|d)");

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
                            description = "Every node's URL. Nodes that join or leave later are followed.")
                    List<URI> urls,
            @Option(names = "--history", paramLabel = "FILE", required = true, description = "A new file.") Path file,
            @Option(
                            names = "--sink-brokers",
                            paramLabel = "HOST:PORT",
                            description =
                                    "Also checks a sink that writes from window 0 to the topic 'changes', of three partitions.")
                    Optional<String> sinkBrokers,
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
            Optional<ChangesTopic> changes = sinkBrokers.map(brokers -> new ChangesTopic(brokers, history::add));
            Consumer<Event> overheard = event -> {
                history.add(event);
                changes.ifPresent(topic -> topic.overhear(event));
            };
            ChangesTopic.Load recording = () -> new Recorder(nodes, run, overheard, load.patience, load.usesWriters())
                    .record(load.linksPerSecond, !load.skipDenyList, load.retracts, null, () -> {
                        command.commandLine().getErr().println("The load has begun.");
                        Thread.sleep(load.duration);
                    });
            if (changes.isPresent()) {
                changes.get().recordDuring(recording, load.patience);
            } else {
                recording.run();
            }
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
