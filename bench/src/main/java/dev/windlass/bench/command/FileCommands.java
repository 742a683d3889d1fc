package dev.windlass.bench.command;

import static dev.windlass.bench.command.TrafficOptions.require;

import dev.windlass.bench.load.Plan;
import dev.windlass.bench.load.Spelling;
import dev.windlass.bench.run.FileBenchmarks;
import dev.windlass.bench.run.Run;
import dev.windlass.traffic.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.function.LongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The benchmarks of the commands that read a file. */
public final class FileCommands {
    private FileCommands() {}

    @Command(
            name = "ingest",
            description = "Times 'windlass ingest' of the windows as one CSV file, after any preload.")
    public static final class Ingest extends ManualClockCommand {
        @Option(names = "--dates", description = "Writes the times in RFC 3339.")
        boolean dates;

        @Option(names = "--gzip", description = "Compresses the file.")
        boolean gzip;

        @Override
        void execute(LongFunction<Run> runs) throws IOException, InterruptedException {
            FileBenchmarks.ingest(runs.apply(0), inFlight, new FileBenchmarks.Form(dates, gzip), newCluster.scratch);
        }
    }

    @Command(name = "replay", description = "Times 'windlass ingest' of your own file, in windows of --window.")
    public static final class Replay extends ManualClockCommand {
        @Parameters(paramLabel = "FILE", description = "Rows that start with two integer ids, without a header.")
        Path file = Path.of("");

        @Override
        void execute(LongFunction<Run> runs) throws IOException, InterruptedException {
            require(traffic.preload == 0, "a replay needs an empty cluster");
            FileBenchmarks.replay(runs.apply(0), file);
        }
    }

    @Command(name = "components", description = "Times 'windlass components' on a generated file.")
    public static final class Components implements Callable<Integer> {
        private static final int REPEATS = 5;
        private static final long MINUTE_MS = 60_000;

        @Spec
        CommandSpec spec = CommandSpec.create();

        @Option(names = "--rows", paramLabel = "N", description = "Links in the file.")
        int rows = 100;

        @Override
        public Integer call() throws IOException, InterruptedException {
            Plan plan = Plan.of(Workload.PAYMENTS.traffic(1, 1, rows), Spelling.INTEGER, MINUTE_MS, 0);
            FileBenchmarks.components(
                    plan,
                    REPEATS,
                    Path.of(System.getProperty("java.io.tmpdir")),
                    spec.commandLine().getOut());
            return 0;
        }
    }
}
