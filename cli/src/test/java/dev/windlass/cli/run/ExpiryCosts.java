package dev.windlass.cli.run;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import dev.windlass.cluster.disk.LocalFolder;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.contraction.removal.Expiry;
import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.link.LinkRows;
import dev.windlass.engine.local.LocalRunner;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Times expiries of a few links in a random graph of mean degree 3, in one thread, and checks the count of rings against a union-find. See
 * journal/decisions/state/finding-what-expires.md.
 *
 * <pre>ExpiryCosts LINKS LINKS_PER_EXPIRY EXPIRIES EMPTY_FOLDER</pre>
 */
final class ExpiryCosts {
    private static final long WINDOW_MILLIS = 1_000;
    private static final int PERIOD_WINDOWS = 10_000;
    private static final long PERIOD_MILLIS = PERIOD_WINDOWS * WINDOW_MILLIS;
    private static final int LINKS_PER_WINDOW = 1_000_000;
    private static final int LINKS_PER_INPUT = 10_000;

    private final int links;
    private final int accounts;
    private final LocalRunner runner;

    private ExpiryCosts(int links, LocalRunner runner) {
        this.links = links;
        this.accounts = links / 3 * 2;
        this.runner = runner;
    }

    /** Each expiry's links get a period of time of their own, and all other links are in the period after those. */
    public static void main(String[] words) {
        int links = Integer.parseInt(words[0]);
        int each = Integer.parseInt(words[1]);
        int expiries = Integer.parseInt(words[2]);
        JobPlan plan = JobPlan.of(
                new Contraction(),
                Map.of(Expiry.AGES, "%2A=" + (expiries + 1) * PERIOD_MILLIS, Expiry.EVERY, "" + PERIOD_MILLIS));
        LocalRunner.Options options = LocalRunner.Options.defaults()
                .withPartitions(8)
                .withThreads(1)
                .withWindowMillis(WINDOW_MILLIS)
                .withKeptWindows(2);
        try (LocalRunner runner = new LocalRunner(
                plan, options, partition -> new LocalFolder(Path.of(words[3], "partition-" + partition)))) {
            ExpiryCosts costs = new ExpiryCosts(links, runner);
            for (int period = 0; period <= expiries; period++) {
                costs.load(period, period * each, period == expiries ? links : (period + 1) * each);
            }
            for (int number = 1; number <= expiries; number++) {
                costs.expire(expiries + 1 + number, number, number * each);
            }
        }
    }

    private void load(int period, int from, int to) {
        long window = (long) period * PERIOD_WINDOWS;
        for (int first = from; first < to; first += LINKS_PER_WINDOW, window++) {
            List<Rows> input = new ArrayList<>();
            for (int link = first; link < Math.min(to, first + LINKS_PER_WINDOW); link++) {
                if ((link - first) % LINKS_PER_INPUT == 0) {
                    input.add(new Rows(LinkRows.WIDTH));
                }
                LinkRows.add(input.getLast(), endOf(link, 0), endOf(link, 1), window * WINDOW_MILLIS);
            }
            var _ = runner.run(window, input);
            runner.mergeSets();
        }
    }

    private void expire(int period, int number, int removed) {
        long window = (long) period * PERIOD_WINDOWS - 1;
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long supersteps = 0;
        do {
            supersteps += runner.run(window++, List.of()).supersteps();
        } while (new RetractionReader(runner.open(window - 1)).appliedInAll() < number);
        long millis = (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / 1_000_000;
        if (Contraction.reader(runner.open(window - 1)).components() != ringsWithout(removed)) {
            throw new AssertionError("The count of rings is wrong");
        }
        System.out.printf(Locale.ROOT, "expiry %d: %,d ms, %,d supersteps%n", number, millis, supersteps);
    }

    private long ringsWithout(int removed) {
        int[] parents = new int[accounts];
        Arrays.fill(parents, -1);
        long rings = 0;
        for (int link = 0; link < links; link++) {
            int[] roots = {endOf(link, 0), endOf(link, 1)};
            for (int side = 0; side < roots.length; side++) {
                if (parents[roots[side]] < 0) {
                    parents[roots[side]] = roots[side];
                    rings++;
                }
                for (; parents[roots[side]] != roots[side]; roots[side] = parents[roots[side]]) {
                    parents[roots[side]] = parents[parents[roots[side]]];
                }
            }
            if (link >= removed && roots[0] != roots[1]) {
                parents[roots[0]] = roots[1];
                rings--;
            }
        }
        return rings;
    }

    private int endOf(int link, int side) {
        return Math.floorMod(Keys.mix(2L * link + side + 1), accounts);
    }
}
