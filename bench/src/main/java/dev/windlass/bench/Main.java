package dev.windlass.bench;

import dev.windlass.bench.check.WrongAnswer;
import dev.windlass.bench.command.FileCommands;
import dev.windlass.bench.command.KafkaCommand;
import dev.windlass.bench.command.LinksCommand;
import dev.windlass.bench.command.LookupsCommand;
import dev.windlass.bench.command.ManualCommand;
import dev.windlass.bench.command.NearCommand;
import dev.windlass.bench.command.ReadsCommand;
import dev.windlass.bench.command.SizingCommand;
import dev.windlass.bench.command.TimelineCommand;
import dev.windlass.bench.command.WholeCommand;
import dev.windlass.bench.http.RequestFailure;
import dev.windlass.bench.load.Share;
import dev.windlass.bench.whole.Phase;
import dev.windlass.client.WindlassException;
import dev.windlass.traffic.Workload;
import java.io.IOException;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** {@code windlass bench}. Ends with status 1 after a wrong answer, a rejected link or any other failure. */
@Command(
        name = "windlass bench",
        description = "Times a cluster on seeded traffic, and checks its answers.",
        scope = ScopeType.INHERIT,
        showDefaultValues = true,
        sortOptions = false,
        usageHelpAutoWidth = true,
        subcommands = {
            WholeCommand.class,
            ManualCommand.class,
            TimelineCommand.class,
            LinksCommand.class,
            ReadsCommand.class,
            LookupsCommand.class,
            NearCommand.class,
            SizingCommand.class,
            FileCommands.Ingest.class,
            FileCommands.Replay.class,
            FileCommands.Components.class,
            KafkaCommand.class,
        })
public final class Main {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Prints this help.")
    boolean help;

    private Main() {}

    public static void main(String[] args) {
        System.exit(commandLine().execute(args));
    }

    static CommandLine commandLine() {
        return new CommandLine(new Main())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Duration.class, Main::duration)
                .registerConverter(Phase.class, Phase::parse)
                .registerConverter(Share.class, Share::parse)
                .registerConverter(
                        Workload.class,
                        name -> Workload.valueOf(name.toUpperCase(Locale.ROOT).replace('-', '_')))
                .setExecutionExceptionHandler((failure, command, parsed) -> {
                    command.getErr().println("windlass bench: " + explain(failure));
                    return 1;
                });
    }

    private static String explain(Exception failure) throws Exception {
        return switch (failure) {
            case WrongAnswer _, RequestFailure _, WindlassException _, IllegalArgumentException _ ->
                String.valueOf(failure.getMessage());
            case IOException _ -> failure.toString();
            default -> throw failure;
        };
    }

    private static Duration duration(String text) {
        try {
            return text.endsWith("ms")
                    ? Duration.ofMillis(Long.parseLong(text.substring(0, text.length() - 2)))
                    : Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
        } catch (NumberFormatException | DateTimeParseException e) {
            throw new TypeConversionException("'" + text + "' is not a duration such as 500ms, 6s or 1m");
        }
    }
}
