package dev.windlass.engine.coordinator;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import dev.windlass.engine.protocol.Retries;
import dev.windlass.engine.protocol.WindowCount;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Closes windows on the wall clock, by one rule: <em>a due window stays open while a batch that the cluster has delayed
 * may still bring it records.</em>
 *
 * <p>Nodes report the batches that they know of, with their windows. Where nobody could see, the worst is assumed: {@link
 * Outages} gives back the grace that passed while ingest was down, and {@link SilentNodes} allows for what a silent node
 * may hold. Every node is asked once more just before the close, since its last report is up to a round old.
 */
final class WallCloser {
    /** A node or a coordinator that is quiet for longer is silent. */
    private static final long SILENCE_MILLIS = 1_000;

    /** How long ingest may be up while a due window is kept open. */
    private static final long MAX_HOLD_MILLIS = 60_000;

    /** Up to a twentieth of the input may be stragglers, which would have been late without any outage. */
    private static final int TRICKLE_DIVISOR = 20;

    private final Fibers fibers;
    private final EngineSettings settings;
    private final Roster roster;
    private final Herald herald;
    private final Outages outages = new Outages();
    private final SilentNodes silentNodes = new SilentNodes();
    private final long tookOverAt;
    private long predecessorAliveAt;
    private long lastLookAt;
    private long lastSignOfLife;
    private long heldMillis;
    private boolean started;
    private @Nullable Probe probe;

    /** Whether clients have been delayed since windows last closed on time, and so may have queues. */
    private boolean catchingUp = true;

    /** The last question before closing the windows before {@code below}, which was asked at a time of the cluster. */
    private record Probe(long sequence, long time, long below) {}

    WallCloser(Fibers fibers, EngineSettings settings, Roster roster, Herald herald) {
        this.fibers = fibers;
        this.settings = settings;
        this.roster = roster;
        this.herald = herald;
        this.tookOverAt = fibers.now();
        this.lastLookAt = tookOverAt;
    }

    /** Returns the first window that is not due to close at a time. One under a client's hold is not. */
    long dueBelow(Control control, long clusterTime) {
        return Math.min(
                settings.windowOf(clusterTime - settings.grace().toMillis()),
                control.holds().firstHeld());
    }

    /** Returns the control record with every window closed that may be now. Called at least a few times a second. */
    Control advance(Control control) {
        Watermark watermark = control.watermark();
        if (watermark.clock() == ClockMode.MANUAL || roster.clusterTime().isEmpty()) {
            return control;
        }
        long time = herald.clusterTime();
        // Before the first plan there is no ingest, and so no outage of it.
        long below = control.plan().epoch() == 0 ? dueBelow(control, time) : closableBelow(control, time);
        return below > watermark.firstOpen()
                ? control.withWatermark(watermark.closedBelow(below, Commit.BY_WALL_CLOCK, time))
                : control;
    }

    /**
     * Returns what a successor needs so as not to start the grace afresh: the time up to which ingest is known to have been
     * up, if nothing has disturbed it since the first open window's end. Otherwise it is 0, as if ingest had never been up.
     */
    long calmUntil(Control control, long clusterTime) {
        long now = fibers.now();
        long endedMillisAgo =
                Math.max(0, clusterTime - settings.startOf(control.watermark().firstOpen() + 1));
        boolean calm = started
                && outages.upSince(now, endedMillisAgo) == now - endedMillisAgo
                && (endedMillisAgo == 0 || silentNodes.outstandingSince(now) >= now - endedMillisAgo);
        return calm ? clusterTime - (now - lastSignOfLife) : 0;
    }

    private long closableBelow(Control control, long clusterTime) {
        long now = fibers.now();
        long firstOpen = control.watermark().firstOpen();
        if (!started) {
            started = true;
            predecessorAliveAt = now - Math.max(0, clusterTime - control.aliveAt());
            outages.add(now - Math.max(0, clusterTime - control.calmUntil()), now);
        }
        long elapsed = now - lastLookAt;
        boolean up = observe(control.plan());
        // In a starved cluster some member is nearly always silent, and the limit on holding must still run out.
        boolean starved = roster.patience().factor() > 1
                && control.plan().members().stream().allMatch(roster::isLive);
        if (!up && !starved) {
            probe = null;
            return firstOpen;
        }
        long due = dueBelow(control, clusterTime);
        heldMillis = due > firstOpen ? heldMillis + elapsed : 0;
        boolean waiting = heldMillis < MAX_HOLD_MILLIS;
        List<Report> reports = roster.nodes()
                .filter(node -> now - roster.heardAt(node) <= SILENCE_MILLIS)
                .boxed()
                .flatMap(node -> roster.live(node).stream())
                .toList();
        catchingUp |=
                reports.stream().anyMatch(report -> report.input().delayed().any());
        long closable = waiting ? Math.min(due, firstOutstanding(reports, clusterTime)) : due;
        Probe asked = probe;
        if (closable <= firstOpen) {
            probe = null;
        } else if (asked == null) {
            probe = new Probe(herald.probe(), clusterTime, closable);
        } else if (roster.all(control.plan(), report -> report.echo() >= asked.sequence())
                && (!waiting || reports.stream().allMatch(report -> clears(asked, report)))) {
            probe = null;
            heldMillis = 0;
            catchingUp &= closable < due;
            return Math.min(closable, asked.below());
        }
        return firstOpen;
    }

    /**
     * A batch that nobody has read may be for any window, so a probe waits for those that were turned away before it.
     * Waiting for later ones too would close no window for as long as any node is overloaded.
     */
    private static boolean clears(Probe probe, Report report) {
        return report.echo() >= probe.sequence() && report.input().delayed().unreadSince() > probe.time();
    }

    /** Looks for outages and silent nodes, and tells whether ingest is up. */
    private boolean observe(Plan plan) {
        long now = fibers.now();
        lastSignOfLife = plan.members().stream()
                .mapToLong(member -> roster.heardAt(member.node()))
                .reduce(lastLookAt, Math::min);
        lastLookAt = now;
        boolean up = now - lastSignOfLife <= SILENCE_MILLIS
                && roster.all(plan, report -> report.input().accepting());
        if (!up) {
            outages.add(lastSignOfLife, now);
            silentNodes.noteQueue(outages.lastFrom(), now);
        }
        IntStream silent =
                roster.nodes().filter(node -> roster.isDown(node) || now - roster.heardAt(node) > SILENCE_MILLIS);
        IntStream restarted = plan.members().stream()
                .filter(member -> roster.live(member.node()).isPresent() && !roster.isLive(member))
                .mapToInt(Plan.Member::node);
        IntStream.concat(silent, restarted)
                .forEach(node -> silentNodes.note(node, lastSignOf(node), roster.crashedAt(node), now, !up));
        catchingUp |= !up || silentNodes.outstandingSince(now) < now;
        return up;
    }

    /** A node that this coordinator has never heard may have fallen silent together with the last one. */
    private long lastSignOf(int node) {
        return roster.heardAt(node) > tookOverAt ? roster.heardAt(node) : predecessorAliveAt;
    }

    /** Returns the first window to which a delayed batch may still bring records. */
    private long firstOutstanding(List<Report> reports, long clusterTime) {
        long now = fibers.now();
        long unseenSince =
                Math.min(outages.upSince(now, settings.grace().toMillis()), silentNodes.outstandingSince(now));
        long first = reports.stream()
                .mapToLong(report -> report.input().delayed().firstWindow())
                .reduce(settings.windowOf(clusterTime - (now - unseenSince)), Math::min);
        long queued = catchingUp ? firstQueued(reports) : Long.MAX_VALUE;
        // What came within its grace may be stragglers. That doubt is worth a wait only for a node that may hold calls.
        long overdueMillis = silentNodes.allHaveCrashed() ? Retries.NEXT_IN_QUEUE_MILLIS + (now - lastSignOfLife) : 0;
        if (queued < settings.windowOf(clusterTime - settings.grace().toMillis() - overdueMillis)) {
            silentNodes.noteQueue(now - (clusterTime - settings.startOf(queued)), now);
        }
        return Math.min(first, queued);
    }

    /** Returns the first window that, with those before it, gets more than a trickle of what is arriving. */
    private static long firstQueued(List<Report> reports) {
        List<WindowCount> arriving = WindowCount.merge(reports.stream()
                .flatMap(report -> report.input().delayed().arriving().stream())
                .toList());
        long trickle = arriving.stream().mapToLong(WindowCount::records).sum() / TRICKLE_DIVISOR;
        long records = 0;
        for (WindowCount count : arriving) {
            records += count.records();
            if (records > trickle) {
                return count.window();
            }
        }
        return Long.MAX_VALUE;
    }
}
