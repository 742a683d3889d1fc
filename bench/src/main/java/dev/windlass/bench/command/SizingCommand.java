package dev.windlass.bench.command;

import static dev.windlass.bench.command.TrafficOptions.require;

import dev.windlass.bench.run.Run;
import dev.windlass.bench.run.SizingBenchmark;
import java.util.function.LongFunction;
import picocli.CommandLine.Command;

/** {@code windlass bench sizing}. */
@Command(name = "sizing", description = "Measures the memory and disk that an account and a kept link take.")
public final class SizingCommand extends ManualClockCommand {
    @Override
    void execute(LongFunction<Run> runs) throws InterruptedException {
        Run run = runs.apply(0);
        require(run.target().dataDirectories().size() > 3, "this needs four or more nodes on this machine");
        require(
                traffic.preload == 0 && run.plan().measured().size() > 1,
                "this needs two or more --windows, and no --preload");
        new SizingBenchmark(run, inFlight).run();
    }
}
