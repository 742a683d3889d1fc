package dev.windlass.engine.coordinator;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.ReplayStage;
import dev.windlass.engine.closing.Delays;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.protocol.Origin;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Progress;
import dev.windlass.engine.protocol.Shape;
import dev.windlass.engine.protocol.Voters;
import dev.windlass.engine.state.Version;
import dev.windlass.engine.wire.StoredFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that the cluster has decided. It is one record, so that one write makes a decision.
 *
 * @param origin the backup that the cluster starts from, if any
 */
record Control(
        Office office,
        Plan plan,
        OpenWindows open,
        Results results,
        @Nullable Origin origin) {
    static final String KEY = Metadata.CONTROL_KEY;
    static final StoredFormat<Control> FORMAT = new StoredFormat<>(
            new StoredFormat<>("control record", StoredControl.class, "Control"),
            StoredControl::of,
            StoredControl::toControl);

    /** Whether windows may be run. */
    enum Stage {
        /** The cluster has had no plan yet. */
        NEW,
        RUNNING,
        /**
         * A restore is running. It can begin only before any window has closed, and ends with the commit of the backup's window, or
         * when it is refused.
         */
        RESTORING,
        /** An operator has stopped the job. That holds only for one build of the job, so a corrected build starts by itself. */
        CANCELLED
    }

    static Control initial(Shape shape, ClockMode clock) {
        OpenWindows all = new OpenWindows(new Watermark(clock, 0, List.of()), null, Holds.NONE, Replay.NOT_BEGUN);
        return new Control(Office.NEVER_HELD, Plan.none(shape), all, Results.NONE, null);
    }

    Stage stageFor(long build) {
        if (progress().isRestoring()) {
            return Stage.RESTORING;
        }
        if (isCancelled(build)) {
            return Stage.CANCELLED;
        }
        return plan.epoch() == 0 ? Stage.NEW : Stage.RUNNING;
    }

    boolean isCancelled(long build) {
        return Objects.equals(results.underway().cancelledBuild(), build);
    }

    long term() {
        return office.term();
    }

    int coordinator() {
        return office.holder();
    }

    Voters knownVoters() {
        return Objects.requireNonNullElse(office.voters(), Voters.UNKNOWN);
    }

    Watermark watermark() {
        return open.watermark();
    }

    Holds holds() {
        return open.holds();
    }

    Replay replay() {
        return open.replay();
    }

    ReplayStage replayStage() {
        if (!progress().isReplaying()) {
            return ReplayStage.NONE;
        }
        return replay().knowsAllSenders() ? ReplayStage.FOLLOWING_MARKS : ReplayStage.AWAITING_SENDERS;
    }

    History history() {
        return results.history();
    }

    long published() {
        return history().published();
    }

    Passes passes() {
        return results.underway().passes();
    }

    Attachment.@Nullable Cut cut() {
        return results.underway().cut();
    }

    Progress progress() {
        return new Progress(
                plan.epoch(),
                watermark().clock(),
                watermark().firstOpen(),
                published(),
                history().lastPass(),
                passes().count(),
                origin,
                knownVoters(),
                history().kept(),
                history().emptyBefore(),
                replayedBelow(),
                replay().liveAt());
    }

    /** Returns the first window after those of a restored cluster's replay, or 0 in any other cluster. */
    long replayedBelow() {
        if (origin == null) {
            return 0;
        }
        return watermark().clock() == ClockMode.MANUAL
                ? Long.MAX_VALUE
                : replay().liveAt() / plan.shape().windowMillis();
    }

    /** Returns the last pass that a new plan keeps. A restore's changes are kept from before they are published. */
    Version base() {
        if (passes().count() > 0) {
            return new Version(published() + 1, passes().count());
        }
        return history()
                .lastPass()
                .orLater(origin != null && origin.empty() ? Version.endOf(origin.window()) : Version.EMPTY);
    }

    /**
     * Returns the record with a node as the new coordinator. If an older release has saved no {@link Delays}, ingest is
     * assumed to have been down since its last write.
     */
    Control claimedBy(int node) {
        boolean unsaved =
                open.delays() == null && plan.epoch() > 0 && watermark().clock() == ClockMode.WALL;
        return with(office.claimedBy(node))
                .with(unsaved ? open.withDelays(Delays.Saved.beginningAt(office.aliveAt())) : open);
    }

    Control withAliveAt(long time, Delays.@Nullable Saved delays) {
        return with(office.renewedAt(time)).with(open.withDelays(delays));
    }

    Control withVoters(Voters next) {
        return with(office.with(next));
    }

    /**
     * Returns the record with the shape of a job that has gained archives, so that the job's old build is refused from
     * now on. Unpublished work runs again.
     */
    Control withShape(Shape next) {
        if (next.equals(plan.shape())) {
            return this;
        }
        return afresh().withPlan(new Plan(
                plan.epoch(), next, plan.members(), plan.owners(), plan.ownedSince(), plan.grid(), plan.base(), null));
    }

    /** Returns the record in which the job gets a pass in the next window, even without input. */
    Control waking() {
        return with(results.withHistory(history().waking()));
    }

    Control withPlan(Plan next) {
        Passes kept = next.base().passesOver(published() + 1) == passes().count() ? passes() : Passes.NONE;
        Results left = next.epoch() == plan.epoch() ? results : results.withUnderway(kept, next.resume());
        return new Control(office, next, open, left, origin);
    }

    Control withWatermark(Watermark next) {
        return with(open.with(next));
    }

    Control withReplay(Replay next) {
        return with(open.withReplay(next));
    }

    Control onWallClockFrom(long time) {
        return withWatermark(new Watermark(
                        ClockMode.WALL, watermark().firstOpen(), watermark().closings()))
                .withReplay(replay().endedAt(time));
    }

    Control withHolds(Holds next) {
        return with(open.withHolds(next));
    }

    Control withCut(Attachment.Cut next) {
        return with(results.withUnderway(passes(), next));
    }

    /**
     * Returns the record with another finished pass. It drops the pass's <em>cut</em>, the copy of its loop that was
     * saved part-way.
     */
    Control withPasses(Passes next) {
        return with(results.withUnderway(next, null));
    }

    /** Returns the record without any work that is not published. */
    Control afresh() {
        return withPasses(Passes.NONE);
    }

    Control withCancelled(boolean cancelled, long build) {
        return with(results.withCancelled(cancelled ? build : null));
    }

    Control withHistory(History next) {
        return with(results.withHistory(next)).withWatermark(watermark().afterPublishing(next.published()));
    }

    Control withOrigin(@Nullable Origin next) {
        return new Control(office, plan, open, results, next);
    }

    private Control with(Office next) {
        return new Control(next, plan, open, results, origin);
    }

    private Control with(OpenWindows next) {
        return new Control(office, plan, next, results, origin);
    }

    private Control with(Results next) {
        return new Control(office, plan, open, next, origin);
    }
}
