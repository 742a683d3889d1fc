package dev.windlass.checker;

import dev.windlass.checker.history.HistoryFile;
import dev.windlass.checker.verify.Limits;
import dev.windlass.checker.verify.Report;
import dev.windlass.checker.verify.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of every command that judges a history. */
final class LimitOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command = CommandSpec.create();

    @Option(names = "--max-lag", paramLabel = "TIME", description = "Fail if a window's publish lag is longer.")
    private @Nullable Duration maxLag;

    @Option(names = "--max-verdict", paramLabel = "TIME", description = "Fail if a client waits longer for a verdict.")
    private @Nullable Duration maxVerdict;

    @Option(
            names = "--max-sink-lag",
            paramLabel = "TIME",
            description = "Fail if a published window takes longer to reach the sink's readers.")
    private Duration maxSinkLag = Duration.ofMinutes(3);

    @Option(
            names = "--clock-error",
            paramLabel = "TIME",
            description = "The cluster's time is known to be this close to the checker's: check early closes too.")
    private @Nullable Duration clockError;

    @Option(
            names = "--max-late-share",
            paramLabel = "SHARE",
            description = "Fail if a greater share of timely links is rejected.")
    private double maxLateShare = 0.01;

    @Option(names = "--min-links", paramLabel = "N", description = "Fail if fewer links were accepted.")
    private long minLinks = 10_000;

    @Option(names = "--min-windows", paramLabel = "N", description = "Fail if fewer windows passed under load.")
    private long minWindows = 3;

    @Option(names = "--min-faults", paramLabel = "N", description = "Fail if the history holds fewer faults.")
    private long minFaults;

    @Option(names = "--min-resizes", paramLabel = "N", description = "Fail if the cluster's nodes changed fewer times.")
    private long minResizes;

    /** Prints the report, and returns the exit code. */
    int verify(Path history, @Nullable Duration knownClockError) throws IOException {
        var limits = new Limits(
                maxLag,
                maxVerdict,
                maxSinkLag,
                clockError == null ? knownClockError : clockError,
                maxLateShare,
                minLinks,
                minWindows,
                minFaults,
                minResizes);
        Report report = Verifier.verify(HistoryFile.read(history), limits);
        command.commandLine().getOut().println(report);
        return report.passed() ? 0 : 1;
    }
}
