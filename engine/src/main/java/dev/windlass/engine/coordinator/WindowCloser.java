package dev.windlass.engine.coordinator;

import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import java.util.List;
import java.util.Set;

/**
 * Closes windows on the wall clock. A request is <em>owed</em> a window if it was sent, or queued behind one that was sent,
 * before that window was due.
 *
 * <ol>
 *   <li>A window's age is the time since its end in which ingest was up. It is due once its age reaches the grace.
 *   <li>A due window stays open until the {@linkplain Delays#lastArrival last request} that may be owed it has arrived, and
 *       every node that is present has then confirmed that it has dealt with all that had arrived.
 *   <li>A queue is waited for only as long as the cluster may have {@linkplain Delays#behindMillis set it back}.
 *   <li>A window whose age reaches the bound closes in any case, unless a client holds it.
 * </ol>
 */
final class WindowCloser {
    /** Leaves 5 s for publishing, of the 90 s that are promised. */
    private static final long BOUND_MILLIS = 85_000;

    /** What the first open window waits for. */
    private sealed interface State {}

    /** Its grace, or a client's hold. */
    private record NotDue() implements State {}

    /** Ingest to come back. */
    private record IngestDown() implements State {}

    /** Requests that have been delayed. */
    private record AwaitingRetries() implements State {}

    /** The nodes to answer the directive with that sequence. Only the windows before {@code below} were ready then. */
    private record Confirming(long sequence, long below, long retryWaitMillis) implements State {}

    private final NodeContext node;
    private final EngineSettings settings;
    private final Roster roster;
    private final Herald herald;
    private final Delays delays;
    private final Attendance attendance;
    private final long graceMillis;
    private final long boundMillis;
    private State state = new IngestDown();
    private long now;
    private long clusterTime;

    /** The last moment at which something other than the wait for retries kept the window from being published. */
    private long blockedAt;

    /** Goes on from a control record, once the cluster's time is known. */
    WindowCloser(NodeContext node, Roster roster, Herald herald, Control control, Coordinator.Succession succession) {
        Delays.Saved saved =
                control.delays() == null ? Delays.Saved.beginningAt(herald.clusterTime()) : control.delays();
        this.node = node;
        this.settings = node.settings();
        this.roster = roster;
        this.herald = herald;
        this.delays = new Delays(saved);
        this.attendance = new Attendance(node, roster, herald, succession.ports(), delays, saved);
        this.graceMillis = settings.grace().toMillis();
        this.boundMillis = Math.max(BOUND_MILLIS, graceMillis + Absence.LIMIT_MILLIS);
        this.now = saved.now();
        this.clusterTime = saved.clusterTime();
        this.blockedAt = attendance.now();
        delays.noteOutage(now, attendance.now());
        attendance.notePredecessor(succession.predecessor(), succession.predecessorHeardAt());
        roster.nodes().forEach(other -> roster.live(other).ifPresent(report -> noteReport(other, report, control)));
    }

    /** Returns the first window that would not be due at a time even if nothing had failed. */
    static long dueBelow(Control control, EngineSettings settings, long clusterTime) {
        return Math.min(
                settings.windowOf(clusterTime - settings.grace().toMillis()),
                control.holds().firstHeld());
    }

    void noteReport(int sender, Report report, Control control) {
        attendance.noteReport(sender, report, control.watermark().firstOpen(), state instanceof IngestDown);
    }

    Delays.Saved save() {
        return delays.save(now, clusterTime);
    }

    /** Returns the control record with every window closed that may be now. Called several times a second. */
    Control advance(Control control) {
        long firstOpen = control.watermark().firstOpen();
        Set<Integer> present = attendance.review(firstOpen);
        List<Report.Delayed> reported = reportsOf(present);
        if (!observe(control.plan(), firstOpen, present, reported)) {
            return stay(control, new IngestDown());
        }
        long due = Math.min(agedBelow(graceMillis), control.holds().firstHeld());
        if (due <= firstOpen) {
            return stay(control, new NotDue());
        }
        long overdue = Math.clamp(agedBelow(boundMillis), firstOpen, due);
        long ready = firstAwaitingRetries(overdue, due);
        if (ready == overdue) {
            state = new AwaitingRetries();
        } else if (!(state instanceof Confirming asked) || asked.below() <= overdue) {
            state = new Confirming(herald.probe(), ready, now - blockedAt);
        } else {
            long confirmed = present.stream()
                    .mapToLong(other -> confirmedBelow(other, asked.sequence()))
                    .reduce(Math.min(ready, asked.below()), Math::min);
            if (confirmed > overdue) {
                return close(control, confirmed, asked.retryWaitMillis());
            }
        }
        return overdue > firstOpen ? close(control, overdue, now - blockedAt) : control;
    }

    /** Says why a window is open although its grace is over. */
    String reasonToWait() {
        List<Integer> absent = delays.away()
                .filter(absence -> now < absence.lastSign() + Absence.LIMIT_MILLIS)
                .map(Absence::node)
                .limit(20)
                .toList();
        return switch (state) {
            case NotDue _, IngestDown _ -> "for the grace that passed while ingest was down";
            case Confirming _ -> "for batches that are waiting in a node, or that one was too busy to read";
            case AwaitingRetries _ ->
                absent.isEmpty()
                        ? "for clients to send the batches that an outage or push-back has delayed"
                        : "for clients to retry what they sent to the silent nodes " + absent;
        };
    }

    /** Brings the delays up to the present, and tells whether ingest is up. */
    private boolean observe(Plan plan, long firstOpen, Set<Integer> present, List<Report.Delayed> reported) {
        long before = now;
        now = attendance.now();
        clusterTime = herald.clusterTime();
        boolean up = present.contains(node.id())
                && roster.all(plan, report -> report.input().accepting());
        if (!up) {
            delays.noteOutage(before, now);
        }
        if (!roster.all(plan, report -> report.loop().ready())
                || !plan.members().stream().allMatch(member -> present.contains(member.node()))) {
            blockedAt = Math.max(blockedAt, now);
        }
        delays.forget(firstOpen, timeOf(firstOpen + 1), now, roster.lineup());
        delays.notePassed(before, now, reported.stream().anyMatch(Report.Delayed::any), boundMillis);
        long behind = delays.behindMillis();
        long firstQueued = behind == 0 ? Report.Delayed.NONE : agedBelow(graceMillis + behind);
        reported.stream()
                .mapToLong(delayed -> Math.min(delayed.refusedWindow(), Math.max(delayed.queuedWindow(), firstQueued)))
                .filter(window -> window != Report.Delayed.NONE)
                .min()
                .ifPresent(window -> delays.noteSighting(Math.max(window, firstOpen), now + 1));
        return up;
    }

    /** Searches by bisection, since a long outage leaves any number of windows due. */
    private long firstAwaitingRetries(long from, long below) {
        long low = from;
        long high = below;
        while (low < high) {
            long window = low + (high - low) / 2;
            long end = timeOf(window + 1);
            if (delays.lastArrival(window, end, end + graceMillis, now) > now) {
                high = window;
            } else {
                low = window + 1;
            }
        }
        return low;
    }

    /** Waiting also for what arrives after the question would close no window for as long as any node is busy. */
    private long confirmedBelow(int other, long sequence) {
        return roster.live(other)
                .filter(report -> report.echo() >= sequence)
                .map(report -> report.input().delayed().firstPendingBefore(sequence))
                .orElse(Long.MIN_VALUE);
    }

    private Control stay(Control control, State next) {
        state = next;
        blockedAt = Math.max(blockedAt, now);
        return control;
    }

    private Control close(Control control, long below, long retryWaitMillis) {
        if (below <= control.watermark().firstOpen() || below > dueBelow(control, settings, clusterTime)) {
            throw new IllegalStateException("Window " + (below - 1) + " is closed already, not due or held");
        }
        return control.withWatermark(control.watermark()
                .with(new Watermark.Closing(below, Commit.BY_WALL_CLOCK, clusterTime, Math.max(0, retryWaitMillis))));
    }

    private List<Report.Delayed> reportsOf(Set<Integer> nodes) {
        return nodes.stream()
                .flatMap(other -> roster.live(other).stream())
                .map(report -> report.input().delayed())
                .toList();
    }

    /** Returns the first window that is younger than an age. */
    private long agedBelow(long ageMillis) {
        return settings.windowOf(clusterTime - (now - delays.upSince(now, ageMillis)));
    }

    /** Returns a window's start on the line of the delays. */
    private long timeOf(long window) {
        return now - (clusterTime - settings.startOf(window));
    }
}
