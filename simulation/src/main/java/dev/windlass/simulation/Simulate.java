package dev.windlass.simulation;

import dev.windlass.simulation.random.RandomRun;
import dev.windlass.simulation.random.RandomRun.Totals;
import dev.windlass.simulation.workload.RetractedLinks;
import dev.windlass.simulation.world.SimulationFailure;
import dev.windlass.simulation.world.World;
import java.util.Arrays;
import java.util.Collection;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.LongStream;

/** The command that runs a range of seeds on all cores, or replays one seed and prints its whole log. */
public final class Simulate {
    private static final String USAGE =
            "Usage: simulate [--writers|--caps] FIRST LAST to run a range of seeds, or simulate [--writers|--caps] SEED to replay one";

    private final Collection<Long> failedSeeds = new ConcurrentSkipListSet<>();

    private final String option;

    private Simulate(String option) {
        this.option = option;
    }

    public static void main(String[] all) {
        boolean hasOption = all.length > 0 && all[0].matches("--writers|--caps");
        String[] args = Arrays.copyOfRange(all, hasOption ? 1 : 0, all.length);
        if (!String.join(" ", args).matches("\\d{1,18}( \\d{1,18})?")) {
            System.err.println(USAGE);
            System.exit(2);
        }
        long first = Long.parseLong(args[0]);
        Simulate command = new Simulate(hasOption ? all[0] : "");
        boolean passed = args.length == 1 ? command.replay(first) : command.runRange(first, Long.parseLong(args[1]));
        System.exit(passed ? 0 : 1);
    }

    private boolean replay(long seed) {
        World world = new World(seed);
        try {
            run(world, seed);
            return true;
        } catch (SimulationFailure e) {
            e.printStackTrace();
            return false;
        } finally {
            System.out.println(world.runLog().lastLines(Integer.MAX_VALUE));
            System.out.println("Trace hash " + world.traceHash());
        }
    }

    private boolean runRange(long first, long last) {
        long startNanos = System.nanoTime();
        Totals totals = LongStream.rangeClosed(first, last)
                .parallel()
                .mapToObj(this::runOne)
                .reduce(Totals.ZERO, Totals::plus);
        System.out.printf(
                "%,d seeds in %.0f s: %,d faults, %,d batches, %,d checked reads, %.1f simulated hours. %d failed: %s%n",
                last - first + 1,
                (System.nanoTime() - startNanos) / 1e9,
                totals.faults(),
                totals.batches(),
                totals.reads(),
                totals.simulatedMillis() / 3.6e6,
                failedSeeds.size(),
                failedSeeds);
        return failedSeeds.isEmpty();
    }

    private Totals run(World world, long seed) {
        RandomRun run = new RandomRun(world, /* withWriters= */ option.equals("--writers"));
        return option.equals("--caps") ? run.run(RetractedLinks.withBindingRules(seed)) : run.run();
    }

    private Totals runOne(long seed) {
        try {
            return run(new World(seed), seed);
        } catch (SimulationFailure e) {
            failedSeeds.add(seed);
            System.out.println(
                    String.valueOf(e.getMessage()).lines().findFirst().orElseThrow());
            return Totals.ZERO;
        }
    }
}
