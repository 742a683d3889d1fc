package dev.windlass.engine.closing;

import static dev.windlass.engine.protocol.Report.Delayed.NONE;
import static java.util.stream.Collectors.toMap;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.health.Timings;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Report;
import dev.windlass.engine.protocol.Retries;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Notes each {@link Absence} in the {@link Delays}. A node is absent once it has crashed or missed a round of reports,
 * and its client port while another node finds it closed.
 */
final class AbsenceRecorder {
    /**
     * The least difference between the cluster's clock and {@link #now} that counts as lost time. Less is a clock being
     * tuned, or a report being delayed.
     */
    private static final long LEAST_UNWATCHED_MILLIS = 1_000;

    /**
     * How long to wait after the return of a node whose port took connections all along. It has every request that is
     * still open, so only retries are left to wait for, plus slack for reading its sockets.
     */
    private static final long IN_REACH_SETTLE_MILLIS = Retries.RETRY_MILLIS + 1_500;

    /** A client port may have been closed for this long when that is first reported. */
    private static final long UNNOTICED_MILLIS = 3_000;

    private final NodeContext self;
    private final Fibers fibers;
    private final Observer observer;
    private final ClientPorts ports;
    private final Delays delays;
    private final Map<Integer, Sign> lastSigns = new HashMap<>();

    /**
     * By node, the absences that have ended and may yet turn out to have been pauses of the process. A node may notice
     * its pause only after its first report.
     */
    private final Map<Integer, Return> unexplained = new HashMap<>();

    /** How far the cluster's clock was ahead of the monotonic time of the {@link Delays} when they were saved. */
    private final long clusterOffset;

    private long offset;

    /**
     * When this node last found that it was not absent itself. It was running until then, though its last report may be
     * a round older.
     */
    private long selfPresentAt = Long.MIN_VALUE;

    /**
     * A node's last sign of life.
     *
     * @param round in which it came; rounds are counted only while the nodes are being asked
     * @param pendingWindow the first due window that a batch needed which was waiting in the node
     */
    private record Sign(long time, long round, long pendingWindow) {}

    private record Return(Absence ended, long time) {}

    /** Goes on from saved delays. Every node that was not absent in them counts as last heard when they were saved. */
    AbsenceRecorder(NodeContext self, Observer observer, ClientPorts ports, Delays delays, Delays.Saved saved) {
        this.self = self;
        this.fibers = self.fibers();
        this.observer = observer;
        this.ports = ports;
        this.delays = delays;
        this.clusterOffset = saved.clusterTime() - saved.now();
        this.offset = saved.now() + Math.max(0, observer.clusterTime() - saved.clusterTime()) - fibers.now();
        self.lineup().nodes().forEach(node -> lastSigns.put(node, new Sign(saved.now(), 0, NONE)));
        delays.away()
                .forEach(absence ->
                        lastSigns.put(absence.node(), new Sign(absence.lastSign(), Integer.MIN_VALUE, NONE)));
    }

    /**
     * Takes the last directive heard from the previous coordinator as that node's last sign of life. Nobody knows which
     * client calls it had pending, so any window may be affected.
     */
    void notePredecessor(int node, long heardAt) {
        if (node >= 0 && delays.absenceOf(node).isEmpty()) {
            long time = Math.max(lastSignOf(node).time(), heardAt + offset);
            lastSigns.put(node, new Sign(time, 0, 0));
        }
    }

    /**
     * Moves {@link #now} forward if the cluster's clock shows that more time has passed, as when a slow voter's clock
     * is outvoted. No node has reported in that time, so it counts as an outage.
     */
    void keepUpWith(long clusterTime) {
        long unwatchedMillis = clusterTime - clusterOffset - now();
        if (unwatchedMillis >= LEAST_UNWATCHED_MILLIS) {
            offset += unwatchedMillis;
        }
    }

    /** Returns the present in the monotonic time that the {@link Delays} use. */
    long now() {
        return fibers.now() + offset;
    }

    /**
     * Ends the absence of a node that has just reported. While ingest is down clients have nowhere else to go, so one that
     * returns then is waited for however long it was away.
     */
    void noteReport(int node, Report report, long firstOpen, boolean ingestIsDown) {
        noteSign(node, report, firstOpen, ingestIsDown);
        Return last = unexplained.get(node);
        if (last != null && hasKeptRequests(last, report)) {
            delays.noteAbsence(last.ended().asPause());
            unexplained.remove(node);
        }
    }

    /**
     * Tells whether the node's own clock shows that its process was paused for all of its absence. Both ends of an
     * absence are known only to within a few rounds of reports.
     */
    private boolean hasKeptRequests(Return last, Report report) {
        Timings.Stall pause = report.timings().lastStall();
        if (pause == null || self.platform().network().clientsShakeHands()) {
            return false;
        }
        long wokeAt = now() - pause.ageMillis();
        long blurMillis = 3 * observer.roundMillis();
        return wokeAt - pause.millis() <= last.ended().lastSign() + blurMillis && wokeAt >= last.time() - blurMillis;
    }

    private void noteSign(int node, Report report, long firstOpen, boolean ingestIsDown) {
        long now = now();
        Sign last = lastSignOf(node);
        lastSigns.put(
                node, new Sign(now, observer.round(), report.input().delayed().firstPendingBefore(Long.MAX_VALUE)));
        long awayMillis = now - last.time();
        boolean restarted = report.input().delayed().watchedMillis() < awayMillis;
        Optional<Absence> known = delays.absenceOf(node);
        if (known.isEmpty() && !restarted && !missesRound(last, now)) {
            return;
        }
        long askedMillis = (observer.round() - last.round() + 1) * observer.roundMillis();
        long cutOffMillis = restarted ? Retries.DETOUR_MILLIS : Math.min(awayMillis, askedMillis);
        boolean wasInReach = !restarted
                && ports.of(node).filter(ClientPorts.Finding::hasAlwaysAccepted).isPresent();
        if (wasInReach) {
            cutOffMillis = Math.min(cutOffMillis, IN_REACH_SETTLE_MILLIS);
        }
        Absence ended = known.orElseGet(() -> begin(node, last, firstOpen)).endedAt(now, cutOffMillis);
        delays.noteAbsence(ended);
        if (wasInReach) {
            unexplained.put(node, new Return(ended, now));
        }
        if (node == self.id()) {
            delays.noteOutage(Math.max(last.time(), selfPresentAt), now);
        }
        if ((ingestIsDown || node == self.id()) && (restarted || awayMillis >= Retries.TIMEOUT_MILLIS)) {
            // A request that was sent just before the process started may hang until its time-out.
            long startedAt = now - report.input().delayed().watchedMillis();
            long retriedBy = Math.max(now + Retries.RETRY_MILLIS, startedAt + ended.detourMillis());
            delays.noteSighting(firstOpen, restarted ? retriedBy : ended.settledAt());
        }
    }

    /** Looks for nodes that have gone, and returns those that are present. */
    BitSet review(long firstOpen) {
        long now = now();
        noteLeavers(firstOpen, now);
        BitSet present = new BitSet();
        self.lineup().nodes().forEach(present::set);
        delays.away().forEach(absence -> present.clear(absence.node()));
        for (int node = present.nextSetBit(0); node >= 0; node = present.nextSetBit(node + 1)) {
            if (observer.isDown(node) || missesRound(lastSignOf(node), now)) {
                present.clear(node);
                delays.noteAbsence(begin(node, lastSignOf(node), firstOpen));
            }
        }
        if (present.get(self.id())) {
            selfPresentAt = now;
        }
        delays.away()
                .filter(absence -> observer.isDown(absence.node()) || now - absence.lastSign() >= Retries.RETRY_MILLIS)
                .toList()
                .forEach(this::reviewClientPort);
        return present;
    }

    /**
     * Begins and ends the absences of nodes whose client ports other nodes find closed. None ends while ingest is down,
     * since the node that watches the port may not have been heard yet, or not been replaced.
     */
    void reviewClosedPorts(BitSet present, boolean ingestIsUp) {
        long now = now();
        Map<Integer, Boolean> refusals = self.lineup()
                .nodes()
                .mapToObj(observer::live)
                .flatMap(Optional::stream)
                .flatMap(report -> Stream.ofNullable(report.input().delayed().closedPort()))
                .collect(toMap(Report.ClosedPort::node, Report.ClosedPort::refuses, Boolean::logicalAnd, TreeMap::new));
        for (Absence known : delays.closedPorts().toList()) {
            Boolean refuses = refusals.remove(known.node());
            if (refuses == null && ingestIsUp) {
                delays.noteAbsence(known.endedAt(now, Retries.DETOUR_MILLIS));
            } else if (refuses != null && refuses != known.refusesConnections()) {
                delays.noteAbsence(known.withRefusedAt(refuses ? now : Absence.NEVER));
            }
        }
        refusals.keySet().removeIf(node -> !present.get(node));
        long lastSign = now - UNNOTICED_MILLIS;
        refusals.forEach((node, refuses) ->
                delays.noteAbsence(Absence.ofPort(node, lastSign, refuses ? lastSign : Absence.NEVER)));
    }

    /** Records an absence for each node that has left the cluster, since it may have taken requests with it. */
    private void noteLeavers(long firstOpen, long now) {
        List<Integer> leavers = lastSigns.keySet().stream()
                .filter(node -> !self.lineup().contains(node))
                .toList();
        for (int node : leavers) {
            Absence absence = delays.absenceOf(node).orElseGet(() -> begin(node, lastSignOf(node), firstOpen));
            delays.noteAbsence(absence.retiredAt(now));
            lastSigns.remove(node);
        }
    }

    /**
     * Notes whether an absent node's client port refuses connections. Only a refusal proves that no request hangs
     * there, since a new process may accept one long before it reads any.
     */
    private void reviewClientPort(Absence absence) {
        ports.watch(absence.node());
        ports.of(absence.node())
                .map(found -> switch (found.state()) {
                    case REFUSES -> Math.min(absence.refusedAt(), Math.max(absence.lastSign(), found.since() + offset));
                    case ACCEPTS, SILENT -> Absence.NEVER;
                })
                .filter(refusedAt -> refusedAt != absence.refusedAt())
                .ifPresent(refusedAt -> delays.noteAbsence(absence.withRefusedAt(refusedAt)));
    }

    /** Returns a new absence of a node. The batches that were waiting in it count as sent at its last sign of life. */
    private Absence begin(int node, Sign last, long firstOpen) {
        if (last.pendingWindow() != NONE) {
            delays.noteSighting(Math.max(last.pendingWindow(), firstOpen), last.time());
        }
        return new Absence(node, last.time(), Absence.NEVER, Absence.NEVER);
    }

    /**
     * Returns a node's last sign of life. A newly added node gets one a little in the past, since it may have refused
     * requests before it joined.
     */
    private Sign lastSignOf(int node) {
        return lastSigns.computeIfAbsent(node, _ -> new Sign(now() - Retries.DETOUR_MILLIS, observer.round(), NONE));
    }

    private boolean missesRound(Sign last, long now) {
        return now - last.time() > 2 * observer.roundMillis();
    }
}
