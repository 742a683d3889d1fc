package dev.windlass.engine;

import java.time.Duration;
import java.util.function.Supplier;

/**
 * What an operator chooses. All nodes of a cluster have the same settings, apart from {@code memoryBytes}.
 *
 * @param nodes how many nodes the cluster was created with; the platform knows which it has now
 * @param partitions fixed when the cluster is created
 * @param window fixed when the cluster is created
 * @param maxRetryWait how long a due window waits for senders that are not named writers, not counting outages. The default sets no limit.
 * @param clock the clock that a new cluster starts on
 * @param keyRetention how long an idempotency key keeps its verdict
 * @param memoryBytes this node's heap beyond its fixed needs, from which its buffers are sized
 * @param allowances the rest, which may change at any moment, so keep no copy
 */
public record EngineSettings(
        int nodes,
        int partitions,
        Duration window,
        Duration maxRetryWait,
        ClockMode clock,
        Duration keyRetention,
        long memoryBytes,
        Supplier<Allowances> allowances) {

    public static final int MAX_VOTERS = 5;
    public static final int DEFAULT_FUTURE_WINDOWS = 8;
    public static final int DEFAULT_MAX_SUPERSTEPS = 1_000_000;
    public static final Duration DEFAULT_KEY_RETENTION = Duration.ofHours(1);

    /** A window stops waiting for plain senders sooner than this anyway, so the default shortens no wait. */
    public static final Duration DEFAULT_MAX_RETRY_WAIT = Duration.ofSeconds(90);

    /** The highest window number. Later windows take no input and never close, so that sums of window numbers cannot overflow. */
    public static final long LAST_WINDOW = Long.MAX_VALUE / 4;

    private static final int MIN_DEFAULT_KEPT_WINDOWS = 1_440;

    public EngineSettings {
        require(nodes >= 1, "A cluster needs at least one node");
        require(partitions >= 1 && partitions <= 65_536, "A cluster has 1 to 65,536 partitions");
        require(window.toMillis() >= 1, "A window lasts at least 1 ms");
        require(
                !maxRetryWait.isNegative() && maxRetryWait.compareTo(DEFAULT_MAX_RETRY_WAIT) <= 0,
                "A window waits for retries from 0 to 90 s. A sender that needs longer must be a named writer");
    }

    /** Makes settings that never change. */
    public EngineSettings(
            int nodes,
            int partitions,
            Duration window,
            Duration grace,
            Duration maxRetryWait,
            ClockMode clock,
            int futureWindows,
            long keptWindows,
            long keptInputWindows,
            Duration keyRetention,
            int maxSupersteps,
            long memoryBytes) {
        this(
                nodes,
                partitions,
                window,
                maxRetryWait,
                clock,
                keyRetention,
                memoryBytes,
                new Allowances(grace, futureWindows, maxSupersteps, new Keeping(keptWindows, keptInputWindows)));
    }

    /** Returns how long after its end a window stays open on the wall clock. */
    public Duration grace() {
        return allowances.get().grace();
    }

    /** Returns how many windows past the current one take input. */
    public int futureWindows() {
        return allowances.get().futureWindows();
    }

    /** Returns how many of the latest windows can be read. */
    public long keptWindows() {
        return allowances.get().kept().windows();
    }

    /** Returns how many of the latest windows keep their raw input. */
    public long keptInputWindows() {
        return allowances.get().kept().linkWindows();
    }

    /** Returns the limit on a loop's supersteps. A loop that needs more fails. */
    public int maxSupersteps() {
        return allowances.get().maxSupersteps();
    }

    /** Returns the defaults for everything but the arguments. */
    public static EngineSettings of(int nodes, Duration window, Duration grace, ClockMode clock) {
        long kept = defaultKeptWindows(window);
        return new EngineSettings(
                nodes,
                defaultPartitions(nodes, 1),
                window,
                grace,
                DEFAULT_MAX_RETRY_WAIT,
                clock,
                DEFAULT_FUTURE_WINDOWS,
                kept,
                kept,
                DEFAULT_KEY_RETENTION,
                DEFAULT_MAX_SUPERSTEPS,
                Runtime.getRuntime().maxMemory());
    }

    /**
     * Returns the default number of partitions. It is large enough that a dead node's partitions spread over many survivors, and
     * that each core has one, since a partition runs on one thread. It is small enough to keep the metadata small.
     */
    public static int defaultPartitions(int nodes, int coresOfEach) {
        return Math.max(Math.min(Math.max(8, coresOfEach) * nodes, 2_000), 3 * nodes);
    }

    /** Returns a day of windows, and never fewer than 1,440. */
    public static long defaultKeptWindows(Duration window) {
        return Math.max(
                MIN_DEFAULT_KEPT_WINDOWS, Math.ceilDiv(Duration.ofDays(1).toMillis(), Math.max(1, window.toMillis())));
    }

    /** Returns how many nodes, counted from node 0, vote on metadata and may coordinate. */
    public static int voters(int nodes) {
        return Math.min(nodes, MAX_VOTERS);
    }

    public long windowOf(long time) {
        return Math.floorDiv(time, window.toMillis());
    }

    /** Returns a window's first millisecond, or the nearest long to it. */
    public long startOf(long windowNumber) {
        long length = window.toMillis();
        if (windowNumber > Long.MAX_VALUE / length) {
            return Long.MAX_VALUE;
        }
        return windowNumber < Long.MIN_VALUE / length ? Long.MIN_VALUE : windowNumber * length;
    }

    static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
