package dev.windlass.engine.coordinator;

import dev.windlass.engine.closing.Delays;
import dev.windlass.engine.protocol.SteadyClock;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The time that has certainly come. A node cannot see that its clock is wrong when it starts, but the cluster knows when it last
 * ran. So it takes the gap since then for a jump, which is believed only once it has lasted.
 */
final class LastedTime {
    /** Shorter gaps are ordinary restarts, and go unmentioned. */
    private static final long NOTABLE_GAP_MILLIS = Duration.ofMinutes(1).toMillis();

    /** No time zone is wrong by less. After a shorter gap, windows close at once. */
    private static final long SUSPECT_GAP_MILLIS = Duration.ofHours(1).toMillis();

    private static final int CLOCKS_TO_OUTVOTE_ONE = 3;

    /** So many clocks are seldom wrong together for longer, and windows must still be published within 90 s. */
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

    /** The lease is renewed by a doubtful clock too. The delays are not, while {@link #forbidsClosing}. */
    static long lastRunOf(Delays.@Nullable Saved saved, long aliveAt) {
        if (saved == null) {
            return aliveAt;
        }
        return saved.lastedTime() == 0 ? saved.clusterTime() : saved.lastedTime();
    }

    /** Reads the later time of a clock in doubt, so that a jump which the nodes have seen need not last twice. */
    void review() {
        roster.medianTime().ifPresent(time -> {
            clock.read(time);
            // Each node doubts the jumps since its own start, so a new term need not begin the wait again.
            if (!roster.isTimeInDoubt()) {
                clock.noteSteadyFor(uptimeOfMostVoters());
            }
        });
    }

    /** Only those count whose own clocks have reached the cluster's time, since the others do not vouch for it. */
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

    /** Returns a sentence that names the clock if the time is in doubt, or nothing. */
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
