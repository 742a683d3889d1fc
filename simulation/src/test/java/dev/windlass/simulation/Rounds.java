package dev.windlass.simulation;

import static org.junit.platform.engine.discovery.DiscoverySelectors.selectMethod;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectPackage;

import dev.windlass.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.regex.Pattern;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.platform.engine.DiscoverySelector;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.LauncherDiscoveryRequest;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * Runs the simulated tests again on other seeds. Round 0 is the ordinary run, and in round R a test whose seed is S gets
 * the seed R * 1,000,000 + S. So a test needs no code of its own for this, and no two rounds share a seed.
 */
public final class Rounds {
    private static final String USAGE = "Usage: simulate --tests PATTERN FIRST LAST, or simulate --tests PATTERN ROUND";
    private static final long SEEDS_PER_ROUND = 1_000_000;
    private static final ScopedValue<Trial> CURRENT = ScopedValue.newInstance();

    private final Map<String, Tally> tallies = new ConcurrentSkipListMap<>();
    private final ReadWriteLock jvm = new ReentrantReadWriteLock();
    private final boolean replays;

    private record Tally(LongAdder runs, LongAdder nanos, Queue<Long> failedRounds) {}

    private Rounds(boolean replays) {
        this.replays = replays;
    }

    /** Returns the world for a test's seed in the current round. */
    public static World newWorld(long seed) {
        return CURRENT.isBound() ? CURRENT.get().newWorld(seed) : new World(seed);
    }

    public static void main(String[] args) {
        if (!String.join(" ", args).matches("\\S+ \\d{1,9}( \\d{1,9})?")) {
            System.err.println(USAGE);
            System.exit(2);
        }
        List<MethodSource> tests = find(Pattern.compile(args[0]));
        if (tests.isEmpty()) {
            System.err.println("No test's Class#method matches " + args[0]);
            System.exit(2);
        }
        Rounds rounds = new Rounds(args.length == 2);
        rounds.run(tests, Long.parseLong(args[1]), Long.parseLong(args[args.length - 1]));
        System.exit(rounds.report() ? 0 : 1);
    }

    private static List<MethodSource> find(Pattern pattern) {
        TestPlan plan = LauncherFactory.create().discover(request(selectPackage(Rounds.class.getPackageName())));
        return plan.getRoots().stream()
                .flatMap(root -> plan.getDescendants(root).stream())
                .flatMap(test -> test.getSource().stream())
                .filter(MethodSource.class::isInstance)
                .map(MethodSource.class::cast)
                .filter(test -> pattern.matcher(name(test)).find())
                .toList();
    }

    private static LauncherDiscoveryRequest request(DiscoverySelector selector) {
        return LauncherDiscoveryRequestBuilder.request().selectors(selector).build();
    }

    private static String name(MethodSource test) {
        return test.getJavaClass().getSimpleName() + "#" + test.getMethodName();
    }

    private void run(List<MethodSource> tests, long first, long last) {
        try (ExecutorService cores =
                Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
            for (long round = first; round <= last; round++) {
                for (MethodSource test : tests) {
                    cores.execute(new Trial(test, round));
                }
            }
        }
    }

    /** Prints a line for each test, and tells whether all passed. */
    private boolean report() {
        tallies.forEach((test, tally) -> System.out.printf(
                "%,7d runs %,6.0f s %,5d failed  %s%s%n",
                tally.runs.sum(),
                tally.nanos.sum() / 1e9,
                tally.failedRounds.size(),
                test,
                tally.failedRounds.isEmpty() ? "" : " in rounds " + tally.failedRounds));
        return tallies.values().stream().allMatch(tally -> tally.failedRounds.isEmpty());
    }

    /** All cases of one test in one round. */
    private final class Trial implements Runnable, TestExecutionListener {
        private final MethodSource test;
        private final long round;
        private final Tally tally;
        private final List<World> worlds = new ArrayList<>();
        private boolean reseeded;

        Trial(MethodSource test, long round) {
            this.test = test;
            this.round = round;
            this.tally = tallies.computeIfAbsent(
                    name(test), _ -> new Tally(new LongAdder(), new LongAdder(), new ConcurrentLinkedQueue<>()));
        }

        World newWorld(long seed) {
            World world = new World(round * SEEDS_PER_ROUND + seed);
            worlds.add(world);
            reseeded = true;
            return world;
        }

        @Override
        public void run() {
            // A test that has run without asking for a world would only do the same again.
            if (!tallies.containsKey(name(test))) {
                return;
            }
            LauncherDiscoveryRequest request = request(selectMethod(test.getJavaClass(), test.getJavaMethod()));
            Lock share = test.getJavaClass().isAnnotationPresent(Isolated.class) ? jvm.writeLock() : jvm.readLock();
            share.lock();
            try {
                long start = System.nanoTime();
                ScopedValue.where(CURRENT, this)
                        .run(() -> LauncherFactory.create().execute(request, this));
                tally.nanos.add(System.nanoTime() - start);
            } finally {
                share.unlock();
            }
            if (!reseeded && tally.failedRounds.isEmpty()) {
                tallies.remove(name(test));
            }
        }

        @Override
        public void executionFinished(TestIdentifier run, TestExecutionResult result) {
            if (run.isTest()) {
                tally.runs.increment();
            }
            if (result.getStatus() == TestExecutionResult.Status.FAILED) {
                tally.failedRounds.add(round);
                print(run, result.getThrowable().orElseThrow());
            }
            worlds.clear();
        }

        private void print(TestIdentifier run, Throwable failure) {
            String cause = String.valueOf(failure.getMessage()).split("\nFaults:", -1)[0];
            synchronized (Rounds.this) {
                System.out.printf(
                        "Round %d: %s %s: %s%n",
                        round, name(test), run.getDisplayName(), cause.replaceAll("\\s+", " "));
                if (replays) {
                    worlds.forEach(world -> System.out.println(world.runLog().lastLines(Integer.MAX_VALUE)));
                    failure.printStackTrace(System.out);
                }
            }
        }
    }
}
