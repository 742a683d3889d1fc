package dev.windlass.cluster.host;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the threads that serve lookups the lowest real-time priority while they are busy, if Linux lets this process do so. A lookup
 * wakes dozens of threads across the cluster, and an ordinary thread may wait milliseconds for a core even while other cores are
 * idle. The garbage collector's threads get the same priority, since lookups wait for each of its pauses.
 *
 * <p>A flood of lookups must not starve windows and heartbeats. So the threads become ordinary ones for a while whenever they take
 * more than half of the node's cores. The figures are in journal/decisions/reads/the-wait-for-a-core.md.
 */
public final class LookupPriority {
    private static final Logger LOG = LoggerFactory.getLogger(LookupPriority.class);

    private static final Predicate<String> SERVES_LOOKUPS =
            Pattern.compile("network-reads.*|resp-\\d.*").asMatchPredicate();
    private static final Predicate<String> STOPS_ALL =
            Pattern.compile("VM Thread|GC Thread#\\d+").asMatchPredicate();

    private static final long LOOK_MILLIS = 1_000;

    /**
     * The list of threads is read anew once in so many checks. Some threads start late, but reading the names of all takes a
     * millisecond or two.
     */
    private static final int LOOKS_PER_SEARCH = 5;

    /** After the threads have taken too much of the cores, they keep an ordinary priority for so many checks. */
    static final int LOOKS_OF_REST = 5;

    /**
     * After lookups have become few, the threads keep their priority for so many checks. Otherwise each new burst of lookups would
     * begin without it.
     */
    static final int LOOKS_OF_LULL = 30;

    /** Threads that use less of a core than this serve too few lookups to be worth a priority. */
    private static final double LEAST_BUSY_CORES = 0.1;

    private static final int ORDINARY = 0;
    private static final int OF_LOOKUPS = 1;

    /**
     * The priority of the watching thread. It is higher than that of lookups, so that it can still run and lower theirs during a
     * flood of lookups.
     */
    private static final int OF_WATCHER = 2;

    private static final int CALLING_THREAD = 0;

    /** A thread's name, the processor time that it has used so far, and its real-time priority or 0. */
    record Sample(int id, String name, long millis, int priority) {}

    /** The system's view of this process's threads. */
    interface Threads {
        List<Integer> ids();

        /** Returns nothing for a thread that has ended. */
        Optional<Sample> sample(int id);

        /** Sets a thread's real-time priority, or with 0 makes it ordinary. Returns whether the system allowed that. */
        boolean setPriority(int id, int priority);
    }

    private final Threads threads;
    private final int cores;
    private Map<Integer, Sample> watched = Map.of();
    private long looks;
    private long restsUntilLook;
    private long busyUntilLook;

    LookupPriority(Threads threads, int cores) {
        this.threads = threads;
        this.cores = cores;
    }

    /**
     * Starts a daemon thread that adjusts the priorities. A node with one core gets none, since real-time threads could take its
     * only core.
     */
    public static void start() {
        int cores = Runtime.getRuntime().availableProcessors();
        if (cores > 1 && LinuxThreads.areKnown()) {
            Thread.ofPlatform().name("lookup-priority").daemon().start(() -> watch(cores));
        }
    }

    private static void watch(int cores) {
        try {
            // Wait first, since linking the native functions would slow the node's start.
            Thread.sleep(LOOKS_PER_SEARCH * LOOK_MILLIS);
            LookupPriority priority = new LookupPriority(new LinuxThreads(), cores);
            if (!priority.threads.setPriority(CALLING_THREAD, OF_WATCHER)) {
                LOG.debug("This process may not use real-time priorities, so lookups get none");
                return;
            }
            for (long lookedAt = System.nanoTime(); ; ) {
                Thread.sleep(LOOK_MILLIS);
                long now = System.nanoTime();
                priority.look(TimeUnit.NANOSECONDS.toMillis(now - lookedAt));
                lookedAt = now;
            }
        } catch (InterruptedException _) {
            // Nothing interrupts this thread.
        }
    }

    /** Sets the priorities from the processor time that the threads have used in the {@code millis} since the last check. */
    void look(long millis) {
        Map<Integer, Sample> before = watched;
        watched = new HashMap<>();
        double lookupCores = 0;
        double allCores = 0;
        for (int id : looks++ % LOOKS_PER_SEARCH == 0 ? threads.ids() : before.keySet()) {
            Sample now = threads.sample(id).orElse(null);
            if (now != null && SERVES_LOOKUPS.or(STOPS_ALL).test(now.name)) {
                watched.put(id, now);
                double used = (double) (now.millis - before.getOrDefault(id, now).millis) / millis;
                lookupCores += SERVES_LOOKUPS.test(now.name) ? used : 0;
                allCores += used;
            }
        }
        if (allCores > cores / 2.0) {
            restsUntilLook = looks + LOOKS_OF_REST;
        }
        if (lookupCores >= LEAST_BUSY_CORES) {
            busyUntilLook = looks + LOOKS_OF_LULL;
        }
        int wanted = looks < busyUntilLook && looks >= restsUntilLook ? OF_LOOKUPS : ORDINARY;
        for (Sample thread : watched.values()) {
            // Leave a thread alone if an operator has given it a higher priority.
            if (thread.priority != wanted && thread.priority <= OF_LOOKUPS) {
                var _ = threads.setPriority(thread.id, wanted);
            }
        }
    }
}
