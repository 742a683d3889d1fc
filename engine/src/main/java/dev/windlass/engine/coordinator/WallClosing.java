package dev.windlass.engine.coordinator;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.Keeping;
import dev.windlass.engine.closing.Delays;
import dev.windlass.engine.closing.EarlySetback;
import dev.windlass.engine.closing.Observer;
import dev.windlass.engine.closing.Relief;
import dev.windlass.engine.closing.WindowCloser;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Tells the {@link WindowCloser} what the coordinator knows, and enters its decisions in the control record. */
final class WallClosing implements Observer {
    private final NodeContext node;
    private final Roster roster;
    private final DirectiveSender directives;
    private final Coordinator.Succession succession;
    private final LastedTime lasted;

    /** When an earlier coordinator last had a plan, by the cluster's clock. */
    private final OptionalLong lastRunTime;

    /** Null until there is a plan on the wall clock, and the cluster's time is known. */
    private @Nullable WindowCloser closer;

    private boolean hasWaitedForClock;

    /** Counts how long clients have been delayed, until there are {@link Delays} to store. */
    private @Nullable EarlySetback early;

    /** When the first node that this coordinator has heard began to start, on the monotonic clock. */
    private long firstStartAt = Long.MAX_VALUE;

    WallClosing(
            NodeContext node,
            Roster roster,
            DirectiveSender directives,
            Coordinator.Succession succession,
            Control claimed) {
        this.node = node;
        this.roster = roster;
        this.directives = directives;
        this.succession = succession;
        this.lasted = new LastedTime(node.fibers()::now, roster, claimed, directives.clusterTime());
        this.lastRunTime = claimed.plan().epoch() == 0
                ? OptionalLong.empty()
                : OptionalLong.of(claimed.office().aliveAt());
    }

    /** Returns the control record with every window before {@code firstHeld} closed that the wall clock allows. */
    Control advance(Control control, long firstHeld) {
        lasted.review();
        Watermark watermark = control.watermark();
        if (!roster.hearsMajorityOfVoters()) {
            return control;
        }
        if (control.plan().epoch() == 0) {
            noteStarts();
        } else if (closer == null && control.open().delays() == null) {
            reviewEarlySetback(control);
        }
        if (watermark.clock() == ClockMode.MANUAL) {
            return control;
        }
        if (control.plan().epoch() == 0) {
            return control.withWatermark(atStart(watermark, firstHeld));
        }
        if (lasted.forbidsClosing()) {
            hasWaitedForClock = true;
            return control;
        }
        Control next = control;
        Results results = control.results();
        Relief relief =
                Relief.of(control.progress(), Keeping.of(node.settings()), results.lastWithInput(), results.wake());
        for (WindowCloser.Close close : closer(control)
                .advance(control.plan(), control.published(), watermark.firstOpen(), firstHeld, relief)) {
            var closing = new Watermark.Closing(
                    close.below(), Commit.BY_WALL_CLOCK, close.clusterTime(), close.retryWaitMillis());
            next = next.withWatermark(next.watermark().with(closing));
        }
        return next;
    }

    /**
     * Returns the watermark for a cluster that has never had a plan. It has turned all clients away so far, so windows
     * stay open from its first node's start. Nothing depends on that before the plan, so each node that shows up may
     * move it either way.
     */
    private Watermark atStart(Watermark watermark, long firstHeld) {
        long refusingMillis = node.fibers().now() - firstStartAt;
        long firstOwed = node.settings()
                .windowOf(
                        clusterTime() - refusingMillis - node.settings().grace().toMillis());
        long below = Math.min(firstOwed, Math.max(firstHeld, watermark.firstOpen()));
        // Windows that ended before the cluster existed are due only now.
        return below <= 0 || below == watermark.firstOpen()
                ? watermark
                : new Watermark(ClockMode.WALL, 0, List.of()).closedBelow(below, clusterTime(), clusterTime());
    }

    private void noteStarts() {
        roster.nodes()
                .forEach(other -> live(other).ifPresent(report -> {
                    long startAt =
                            roster.heardAt(other) - report.input().delayed().watchedMillis();
                    firstStartAt = Math.min(firstStartAt, startAt);
                }));
    }

    private void reviewEarlySetback(Control control) {
        long now = node.fibers().now();
        if (early == null) {
            early = new EarlySetback(Math.min(firstStartAt, now - (clusterTime() - lastRunTime.orElse(clusterTime()))));
            early.review(now, false);
        }
        early.review(
                now,
                allCurrent(control.plan())
                        .filter(members -> members.stream()
                                .allMatch(report -> report.input().accepting()))
                        .isPresent());
    }

    void noteReport(int sender, Report report, Control control) {
        if (closer != null) {
            closer.noteReport(sender, report, control.watermark().firstOpen());
        }
    }

    /** Returns the delays to store with a control record. */
    Delays.@Nullable Saved save(Control control) {
        return closer == null ? control.open().delays() : closer.save(lasted.time());
    }

    /**
     * Returns the latest published window that counts for retention. One that was closed only by a jump of the clock,
     * which may yet prove wrong, does not.
     */
    long lastSurelyPast(Control control) {
        return control.watermark().clock() == ClockMode.MANUAL
                ? control.published()
                : Math.min(control.published(), node.settings().windowOf(Math.min(clusterTime(), lasted.time())));
    }

    String remarkOnClock(Control control) {
        if (control.watermark().clock() == ClockMode.MANUAL) {
            return "";
        }
        long aheadSeconds = (node.settings().startOf(control.watermark().firstOpen()) - clusterTime()) / 1_000;
        return lasted.remark()
                + (aheadSeconds > 1
                        ? "Windows are closed " + aheadSeconds + " s ahead of the clock, so it is wrong or has been. "
                        : "");
    }

    boolean mayStillDetour(long begunBy) {
        return closer != null && closer.mayStillDetour(begunBy);
    }

    String reasonToWait() {
        if (lasted.forbidsClosing()) {
            return "until the clock can be trusted";
        }
        return closer == null ? "until the cluster has started" : closer.reasonToWait();
    }

    @Override
    public long clusterTime() {
        return directives.clusterTime();
    }

    @Override
    public long round() {
        return roster.round();
    }

    @Override
    public long roundMillis() {
        return directives.roundMillis();
    }

    @Override
    public boolean isDown(int other) {
        return roster.isDown(other);
    }

    @Override
    public Optional<Report> live(int other) {
        return roster.live(other);
    }

    @Override
    public Optional<List<Report>> allCurrent(Plan plan) {
        return roster.allCurrent(plan);
    }

    @Override
    public long probe() {
        return directives.probe();
    }

    private WindowCloser closer(Control control) {
        if (closer == null) {
            Delays.Saved saved = Objects.requireNonNullElseGet(
                    control.open().delays(), () -> Objects.requireNonNull(early).handOver(clusterTime()));
            closer = new WindowCloser(node, this, succession.ports(), saved);
            if (hasWaitedForClock) {
                // A full cluster gets room only by closing, so it may have kept its clients waiting all along.
                closer.noteKeptFromClosing();
            }
            closer.notePredecessor(succession.predecessor(), succession.predecessorHeardAt());
            roster.nodes().forEach(other -> live(other).ifPresent(report -> noteReport(other, report, control)));
        }
        return closer;
    }
}
