package dev.windlass.engine.closing;

import static dev.windlass.engine.ingest.Outstanding.ANY_WINDOW;
import static dev.windlass.engine.ingest.Outstanding.DELAY_MILLIS;
import static dev.windlass.engine.protocol.Report.Delayed.NONE;
import static dev.windlass.engine.protocol.Retries.DETOUR_MILLIS;
import static dev.windlass.engine.protocol.Retries.RETRY_MILLIS;
import static dev.windlass.engine.protocol.Retries.TIMEOUT_MILLIS;

import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import dev.windlass.engine.protocol.TimeLimits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Closes windows on the wall clock. A request is <em>owed</em> a window if it was sent, or queued behind one that was
 * sent, before that window was due.
 *
 * <ol>
 *   <li>A window's age is the time since its end in which ingest was up. It is due once its age reaches the grace.
 *   <li>A due window stays open until the {@linkplain Delays#lastArrival last request} that may be owed it has
 *       arrived, and every node that is present has then confirmed that it has dealt with all that had begun to arrive.
 *       Any request may have gone to a node that is not present, however long that has been away.
 *   <li>A client's queue of batches may pause between its batches for as long as the grace, since a slower sender
 *       is late without any failure. It is waited for only as long as the cluster may have
 *       {@linkplain Queues set it back}.
 *   <li>The waiting ends at the <em>bound</em>, {@link TimeLimits#BOUND_MILLIS} after the window's end, which
 *       outages put off. A failover that is over within a client's time-out and retry is no outage for that purpose, or
 *       one after another would take a window past any bound for clients that may not exist.
 *   <li>Each pause of a node holds the loop up, so with many pauses, publishing needs more time than the bound
 *       leaves. But a paused node finds what was sent to it when it wakes. So from half the bound on, a window assumes
 *       that no request has moved on from a paused node without being seen there.
 *   <li>For a queue that is seen to be nearly that far behind, the bound is also put off by the {@link Arrears}.
 *       Repeats do not show one, since a sender may repeat its batches for as long as their window is open.
 *   <li>The waiting also ends once ingest has been up for the
 *       {@linkplain EngineSettings#maxRetryWait operator's limit} since the grace.
 *   <li>Whatever these say, no window closes that a named writer or a hold keeps open.
 * </ol>
 */
public final class WindowCloser {

    private static final long LEAST_GAP_MILLIS = 500;

    /** A client's backlog counts as still being sent for this long after each of its new batches. */
    private static final long MOVING_QUEUE_MILLIS = 2 * DETOUR_MILLIS;

    /**
     * A decision to close the windows before {@code below} at {@code clusterTime}. They have waited
     * {@code retryWaitMillis} for nothing but clients' retries.
     */
    public record Close(long below, long clusterTime, long retryWaitMillis) {}

    /** What the first open window waits for. */
    private sealed interface State {}

    /** The window waits for its grace to pass, or for a writer's mark. */
    private record NotDue() implements State {}

    /**
     * The window waits for ingest to come back. No coordinator has watched since {@code unwatchedSince}, so ingest may
     * turn out to have been up for some of that time.
     */
    private record IngestDown(long unwatchedSince) implements State {}

    /** The window waits for requests that have been delayed. */
    private record AwaitingRetries() implements State {}

    /**
     * The window waits for the nodes to {@linkplain #questions confirm} that they have dealt with all batches that had
     * begun to arrive.
     */
    private record Confirming() implements State {}

    private final NodeContext node;
    private final EngineSettings settings;
    private final Observer observer;
    private final Delays delays;
    private final AbsenceRecorder attendance;

    private final List<Report.Queued> newlyQueued = new ArrayList<>();
    private final Map<Integer, List<Report.Queued>> lastQueued = new HashMap<>();

    /**
     * The requests to the nodes to confirm that they have dealt with all batches that had begun to arrive. Each value
     * is the sequence number of the directive that asked, for the windows below its key. A window's request goes out as
     * soon as it awaits no retry, or it would wait for all that arrives until the earlier ones close.
     */
    private final NavigableMap<Long, Long> questions = new TreeMap<>();

    private State state;
    private long now;
    private long clusterTime;

    /**
     * Until when slow calls count as holding up a backlog. It allows time for a slow call's retry to be found slow too.
     */
    private long queueSlowedUntil = Long.MIN_VALUE;

    /** Read once for each {@link #advance}, since another thread may change the setting. */
    private long graceMillis;

    /** Goes on from what an earlier coordinator has saved, or from the {@link EarlySetback}. The cluster's time must be known. */
    public WindowCloser(NodeContext node, Observer observer, ClientPorts ports, Delays.Saved saved) {
        this.node = node;
        this.settings = node.settings();
        this.observer = observer;
        this.delays = new Delays(saved);
        this.attendance = new AbsenceRecorder(node, observer, ports, delays, saved);
        this.now = saved.now();
        this.clusterTime = saved.clusterTime();
        this.state = new IngestDown(now);
        delays.noteOutage(now, attendance.now());
    }

    /** Notes when this node last heard the previous coordinator. It must be called before any report is noted. */
    public void notePredecessor(int predecessor, long heardAt) {
        attendance.notePredecessor(predecessor, heardAt);
    }

    /** Has all the time until now count as an outage, even if the nodes have been taking input. */
    public void noteKeptFromClosing() {
        state = new IngestDown(Absence.NEVER);
    }

    public void noteReport(int sender, Report report, long firstOpen) {
        noteQueued(sender, report);
        attendance.noteReport(sender, report, firstOpen, state instanceof IngestDown);
    }

    /**
     * Collects the delayed batches in a node's report that are new. A batch stays in the reports for a while, and
     * counts only once.
     */
    private void noteQueued(int sender, Report report) {
        Report.Delayed delayed = report.input().delayed();
        List<Report.Queued> known = Objects.requireNonNullElse(lastQueued.put(sender, delayed.queued()), List.of());
        delayed.queued().stream().filter(batch -> !known.contains(batch)).forEach(newlyQueued::add);
    }

    public Delays.Saved save(long lastedTime) {
        return delays.save(now, clusterTime, lastedTime);
    }

    /** Returns the windows that may be closed now, if any, in order. Called several times a second. */
    public List<Close> advance(Plan plan, long published, long firstOpen, long firstHeld, Relief relief) {
        long before = now;
        graceMillis = settings.grace().toMillis();
        clusterTime = observer.clusterTime();
        attendance.keepUpWith(clusterTime);
        now = attendance.now();
        BitSet present = attendance.review(firstOpen);
        boolean up = observeIngest(plan, present, before);
        attendance.reviewClosedPorts(present, up);
        observeClients(present, firstOpen, before, relief);
        if (timeOf(firstOpen) - timeOf(published + 1) < DETOUR_MILLIS) {
            delays.queues().arrears().noteKeepingUp(timeOf(published + 1));
        }
        if (!up) {
            return stay(state instanceof IngestDown ? state : new IngestDown(Absence.NEVER));
        }
        long maxWaitMillis = maxRetryWaitMillis(present);
        long waitedOut = maxWaitMillis < EngineSettings.DEFAULT_MAX_RETRY_WAIT.toMillis()
                ? endedBy(delays.upSince(now, maxWaitMillis) - graceMillis)
                : firstOpen;
        long due = Math.min(Math.max(endedBy(delays.upSince(now, graceMillis)), waitedOut), firstHeld);
        if (due <= firstOpen) {
            return stay(new NotDue());
        }
        long atBound = firstWithinBound();
        long overdue = Math.clamp(Math.max(atBound, waitedOut), firstOpen, due);
        long ready = firstAwaitingRetries(overdue, due, unrecordedDetourMillis());
        state = overdue == due ? new NotDue() : ready == overdue ? new AwaitingRetries() : new Confirming();
        askFor(overdue, ready);
        long below = overdue;
        for (var question : questions.entrySet()) {
            below = Math.clamp(confirmedBelow(present, question.getValue()), below, question.getKey());
            if (below < question.getKey()) {
                break;
            }
        }
        return below > firstOpen ? close(firstOpen, firstHeld, below) : List.of();
    }

    private long firstWithinBound() {
        long forAnybody = endedBy(delays.upSince(now, boundMillis(), DETOUR_MILLIS));
        long forQueues = endedBy(Math.min(delays.upSince(now, boundMillis()), now - longestSetbackMillis()));
        return Math.min(forAnybody, Math.max(forQueues, delays.queues().firstReachedAfter(this::nearBoundOf)));
    }

    private long nearBoundOf(long window) {
        return timeOf(window + 1) + boundMillis() - DETOUR_MILLIS;
    }

    /**
     * Returns the longest {@code maxRetryWait} of the present nodes, since any node, this one too, may have been
     * started with the wrong setting.
     */
    private long maxRetryWaitMillis(BitSet present) {
        return present.stream()
                .mapToLong(other -> observer.live(other)
                        .map(report -> report.input().delayed().maxWaitMillis())
                        .orElse(0L))
                .reduce(settings.maxRetryWait().toMillis(), Math::max);
    }

    /**
     * Makes sure that the nodes have been asked to confirm these windows, and drops the {@link #questions} about any
     * others.
     */
    private void askFor(long from, long below) {
        Map.Entry<Long, Long> covering = questions.ceilingEntry(below);
        questions.keySet().removeIf(askedBelow -> askedBelow <= from || askedBelow >= below);
        if (from < below) {
            questions.put(below, covering == null ? observer.probe() : covering.getValue());
        }
    }

    /** Tells whether a request that was sent by the cluster time {@code sentBy} may still be trying absent nodes. */
    public boolean mayStillDetour(long sentBy) {
        long ageMillis = observer.clusterTime() - sentBy;
        // A time in the future means that the clock was set back. Do not wait until the clock reaches it again.
        return ageMillis > 0 && delays.lastArrivalPastAll(attendance.now() - ageMillis) > attendance.now();
    }

    /** Says why a window is open although its grace is over. */
    public String reasonToWait() {
        List<Integer> absent = delays.away().map(Absence::node).limit(20).toList();
        return switch (state) {
            case NotDue _, IngestDown _ -> "for the grace that passed while ingest was down";
            case Confirming _ -> "for batches that are waiting in a node, or that one was too busy to read";
            case AwaitingRetries _ ->
                absent.isEmpty()
                        ? "for clients to send the batches that an outage or push-back has delayed"
                        : "for clients to retry what they sent to the absent nodes " + absent;
        };
    }

    /** Tells whether ingest is up. */
    private boolean observeIngest(Plan plan, BitSet present, long before) {
        List<Report> members = observer.allCurrent(plan).orElse(List.of());
        boolean up = present.get(node.id())
                && !members.isEmpty()
                && members.stream().allMatch(report -> report.input().accepting());
        if (!up) {
            delays.noteOutage(before, now);
        } else if (state instanceof IngestDown(long unwatchedSince) && unwatchedSince < now) {
            long acceptingMillis = members.stream()
                    .mapToLong(report -> report.input().acceptingMillis())
                    .reduce(now - unwatchedSince, Math::min);
            delays.endOutageAt(now - acceptingMillis);
        }
        if (up && state instanceof AwaitingRetries && couldPublish(plan, members, present)) {
            delays.retryWaits().add(settings.windowOf(clusterTime - graceMillis), now - before);
        }
        return up;
    }

    private static boolean couldPublish(Plan plan, List<Report> members, BitSet present) {
        return members.stream().allMatch(report -> report.loop().ready())
                && plan.members().stream().allMatch(member -> present.get(member.node()));
    }

    /** Brings the delays up to the present, by what the nodes see of their clients. */
    private void observeClients(BitSet present, long firstOpen, long before, Relief relief) {
        // Also take delayed batches from reports that nodes sent unasked. Those are no sign of life, but they can end
        // the wait for a call.
        present.stream().forEach(other -> observer.live(other).ifPresent(report -> noteQueued(other, report)));
        List<Report.Delayed> seen = present.stream()
                .mapToObj(observer::live)
                .flatMap(Optional::stream)
                .map(report -> report.input().delayed())
                .filter(delayed -> !delayed.isCalm() || delayed.refusedWindow() != NONE)
                .toList();
        Queues queues = delays.queues();
        long keptOut = firstKeptOut(seen, firstOpen, relief);
        chargeArrears(seen, keptOut != NONE, firstOpen, before);
        chargeSetback(queues, seen, before);
        if (keptOut != NONE) {
            queues.noteHead(keptOut, now);
        }
        boolean isFull = seen.stream().anyMatch(Report.Delayed::pushesBack);
        // A call is reported as slow only after a second, but its sender has lost all its time, up to the time-out.
        long leastSetbackMillis = seen.stream().anyMatch(Report.Delayed::holdsUp) ? TIMEOUT_MILLIS + DELAY_MILLIS : 0;
        queues.noteHeads(newlyQueued, now, isFull ? gapWhenFullMillis() : gapMillis(), leastSetbackMillis);
        newlyQueued.clear();
        // A node may send clients elsewhere for hours. That keeps a window open only while those clients may include
        // one whose request was in time for it.
        long behindMillis = queues.setbackMillis() + delays.longOutageMillis(timeOf(firstOpen + 1));
        long firstOwed = settings.windowOf(clusterTime - graceMillis - behindMillis - RETRY_MILLIS);
        for (Report.Delayed delayed : seen) {
            long retried = Math.min(delayed.refusedWindow(), Math.max(delayed.divertedWindow(), firstOwed));
            if (retried != NONE) {
                delays.noteSighting(Math.max(retried, firstOpen), now + 1);
            }
        }
        delays.forget(firstOpen, timeOf(firstOpen + 1), now);
    }

    /**
     * Returns the first window for whose batches the cluster has no room, while it is short of a resource or recovers
     * from an outage. At other times the sender itself may have filled the room. It returns none if the shortage needs
     * an overdue window to close, since waiting would then only prolong it.
     */
    private long firstKeptOut(List<Report.Delayed> seen, long firstOpen, Relief relief) {
        long atBound = endedBy(now - boundMillis());
        if (seen.stream()
                .anyMatch(delayed -> delayed.knowsShortage() && relief.firstWindow(delayed.lacksStorage()) < atBound)) {
            return NONE;
        }
        boolean isRecovering = delays.queues().arrears().isRecovering();
        return seen.stream()
                .filter(delayed -> isRecovering || delayed.knowsShortage())
                .flatMap(delayed -> Stream.ofNullable(delayed.windowWithoutRoom()))
                .mapToLong(window -> Math.max(window, firstOpen))
                .reduce(NONE, Math::min);
    }

    private void chargeArrears(List<Report.Delayed> seen, boolean keepsOut, long firstOpen, long before) {
        Arrears arrears = delays.queues().arrears();
        boolean delaysClients = seen.stream().anyMatch(delayed -> delayed.holdsUp() || delayed.pushesBack());
        if (delaysClients) {
            arrears.noteNeeded(now);
        }
        boolean isShort = keepsOut && seen.stream().anyMatch(Report.Delayed::knowsShortage);
        long lostMillis = isShort ? now - before : delays.outageMillisSince(before);
        // Note trouble only for failures, shortages and long outages. A handover is an outage too, but a brief one that
        // a sender's own load can cause.
        if (isShort
                || (delaysClients && arrears.isRecovering())
                || delays.hasRecentFailure(now)
                || (lostMillis > 0 && arrears.millis() + lostMillis >= DETOUR_MILLIS)) {
            arrears.noteTrouble(now);
        }
        if (lostMillis > 0) {
            arrears.add(lostMillis, now);
        } else if (keepsOut || (arrears.isRecovering() && slowsQueueNearBound(seen))) {
            arrears.add(now - before, now);
        } else {
            arrears.runDown(now - before, now, gapMillis());
        }
        // A client that is further behind than the first open window's start is late anyway.
        arrears.limitTo(now - timeOf(firstOpen));
    }

    /**
     * Tells whether slow calls are holding up a client whose backlog is for a window that has nearly waited its limit.
     * For later windows, {@link Queues} already allows for slow calls.
     */
    private boolean slowsQueueNearBound(List<Report.Delayed> seen) {
        long reached =
                delays.queues().firstReachedAfter(window -> Math.max(nearBoundOf(window), now - MOVING_QUEUE_MILLIS));
        long nearBelow = endedBy(now - boundMillis() + DETOUR_MILLIS);
        if (reached != NONE
                && seen.stream()
                        .filter(Report.Delayed::holdsUp)
                        .anyMatch(delayed -> delayed.firstPendingBefore(Long.MAX_VALUE) < nearBelow)) {
            queueSlowedUntil = now + RETRY_MILLIS + DELAY_MILLIS;
        }
        return now < queueSlowedUntil;
    }

    private void chargeSetback(Queues queues, List<Report.Delayed> seen, long before) {
        queues.limitSetbackTo(longestSetbackMillis());
        long stoppedMillis = seen.stream().anyMatch(delayed -> delayed.holdsUp() || delayed.pushesBack())
                ? now - before
                : delays.stoppedMillis(before, now);
        List<Long> diverted = seen.stream()
                .map(Report.Delayed::divertedWindow)
                .filter(window -> window != NONE)
                .toList();
        if (stoppedMillis > 0) {
            queues.noteStopped(stoppedMillis, now, longestSetbackMillis());
        } else if (delays.hasLastingAbsence()
                || node.lineup().awaitsNewcomers()
                || diverted.stream().anyMatch(window -> window != ANY_WINDOW)) {
            queues.noteDiverted(now - before, now, longestSetbackMillis(), gapMillis());
        } else if (!diverted.isEmpty()) {
            // A caller that was turned away before its batch was read need not be a client, and may go on for ever. So
            // it counts for one time-out and retry at most.
            queues.noteDiverted(now - before, now, DETOUR_MILLIS, gapMillis());
        } else {
            queues.noteCalm(now - before, now, gapMillis());
        }
    }

    /**
     * Returns the extra wait for clients that try a node which is still waiting to join. Such a node has no number to
     * report by, and so no {@link Absence}.
     */
    private long unrecordedDetourMillis() {
        return node.lineup().awaitsNewcomers() ? DETOUR_MILLIS : 0;
    }

    /**
     * Returns the first window in a range that must still wait for retries. It bisects, since a long outage leaves any
     * number of windows due.
     */
    private long firstAwaitingRetries(long from, long below, long furtherMillis) {
        long firstYoung = endedBy(delays.upSince(now, boundMillis() / 2, DETOUR_MILLIS));
        long low = from;
        long high = below;
        while (low < high) {
            long window = low + (high - low) / 2;
            long end = timeOf(window + 1);
            if (delays.lastArrival(window, end, end + graceMillis, window < firstYoung) + furtherMillis > now) {
                high = window;
            } else {
                low = window + 1;
            }
        }
        return low;
    }

    /**
     * Returns the first window for which some node still has a batch that began to arrive before the directive
     * {@code sequence}. Later batches do not count, or no window would close while any node is busy.
     */
    private long confirmedBelow(BitSet present, long sequence) {
        return present.stream()
                .mapToLong(other -> observer.live(other)
                        .filter(report -> report.echo() >= sequence)
                        .map(report -> report.input().delayed().firstPendingBefore(sequence))
                        .orElse(Long.MIN_VALUE))
                .reduce(NONE, Math::min);
    }

    private List<Close> stay(State next) {
        state = next;
        questions.clear();
        return List.of();
    }

    private List<Close> close(long firstOpen, long firstHeld, long below) {
        if (below <= firstOpen || below > firstHeld || below > settings.windowOf(clusterTime - graceMillis)) {
            throw new IllegalStateException("Window " + (below - 1) + " is closed already, held, or not due");
        }
        return delays.retryWaits().closes(firstOpen, below, clusterTime);
    }

    /** Returns the first window that had not ended by a moment in the monotonic time of the {@link Delays}. */
    private long endedBy(long moment) {
        return settings.windowOf(clusterTime - (now - moment));
    }

    /** Returns a window's start in the monotonic time of the {@link Delays}. */
    private long timeOf(long window) {
        return now - (clusterTime - settings.startOf(window));
    }

    private long gapMillis() {
        return Math.max(graceMillis, RETRY_MILLIS);
    }

    /**
     * Returns how long to wait for a client's next batch while the cluster is full. That is about half a window at
     * most, since a full cluster gets room only by closing windows faster than they open.
     */
    private long gapWhenFullMillis() {
        return Math.clamp(settings.window().toMillis() / 2, LEAST_GAP_MILLIS, gapMillis());
    }

    private long longestSetbackMillis() {
        return boundMillis() + delays.queues().arrears().millis();
    }

    private long boundMillis() {
        return Math.max(TimeLimits.BOUND_MILLIS, graceMillis + TimeLimits.RECENTLY_LEFT_MILLIS);
    }
}
