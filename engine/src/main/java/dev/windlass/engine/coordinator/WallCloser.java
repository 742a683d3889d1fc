package dev.windlass.engine.coordinator;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.WindowCount;
import java.util.List;

/**
 * Closes windows on the wall clock, without letting an outage of ours make a client's input late.
 *
 * <p>A window closes once ingest has been up for the whole grace since its end. After an outage it also stays open until
 * clients have had time to retry, for as long as its input still streams in, and while that may be stuck in {@link
 * SilentNodes}. Just before closing, every member is asked once more, since a death in the last moments has not been
 * noticed yet.
 */
final class WallCloser {
    /** A member or a coordinator that is silent for longer counts as an outage. */
    private static final long SILENCE_MILLIS = 1_000;

    /** Covers the second for which clients are told to wait, and the retry itself. */
    static final long RETRY_MILLIS = 2_000;

    /** How long ingest may be up while a due window is kept open. */
    private static final long MAX_HOLD_MILLIS = 60_000;

    /** Up to a twentieth of the input may be stragglers, which would have been late without any outage. */
    private static final int TRICKLE_DIVISOR = 20;

    private static final long NO_PROBE = -1;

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
    private long retriedBy;
    private long heldMillis;
    private boolean catchingUp;
    private boolean started;
    private long probe = NO_PROBE;
    private long probedBelow;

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

    private long closableBelow(Control control, long clusterTime) {
        long now = fibers.now();
        long firstOpen = control.watermark().firstOpen();
        if (!started) {
            started = true;
            predecessorAliveAt = now - Math.max(0, clusterTime - control.aliveAt());
            noteOutage(now - Math.max(0, clusterTime - control.calmUntil()));
        }
        long due = dueBelow(control, clusterTime);
        long elapsed = now - lastLookAt;
        if (!observe(control.plan())) {
            probe = NO_PROBE;
            return firstOpen;
        }
        heldMillis = due > firstOpen ? heldMillis + elapsed : 0;
        long closable =
                heldMillis >= MAX_HOLD_MILLIS ? due : Math.min(due, fairlyClosableBelow(control.plan(), clusterTime));
        if (closable <= firstOpen) {
            probe = NO_PROBE;
        } else if (probe == NO_PROBE) {
            probe = herald.probe();
            probedBelow = closable;
        } else if (roster.all(control.plan(), report -> report.echo() >= probe)) {
            probe = NO_PROBE;
            heldMillis = 0;
            catchingUp &= closable < due;
            return Math.min(closable, probedBelow);
        }
        return firstOpen;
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
                && now >= retriedBy
                && silentNodes.stuckSince(now) == now
                && outages.upSince(now, endedMillisAgo) == now - endedMillisAgo;
        return calm ? clusterTime - (now - lastSignOfLife) : 0;
    }

    /** Looks for outages, and tells whether ingest is up. */
    private boolean observe(Plan plan) {
        long now = fibers.now();
        lastSignOfLife = plan.members().stream()
                .mapToLong(member -> roster.heardAt(member.node()))
                .reduce(lastLookAt, Math::min);
        lastLookAt = now;
        roster.nodes().forEach(node -> lookAt(node, now));
        boolean allLive = plan.members().stream().allMatch(roster::isLive);
        if (now - lastSignOfLife > SILENCE_MILLIS || !allLive) {
            noteOutage(lastSignOfLife);
            // In a starved cluster some member is nearly always silent, and the limit on holding must still run out.
            return allLive && roster.patience().factor() > 1;
        }
        if (!roster.all(plan, report -> report.input().accepting())) {
            // Partitions are moving. Their requests wait in the gateways, which report it if a client has to retry.
            outages.add(lastSignOfLife, now);
            return false;
        }
        if (!roster.all(plan, report -> !report.input().pushingBack())) {
            // A node goes on reporting a refusal for a second, which is time that the client has had to retry.
            outages.add(now - SILENCE_MILLIS, now);
            retriedBy = Math.max(retriedBy, now + RETRY_MILLIS - SILENCE_MILLIS);
            catchingUp = true;
        }
        return true;
    }

    /** A node that this coordinator has never heard may have fallen silent together with the last one. */
    private void lookAt(int node, long now) {
        long heardAt = roster.heardAt(node);
        long silentSince = heardAt > tookOverAt ? heardAt : predecessorAliveAt;
        if (now - heardAt > SILENCE_MILLIS) {
            silentNodes.note(node, silentSince, now);
        }
    }

    private void noteOutage(long from) {
        outages.add(from, fibers.now());
        retriedBy = fibers.now() + RETRY_MILLIS;
        catchingUp = true;
    }

    private long fairlyClosableBelow(Plan plan, long clusterTime) {
        long now = fibers.now();
        if (now < retriedBy) {
            return Long.MIN_VALUE;
        }
        long graceMillis = Math.max(settings.grace().toMillis(), silentNodes.minGraceMillis(now));
        long allInUntil = Math.min(outages.upSince(now, graceMillis), silentNodes.stuckSince(now));
        long completeBelow = settings.windowOf(clusterTime - (now - allInUntil));
        return catchingUp ? Math.min(completeBelow, firstStreaming(plan)) : completeBelow;
    }

    /** Returns the first window that, with those before it, gets more than a trickle of what is arriving. */
    private long firstStreaming(Plan plan) {
        List<WindowCount> arriving = WindowCount.merge(roster.allCurrent(plan).orElseThrow().stream()
                .flatMap(report -> report.input().arriving().stream())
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
