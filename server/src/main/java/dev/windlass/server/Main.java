package dev.windlass.server;

import dev.windlass.server.files.ComponentsCommand;
import dev.windlass.server.remote.ClockCommands;
import dev.windlass.server.remote.IngestCommand;
import dev.windlass.server.remote.ReadCommands;
import dev.windlass.server.remote.StatusCommand;
import dev.windlass.server.text.Durations;
import java.time.Duration;
import java.util.Objects;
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
        scope = ScopeType.INHERIT,
        subcommands = {
            ComponentsCommand.class,
            IngestCommand.class,
            StatusCommand.class,
            ReadCommands.Summary.class,
            ReadCommands.Account.class,
            ReadCommands.Members.class,
            ReadCommands.Top.class,
            ReadCommands.Path.class,
            ReadCommands.Labels.class,
            ReadCommands.Merges.class,
            ReadCommands.Links.class,
            ClockCommands.Watermark.class,
            ClockCommands.GoLive.class,
            CommandLine.HelpCommand.class,
        })
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(commandLine().execute(arguments));
    }

    /** Returns the parser for all commands. Any option may be a {@link Duration}. */
    public static CommandLine commandLine() {
        return new CommandLine(new Main())
                .registerConverter(Duration.class, converter(Durations::parse))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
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
        if (!(failure instanceof CommandFailure)) {
            throw failure;
        }
        command.getErr().println("windlass: " + failure.getMessage());
        return CommandLine.ExitCode.SOFTWARE;
    }

    /** Reads the version from the jar's manifest. */
    static final class Version implements IVersionProvider {
        @Override
        public String[] getVersion() {
            String version = Main.class.getPackage().getImplementationVersion();
            return new String[] {"windlass " + Objects.requireNonNullElse(version, "(not packaged)")};
        }
    }
}
