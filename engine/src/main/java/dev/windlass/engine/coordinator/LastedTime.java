package dev.windlass.engine.coordinator;

import dev.windlass.engine.closing.Delays;
import dev.windlass.engine.protocol.SteadyClock;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The latest time that is certainly past, even if clocks are wrong. A node cannot see that its clock is wrong when it
 * starts, but the cluster knows when it last ran. So it treats the gap since then as a jump of the clock, which it
 * believes only once the clock has kept the new time for a while.
 */
final class LastedTime {
    /** Shorter gaps are ordinary restarts, and go unmentioned. */
    private static final long NOTABLE_GAP_MILLIS = Duration.ofMinutes(1).toMillis();

    /**
     * From this gap since the last run on, the clock may be in the wrong time zone. After a shorter gap, windows close
     * at once.
     */
    private static final long SUSPECT_GAP_MILLIS = Duration.ofHours(1).toMillis();

    private static final int CLOCKS_TO_OUTVOTE_ONE = 3;

    /**
     * How long a cluster with many clocks doubts a gap. They are seldom wrong together for longer, and windows must
     * still be published within 90 s.
     */
    private static final long DOUBT_AMONG_MANY_MILLIS = Duration.ofMinutes(1).toMillis();

    private final Roster roster;
    private final SteadyClock clock;

    LastedTime(LongSupplier monotonicMillis, Roster roster, Control claimed, long clusterTime) {
        this.roster = roster;
        this.clock = new SteadyClock(monotonicMillis);
        clock.read(
                claimed.plan().epoch() == 0
                        ? clusterTime
                        : lastRunOf(claimed.open().delays(), claimed.office().aliveAt()));
    }

    /**
     * Returns when the cluster last ran. It prefers the time in the saved delays, which are not saved while
     * {@link #forbidsClosing}, since a doubtful clock still renews the lease.
     */
    static long lastRunOf(Delays.@Nullable Saved saved, long aliveAt) {
        if (saved == null) {
            return aliveAt;
        }
        return saved.lastedTime() == 0 ? saved.clusterTime() : saved.lastedTime();
    }

    /**
     * Reads the voters' median time, even if their clocks have just jumped, so that a jump which the nodes have waited
     * out need not be waited out here again.
     */
    void review() {
        roster.medianTime().ifPresent(time -> {
            clock.read(time);
            // Each node doubts its clock's jumps since its own start, so a new coordinator can count the voters' uptime
            // and need not begin the wait again.
            if (!roster.isTimeInDoubt()) {
                clock.noteSteadyFor(uptimeOfMostVoters());
            }
        });
    }

    /**
     * Returns for how long a majority of the voters has been running. Only voters whose own clocks have reached the
     * cluster's time count, since the others do not vouch for it.
     */
    private long uptimeOfMostVoters() {
        long earliest = roster.clusterTime().orElse(time()) - NOTABLE_GAP_MILLIS;
        int voters = roster.lineup().voters();
        long[] uptimes = IntStream.range(0, voters)
                .mapToLong(voter -> roster.live(voter)
                        .filter(report -> report.answer().wallMillis() >= earliest)
                        .map(report -> report.input().delayed().watchedMillis())
                        .orElse(0L))
                .sorted()
                .toArray();
        return uptimes[(voters - 1) / 2];
    }

    long time() {
        return clock.time();
    }

    /** Tells whether windows must wait, because a wrong clock would close them for good. */
    boolean forbidsClosing() {
        return roster.clusterTime().orElse(time()) - time() >= SUSPECT_GAP_MILLIS
                && (hasFewClocks() || uptimeOfMostVoters() < DOUBT_AMONG_MANY_MILLIS);
    }

    private boolean hasFewClocks() {
        return roster.lineup().voters() < CLOCKS_TO_OUTVOTE_ONE;
    }

    /** Returns a sentence that names the clock if it has jumped and may be wrong, or nothing. */
    String remark() {
        if (roster.isTimeInDoubt()) {
            return roster.nodes()
                    .mapToObj(this::remarkOnJumpOf)
                    .filter(remark -> !remark.isEmpty())
                    .findFirst()
                    .orElse("");
        }
        long gap = clock.jumpMillis();
        if (Math.abs(gap) < NOTABLE_GAP_MILLIS) {
            return "";
        }
        boolean waits = forbidsClosing();
        return gap < 0
                ? "The clock is %d s behind the cluster's last run. ".formatted(seconds(gap))
                : "The clock is %d s past the cluster's last run. Until that has lasted, for %s at most, no window %s. "
                        .formatted(
                                seconds(gap),
                                waits && !hasFewClocks() ? "a minute" : "five minutes",
                                waits ? "closes" : "expires early");
    }

    private String remarkOnJumpOf(int node) {
        long jump = roster.live(node)
                .map(report -> report.answer().clockJumpMillis())
                .orElse(0L);
        return jump == 0
                ? ""
                : "The clock of node %d has jumped %d s %s, and is followed only once that has lasted. "
                        .formatted(node, seconds(jump), jump > 0 ? "ahead" : "back");
    }

    private static long seconds(long millis) {
        return Math.round(Math.abs(millis) / 1e3);
    }
}
