package dev.windlass.bench.command;

import dev.windlass.bench.peer.ProcessPeer;
import dev.windlass.bench.peer.UnionFindPeer;
import dev.windlass.bench.run.ManualBenchmark;
import dev.windlass.bench.run.Run;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code windlass bench manual}. */
@Command(
        name = "manual",
        description = "Times one window at a time on the manual clock, beside a one-thread union-find.")
public final class ManualCommand extends ManualClockCommand {
    /**
     * Saves the time and memory of the one-thread union-find, by amounts that were not measured. It is off because that
     * comparison is what this benchmark is for. Turn it on when only the engine's own time is wanted. See
     * journal/decisions/loop/cost-of-a-window.md.
     */
    @Option(
            names = "--no-union-find",
            description = "Leaves the union-find out of the comparison. Answers are still checked.")
    boolean noUnionFind;

    @Option(names = "--peer", paramLabel = "PROGRAM", description = "Also times this program, such as peers/flink.")
    @Nullable
    List<Path> programs;

    @Override
    void execute(LongFunction<Run> runs) throws IOException, InterruptedException {
        Run run = runs.apply(0);
        List<ManualBenchmark.PeerStarter> peers = new ArrayList<>();
        if (!noUnionFind) {
            long accountLimit = run.plan().traffic().indexLimit();
            TrafficOptions.require(
                    accountLimit <= UnionFindPeer.MAX_ACCOUNTS,
                    "too many accounts for the union-find: add --no-union-find");
            peers.add(() -> new UnionFindPeer(accountLimit));
        }
        if (programs != null) {
            programs.forEach(program -> peers.add(() -> new ProcessPeer(program)));
        }
        new ManualBenchmark(run, inFlight).run(peers);
    }
}
