package dev.windlass.bench.command;

import dev.windlass.bench.check.Digest;
import dev.windlass.bench.load.Plan;
import dev.windlass.bench.load.Share;
import dev.windlass.bench.run.Run;
import java.util.function.LongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code windlass bench export}. */
@Command(
        name = "export",
        description = "Prints WINDOW:ROWS:CHECKSUM for a share of the labels of a finished run, for 'verify'.")
public final class ExportCommand extends ClusterCommand {
    @Option(names = "--start", paramLabel = "MS", description = "When the run on the wall clock started.")
    long startMs;

    @Option(
            names = "--share",
            paramLabel = "I/N",
            defaultValue = "0/1",
            description = "Every share needs the same --url.")
    Share share = Share.ALL;

    @Override
    void execute(LongFunction<Run> runs) throws InterruptedException {
        Run run = runs.apply(startMs);
        for (Plan.Window window : run.witness().exported()) {
            Digest digest = run.witness().export(window, share);
            run.out().println(window.number() + ":" + digest.rows() + ":" + digest.checksum());
        }
    }
}
