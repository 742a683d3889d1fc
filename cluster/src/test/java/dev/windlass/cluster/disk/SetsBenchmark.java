package dev.windlass.cluster.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.api.Sets;
import dev.windlass.api.SetsSpec;
import dev.windlass.api.SetsView.Position;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.state.CarriedState;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Times one copy of one partition's link store on one thread. Nine in ten of its ends repeat any earlier one, which is the worst case for
 * merges. The arguments are an empty folder, the accounts, the ends in a window, and the windows.
 */
final class SetsBenchmark {
    private static final SetsSpec SETS = new SetsSpec("links");
    private static final byte[][] KINDS = {"card".getBytes(UTF_8), "device".getBytes(UTF_8), "transfer".getBytes(UTF_8)
    };
    private static final int PARTITIONS = 1_600;
    private static final int LOADING_WINDOWS = 100;
    private static final int ROUNDS = 4;
    private static final int READS = 5_000;
    private static final int SCAN_ENTRIES = 32_768;

    private final CarriedState state;
    private final int accounts;
    private final SplittableRandom random = new SplittableRandom(1);
    private long window = -1;
    private long distinct;
    private long addNanos;
    private long tidyNanos;
    private long mergeNanos;
    private long readNanos;
    private long mostBytes;

    private SetsBenchmark(Path folder, int accounts) {
        this.accounts = accounts;
        var job = new JobPlan(Schema.of(Long.class), List.of(), List.of(SETS, SETS.fences()));
        state = new CarriedState(
                job, 0, 1, new PagePool(1 << 16, Long.MAX_VALUE, Arena.ofAuto()), new LocalFolder(folder, () -> {}));
    }

    static void main(String[] arguments) {
        var store = new SetsBenchmark(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
        for (int count = 0; count < LOADING_WINDOWS; count++) {
            store.runWindow(3 * store.accounts / LOADING_WINDOWS, 0);
        }
        for (int round = 0; round < ROUNDS; round++) {
            store.measure(Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]) / ROUNDS);
        }
    }

    private void measure(int ends, int windows) {
        addNanos = tidyNanos = mergeNanos = readNanos = mostBytes = 0;
        int reads = Math.ceilDiv(READS, windows);
        for (int count = 0; count < windows; count++) {
            runWindow(ends, 0.9);
            readNanos +=
                    time(() -> random.ints(reads, 0, accounts).forEach(key -> read(Position.ofKey(key), key, 1_000)));
        }
        long all = (long) ends * windows;
        System.out.printf(
                "ns for an end: add %d, tidy %d, merge %d, scan %d. A key is read in %d us. At most %.1f bytes for a distinct end.%n",
                addNanos / all,
                tidyNanos / all,
                mergeNanos / all,
                time(this::scan) / distinct,
                readNanos / reads / windows / 1_000,
                (double) mostBytes / distinct);
    }

    private void runWindow(int ends, double repeats) {
        window++;
        long[] drawn = random.doubles(ends)
                .mapToLong(draw -> Keys.mix(draw < repeats ? random.nextLong(distinct) : distinct++) >>> 1)
                .toArray();
        addNanos += time(() -> add(drawn));
        tidyNanos += time(() -> {
            state.sets().forgetTimesBefore(window - 60);
            state.sets().deleteUnused();
            while (state.spill(window)) {}
        });
        mergeNanos += time(() -> {
            while (state.sets().wantsMerge(window, _ -> true) && state.sets().mergeSome(window, _ -> true)) {}
        });
        mostBytes = Math.max(mostBytes, state.sets().bytes());
    }

    private void add(long[] drawn) {
        state.enter(window, 0);
        Sets sets = state.sets(SETS);
        for (long end : drawn) {
            long time = 1_000 * window + random.nextInt(1_000);
            byte[] kind = KINDS[(int) (end % KINDS.length)];
            long neighbour = Keys.address(
                    (int) (end >>> 2 & 0xffff) % PARTITIONS, (int) (end >>> 10 & Integer.MAX_VALUE) % accounts);
            sets.add((int) (end >>> 33) % accounts, neighbour, time, time, kind, 0, kind.length);
        }
        var _ = state.changes();
    }

    private void scan() {
        Rows page = read(Position.START, Long.MAX_VALUE, SCAN_ENTRIES);
        while (page.size() == SCAN_ENTRIES) {
            page = read(Position.after(page, SCAN_ENTRIES - 1), Long.MAX_VALUE, SCAN_ENTRIES);
        }
    }

    private Rows read(Position from, long lastKey, int limit) {
        return state.read(window, view -> view.sets(SETS).read(from, lastKey, limit));
    }

    private static long time(Runnable work) {
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        work.run();
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
    }
}
