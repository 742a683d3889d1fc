package dev.windlass.bench.command;

import dev.windlass.bench.run.Run;
import java.util.function.LongFunction;
import picocli.CommandLine.Command;

/** {@code windlass bench preload}. */
@Command(
        name = "preload",
        description = "Loads --preload accounts and switches to the wall clock, ready for 'wall --start'.")
public final class PreloadCommand extends ClusterCommand {
    @Override
    void execute(LongFunction<Run> runs) throws InterruptedException {
        Run run = runs.apply(0);
        run.preload(inFlight);
        run.cluster().switchToWallClock();
    }
}
