package dev.windlass.cli;

import static java.util.Objects.requireNonNullElse;

import dev.windlass.cli.local.ClusterCommand;
import dev.windlass.cli.local.DemoCommand;
import dev.windlass.cli.remote.changes.ListCommands;
import dev.windlass.cli.remote.changes.RetractCommands;
import dev.windlass.cli.remote.changes.TagCommand;
import dev.windlass.cli.remote.ingest.IngestCommand;
import dev.windlass.cli.remote.kafka.KafkaCommand;
import dev.windlass.cli.remote.kafka.KafkaSinkCommand;
import dev.windlass.cli.remote.operations.BackupCommands;
import dev.windlass.cli.remote.operations.ClockCommands;
import dev.windlass.cli.remote.operations.ExportCommand;
import dev.windlass.cli.remote.operations.JobCommands;
import dev.windlass.cli.remote.operations.NodesCommands;
import dev.windlass.cli.remote.operations.StatusCommand;
import dev.windlass.cli.remote.operations.TokenCommands;
import dev.windlass.cli.remote.reads.LookupCommand;
import dev.windlass.cli.remote.reads.ReadCommands;
import dev.windlass.cli.remote.reads.SearchCommands;
import dev.windlass.cli.run.ComponentsCommand;
import dev.windlass.cli.run.RunCommand;
import dev.windlass.cluster.NodeAddress;
import dev.windlass.components.ComponentsJob;
import dev.windlass.server.Addresses;
import dev.windlass.server.node.NodeCommand;
import dev.windlass.server.node.Retention;
import dev.windlass.server.security.CredentialsCommand;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Durations;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.security.Security;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The {@code windlass} command. It exits with 0 on success, 1 on failure and 2 on wrong usage. */
@Command(
        name = "windlass",
        description = "A streaming dataflow engine that runs lockstep loops inside each window.",
        mixinStandardHelpOptions = true,
        versionProvider = Main.Version.class,
        scope = ScopeType.INHERIT)
public final class Main {
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            NodeCommand.class,
            ComponentsCommand.class,
            RunCommand.class,
            IngestCommand.class,
            KafkaCommand.class,
            KafkaSinkCommand.class,
            StatusCommand.class,
            NodesCommands.class,
            ReadCommands.Summary.class,
            ReadCommands.Account.class,
            ReadCommands.Members.class,
            ReadCommands.History.class,
            ReadCommands.Top.class,
            SearchCommands.Path.class,
            SearchCommands.Nearby.class,
            ReadCommands.Labels.class,
            ReadCommands.Merges.class,
            ReadCommands.Splits.class,
            ReadCommands.Links.class,
            ReadCommands.FullAccounts.class,
            ReadCommands.Busiest.class,
            TagCommand.class,
            RetractCommands.Retract.class,
            RetractCommands.Show.class,
            LookupCommand.class,
            ListCommands.Deny.class,
            ListCommands.All.class,
            ListCommands.One.class,
            ListCommands.Watch.class,
            ClockCommands.Watermark.class,
            ClockCommands.Replay.class,
            ClockCommands.GoLive.class,
            JobCommands.Cancel.class,
            JobCommands.Resume.class,
            BackupCommands.Backup.class,
            BackupCommands.Verify.class,
            BackupCommands.Restore.class,
            ExportCommand.class,
            CredentialsCommand.class,
            TokenCommands.class,
            CommandLine.HelpCommand.class);

    private Main() {}

    public static void main(String[] arguments) {
        // Exit if the main thread dies. Otherwise a node's other threads would keep it running, half started, after an
        // Error.
        Thread.currentThread().setUncaughtExceptionHandler((thread, error) -> {
            thread.getThreadGroup().uncaughtException(thread, error);
            System.exit(CommandLine.ExitCode.SOFTWARE);
        });
        // Cache a failed DNS lookup for 1 s instead of the JDK's 10 s. In Kubernetes a pod's name is missing for a
        // moment whenever it is replaced.
        Security.setProperty(
                "networkaddress.cache.negative.ttl", System.getProperty("sun.net.inetaddr.negative.ttl", "1"));
        System.exit(execute(arguments));
    }

    /**
     * Runs a command, and returns its exit code. It builds only that command's parser, since building all of them
     * would take longer than a read does.
     */
    public static int execute(String... arguments) {
        // Refuse an argument with U+FFFD. The JVM puts that for bytes that it cannot decode, so the command would act
        // on a different id.
        for (String argument : arguments) {
            if (argument.contains("\ufffd")) {
                System.err.println("windlass: an argument is not text in the locale's encoding, "
                        + System.getProperty("native.encoding")
                        + ". Write it in UTF-8, and set LC_ALL to a locale that has it");
                return CommandLine.ExitCode.USAGE;
            }
        }
        List<Class<?>> named = COMMANDS.stream()
                .filter(command -> arguments.length > 0 && command != CommandLine.HelpCommand.class)
                .filter(command -> command.getAnnotation(Command.class).name().equals(arguments[0]))
                .limit(1)
                .toList();
        return commandLine(named.isEmpty() ? COMMANDS : named).execute(arguments);
    }

    /** Returns the parser for all commands. */
    public static CommandLine commandLine() {
        return commandLine(COMMANDS);
    }

    private static CommandLine commandLine(List<Class<?>> commands) {
        CommandLine parser = new CommandLine(new Main());
        // Wrap each command in its own CommandLine. Given only the class, picocli would skip its model transformer.
        commands.forEach(command -> parser.addSubcommand(new CommandLine(command)));
        return parser.registerConverter(Duration.class, converter(Durations::parse))
                .registerConverter(ComponentsJob.class, converter(ComponentsJob::named))
                .registerConverter(NodeAddress.class, converter(Addresses::parseOrNone))
                .registerConverter(Retention.class, converter(Retention::parse))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                // Do not split -abc into short options. Otherwise an id such as -hub would ask for help, and the
                // command would end with 0.
                .setPosixClusteredShortOptionsAllowed(false)
                .setExecutionStrategy(parsed -> {
                    UnknownOptions.refuse(parsed);
                    return new CommandLine.RunLast().execute(parsed);
                })
                // Keep the original standard error. A node may redirect System.err to its log, but whoever started it
                // must still learn why it could not start.
                .setErr(new PrintWriter(System.err, true, System.err.charset()))
                .setParameterExceptionHandler(Main::reportUsage)
                .setExecutionExceptionHandler(Main::reportFailure);
    }

    private static <T> ITypeConverter<T> converter(Function<String, T> parser) {
        return text -> {
            try {
                return parser.apply(text);
            } catch (IllegalArgumentException e) {
                throw new TypeConversionException(e.getMessage());
            }
        };
    }

    private static int reportUsage(ParameterException mistake, String[] arguments) {
        CommandLine command = mistake.getCommandLine();
        command.getErr().println("windlass: " + mistake.getMessage());
        command.getErr().printf("See '%s --help'.%n", command.getCommandSpec().qualifiedName());
        return CommandLine.ExitCode.USAGE;
    }

    private static int reportFailure(Exception failure, CommandLine command, ParseResult parsed) throws Exception {
        Exception cause = failure instanceof UncheckedIOException unchecked
                ? requireNonNullElse(unchecked.getCause(), failure)
                : failure;
        String message = switch (cause) {
            // These exceptions have only the file's name as their message.
            case AccessDeniedException e -> e.getFile() + ": permission denied";
            case NoSuchFileException e -> e.getFile() + ": no such file or directory";
            case NotDirectoryException e -> e.getFile() + ": not a directory";
            case FileAlreadyExistsException e -> e.getFile() + ": a file is in the way";
            case CommandFailure _, IOException _ -> requireNonNullElse(cause.getMessage(), cause.toString());
            default -> throw failure;
        };
        command.getErr().println("windlass: " + message);
        return CommandLine.ExitCode.SOFTWARE;
    }

    /** Reads the version from the jar's manifest. */
    static final class Version implements IVersionProvider {
        @Override
        public String[] getVersion() {
            String version = Main.class.getPackage().getImplementationVersion();
            return new String[] {"windlass " + requireNonNullElse(version, "(not packaged)")};
        }
    }
}
