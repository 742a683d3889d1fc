package dev.windlass.bench.command;

import static dev.windlass.bench.command.TrafficOptions.require;

import dev.windlass.bench.desk.ClientDesk;
import dev.windlass.bench.desk.CommandDesk;
import dev.windlass.bench.desk.HttpDesk;
import dev.windlass.bench.load.Spelling;
import dev.windlass.bench.run.ReadsBenchmark;
import dev.windlass.bench.run.Run;
import dev.windlass.client.ClientOptions;
import dev.windlass.client.WindlassClient;
import dev.windlass.traffic.Workload;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code windlass bench reads}. */
@Command(
        name = "reads",
        description =
                "Times members, rankings, paths and exports through each interface, after a --preload and while"
                        + " --links arrive in each --window. The ingest stops with the reads, and must not need more than --windows.")
public final class ReadsCommand extends ManualClockCommand {
    private static final int MIN_PRELOAD = 1_000;

    /** A window of the preload that ends inside a cell leaves accounts out, which the reads could then pick. */
    private static final int CELL_ACCOUNTS = 16;

    @Option(names = "--samples", paramLabel = "N", description = "Reads of each kind through each interface.")
    int samples = 300;

    @Option(
            names = "--interval",
            paramLabel = "DURATION",
            defaultValue = "20ms",
            description = "From one read to the next.")
    Duration interval = Duration.ZERO;

    @Override
    void execute(LongFunction<Run> runs) throws InterruptedException {
        require(
                traffic.preload >= MIN_PRELOAD && samples > 0,
                "this needs --samples, and a --preload of " + MIN_PRELOAD + " or more");
        require(
                traffic.spelling == Spelling.INTEGER
                        && traffic.workload == Workload.PAYMENTS
                        && traffic.special.isEmpty(),
                "this needs plain payments with integer ids");
        int preloadLinks = traffic.preloadLinks == null ? traffic.links : traffic.preloadLinks;
        require(preloadLinks % CELL_ACCOUNTS == 0, "--preload-links must be a multiple of " + CELL_ACCOUNTS);
        Run run = runs.apply(prepareWallClock(runs.apply(0)));
        List<URI> nodes = run.target().urls();
        try (WindlassClient client = new WindlassClient(
                nodes, ClientOptions.defaults().withLogin(run.target().login()))) {
            new ReadsBenchmark(run, traffic.preload)
                    .run(
                            List.of(new HttpDesk(run.cluster()), new ClientDesk(client)),
                            new CommandDesk(nodes.getFirst()),
                            samples,
                            interval);
        }
    }
}
