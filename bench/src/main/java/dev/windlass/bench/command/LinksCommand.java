package dev.windlass.bench.command;

import static dev.windlass.bench.command.TrafficOptions.require;

import dev.windlass.bench.run.LinksBenchmark;
import dev.windlass.bench.run.Run;
import java.util.function.LongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code windlass bench links}. */
@Command(name = "links", description = "Measures the disk for a distinct link, and reads of accounts' own links.")
public final class LinksCommand extends ManualClockCommand {
    @Option(names = "--samples", paramLabel = "N", description = "How many reads. Give 0 with --link-store off.")
    int samples = 2_000;

    @Override
    void execute(LongFunction<Run> runs) throws InterruptedException {
        Run run = runs.apply(0);
        require(!run.target().pids().isEmpty(), "the nodes must run on this machine: give --cluster in place of --url");
        new LinksBenchmark(run).run(inFlight, samples);
    }
}
