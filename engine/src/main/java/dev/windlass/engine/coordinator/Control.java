package dev.windlass.engine.coordinator;

import dev.windlass.api.Finish;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.closing.Delays;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.protocol.Origin;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Progress;
import dev.windlass.engine.protocol.Shape;
import dev.windlass.engine.protocol.Voters;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.state.Version;
import dev.windlass.engine.wire.StoredFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that the cluster has decided.
 *
 * @param aliveAt the cluster's time when this was written; it is written again every so often, as a lease
 * @param delays what the open windows wait for, once there has been a plan on the wall clock
 * @param lastWithInput the latest published window that had input, however long ago it expired
 * @param underway the work that every partition has stored, and that is not published
 * @param origin the backup that the cluster starts from, if any
 * @param voters those that readers ask, unless the record is the first or of an earlier release
 */
record Control(
        long term,
        int coordinator,
        long aliveAt,
        Delays.@Nullable Saved delays,
        Plan plan,
        Watermark watermark,
        History history,
        long lastWithInput,
        Underway underway,
        Holds holds,
        @Nullable Origin origin,
        @Nullable Voters voters) {
    static final String KEY = "control";
    static final StoredFormat<Control> FORMAT = new StoredFormat<>("control record", Control.class, "Control");

    /**
     * Finished passes, and the latest cut of the pass after them.
     *
     * @param cancelledBuild the build of the job that an operator has stopped, if any
     */
    record Underway(
            Passes passes,
            Attachment.@Nullable Cut cut,
            @Nullable Long cancelledBuild) {
        static final Underway NOTHING = new Underway(Passes.NONE, null, null);

        Underway with(Passes nextPasses, Attachment.@Nullable Cut nextCut) {
            return new Underway(nextPasses, nextCut, cancelledBuild);
        }
    }

    static Control initial(Shape shape, ClockMode clock) {
        return new Control(
                0,
                -1,
                0,
                null,
                Plan.none(shape),
                new Watermark(clock, 0, List.of()),
                History.EMPTY,
                CarriedState.NO_WINDOW,
                Underway.NOTHING,
                Holds.NONE,
                null,
                null);
    }

    long published() {
        return history.published();
    }

    Progress progress() {
        return new Progress(
                plan.epoch(),
                watermark.clock(),
                watermark.firstOpen(),
                published(),
                history.lastPass(),
                passes().count(),
                origin,
                knownVoters(),
                history.kept(),
                history.emptyBefore());
    }

    Voters knownVoters() {
        return voters == null ? Voters.UNKNOWN : voters;
    }

    Passes passes() {
        return underway.passes();
    }

    /** Returns the window from which the job's last pass has {@linkplain Finish#wakeAt asked} for passes without input. */
    long wake() {
        for (Commit.Total total : passes().count() > 0 ? passes().totals() : history.totals()) {
            if (total.name().equals(Finish.WAKE.name())) {
                return total.value();
            }
        }
        return Finish.WAKE.identity();
    }

    Attachment.@Nullable Cut cut() {
        return underway.cut();
    }

    /** Returns the last pass that a new plan keeps. A restore's changes are kept from before they are published. */
    Version base() {
        if (passes().count() > 0) {
            return new Version(published() + 1, passes().count());
        }
        return history.lastPass()
                .orLater(origin != null && origin.empty() ? Version.endOf(origin.window()) : Version.EMPTY);
    }

    /** A release that saved no delays leaves an outage that began with its last write. */
    Control claimedBy(int node) {
        boolean unsaved = delays == null && plan.epoch() > 0 && watermark.clock() == ClockMode.WALL;
        Delays.Saved known = unsaved ? Delays.Saved.beginningAt(aliveAt) : delays;
        return new Control(
                term + 1,
                node,
                aliveAt,
                known,
                plan,
                watermark,
                history,
                lastWithInput,
                underway,
                holds,
                origin,
                voters);
    }

    Control withAliveAt(long time, Delays.@Nullable Saved nextDelays) {
        return new Control(
                term,
                coordinator,
                time,
                nextDelays,
                plan,
                watermark,
                history,
                lastWithInput,
                underway,
                holds,
                origin,
                voters);
    }

    /** Notes that the job has gained archives, so that the old one is refused from now on. Its unpublished work runs again. */
    Control withShape(Shape next) {
        if (next.equals(plan.shape())) {
            return this;
        }
        return afresh().withPlan(new Plan(
                plan.epoch(), next, plan.members(), plan.owners(), plan.ownedSince(), plan.grid(), plan.base(), null));
    }

    Control withPlan(Plan next) {
        Passes kept = next.base().passesOver(published() + 1) == passes().count() ? passes() : Passes.NONE;
        Underway left = next.epoch() == plan.epoch() ? underway : underway.with(kept, next.resume());
        return new Control(
                term,
                coordinator,
                aliveAt,
                delays,
                next,
                watermark,
                history,
                lastWithInput,
                left,
                holds,
                origin,
                voters);
    }

    Control withWatermark(Watermark next) {
        return new Control(
                term,
                coordinator,
                aliveAt,
                delays,
                plan,
                next,
                history,
                lastWithInput,
                underway,
                holds,
                origin,
                voters);
    }

    Control withCut(Attachment.Cut next) {
        return withUnderway(underway.with(passes(), next));
    }

    /** Notes that a pass has finished, which leaves its cuts without use. */
    Control withPasses(Passes next) {
        return withUnderway(underway.with(next, null));
    }

    /** Returns the record without any work that is not published. */
    Control afresh() {
        return withPasses(Passes.NONE);
    }

    /** A cancel holds for one build of the job, so that a mended one starts by itself. */
    boolean isCancelled(long build) {
        return Objects.equals(underway.cancelledBuild(), build);
    }

    Control withCancelled(boolean cancelled, long build) {
        return withUnderway(new Underway(passes(), cut(), cancelled ? build : null));
    }

    Control withHolds(Holds next) {
        return new Control(
                term,
                coordinator,
                aliveAt,
                delays,
                plan,
                watermark,
                history,
                lastWithInput,
                underway,
                next,
                origin,
                voters);
    }

    Control withOrigin(@Nullable Origin next) {
        return new Control(
                term,
                coordinator,
                aliveAt,
                delays,
                plan,
                watermark,
                history,
                lastWithInput,
                underway,
                holds,
                next,
                voters);
    }

    Control withVoters(Voters next) {
        return new Control(
                term,
                coordinator,
                aliveAt,
                delays,
                plan,
                watermark,
                history,
                lastWithInput,
                underway,
                holds,
                origin,
                next);
    }

    Control withHistory(History next) {
        Attachment.Cut cut = cut();
        boolean keepsCut = cut != null && cut.window() > next.published();
        Underway stillNeeded = underway.with(
                keepsCut || next.published() == published() ? passes() : Passes.NONE, keepsCut ? cut : null);
        return new Control(
                term,
                coordinator,
                aliveAt,
                delays,
                plan,
                watermark.afterPublishing(next.published()),
                next,
                next.recent().stream()
                        .filter(commit -> commit.records() > 0)
                        .mapToLong(Commit::last)
                        .reduce(lastWithInput, Math::max),
                stillNeeded,
                holds,
                origin,
                voters);
    }

    private Control withUnderway(Underway next) {
        return new Control(
                term,
                coordinator,
                aliveAt,
                delays,
                plan,
                watermark,
                history,
                lastWithInput,
                next,
                holds,
                origin,
                voters);
    }
}
