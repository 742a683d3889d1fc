package dev.windlass.engine.coordinator;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.protocol.Origin;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Progress;
import dev.windlass.engine.protocol.Shape;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.wire.StoredFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that the cluster has decided.
 *
 * @param aliveAt the cluster's time when this was written; it is written again every so often, as a lease
 * @param calmUntil the cluster's time up to which the open windows have had their grace undisturbed, or 0
 * @param lastWithInput the latest published window that had input, however long ago it expired
 * @param cut the latest that every partition has stored, of a window that is not published
 * @param origin the backup that the cluster starts from, if any
 */
record Control(
        long term,
        int coordinator,
        long aliveAt,
        long calmUntil,
        Plan plan,
        Watermark watermark,
        History history,
        long lastWithInput,
        Attachment.@Nullable Cut cut,
        Holds holds,
        @Nullable Origin origin) {
    static final String KEY = "control";
    static final StoredFormat<Control> FORMAT = new StoredFormat<>("control record", Control.class, 3)
            .orOlder(new StoredFormat<>("control record", Format2.class, 2), Format2::upgrade)
            .orOlder(new StoredFormat<>("control record", Format1.class, 1), Format1::upgrade);

    /** As release 0.2.0 stored it. */
    record Format2(
            long term,
            int coordinator,
            long aliveAt,
            long calmUntil,
            Plan plan,
            Watermark watermark,
            History history,
            Attachment.@Nullable Cut cut,
            Holds holds,
            @Nullable Origin origin) {
        /** Any published window may have had input. */
        Control upgrade() {
            return new Control(
                    term,
                    coordinator,
                    aliveAt,
                    calmUntil,
                    plan,
                    watermark,
                    history,
                    history.published(),
                    cut,
                    holds,
                    origin);
        }
    }

    /** As release 0.1.0 stored it. */
    record Format1(
            long term,
            int coordinator,
            long aliveAt,
            Plan plan,
            Watermark watermark,
            History history,
            Attachment.@Nullable Cut cut) {
        /** Drops the cut, because loops now keep other things in their state and messages. Its window runs again. */
        Control upgrade() {
            return new Control(
                    term,
                    coordinator,
                    aliveAt,
                    0,
                    plan,
                    watermark,
                    history,
                    history.published(),
                    null,
                    Holds.NONE,
                    null);
        }
    }

    static Control initial(Shape shape, ClockMode clock) {
        return new Control(
                0,
                -1,
                0,
                0,
                Plan.none(shape),
                new Watermark(clock, 0, List.of()),
                History.EMPTY,
                CarriedState.NO_WINDOW,
                null,
                Holds.NONE,
                null);
    }

    long published() {
        return history.published();
    }

    Progress progress() {
        return new Progress(plan.epoch(), watermark.clock(), watermark.firstOpen(), published(), origin);
    }

    /** Returns the last window whose changes a new plan keeps. A restore's are kept from before they are published. */
    long base() {
        return origin != null && origin.empty() ? Math.max(origin.window(), published()) : published();
    }

    Control claimedBy(int node) {
        return new Control(
                term + 1, node, aliveAt, calmUntil, plan, watermark, history, lastWithInput, cut, holds, origin);
    }

    /** Holds age by at most a lease, so that neither an outage nor a jump of the clock uses them up. */
    Control withAliveAt(long time, long nextCalmUntil) {
        Holds older = holds.olderBy(Math.clamp(time - aliveAt, 0, Coordinator.LEASE_MILLIS));
        return new Control(
                term, coordinator, time, nextCalmUntil, plan, watermark, history, lastWithInput, cut, older, origin);
    }

    /** Notes that the job has gained archives, so that the old one is refused from now on. A loop that it saved runs again. */
    Control withShape(Shape next) {
        if (next.equals(plan.shape())) {
            return this;
        }
        return withPlan(new Plan(
                plan.epoch(), next, plan.members(), plan.owners(), plan.ownedSince(), plan.grid(), plan.base(), null));
    }

    Control withPlan(Plan next) {
        return new Control(
                term,
                coordinator,
                aliveAt,
                calmUntil,
                next,
                watermark,
                history,
                lastWithInput,
                next.resume(),
                holds,
                origin);
    }

    Control withWatermark(Watermark next) {
        return new Control(
                term, coordinator, aliveAt, calmUntil, plan, next, history, lastWithInput, cut, holds, origin);
    }

    Control withCut(Attachment.Cut next) {
        return new Control(
                term, coordinator, aliveAt, calmUntil, plan, watermark, history, lastWithInput, next, holds, origin);
    }

    Control withHolds(Holds next) {
        return new Control(
                term, coordinator, aliveAt, calmUntil, plan, watermark, history, lastWithInput, cut, next, origin);
    }

    Control withOrigin(@Nullable Origin next) {
        return new Control(
                term, coordinator, aliveAt, calmUntil, plan, watermark, history, lastWithInput, cut, holds, next);
    }

    Control withHistory(History next) {
        Attachment.Cut stillNeeded = cut != null && cut.window() > next.published() ? cut : null;
        return new Control(
                term,
                coordinator,
                aliveAt,
                calmUntil,
                plan,
                watermark.afterPublishing(next.published()),
                next,
                next.recent().stream()
                        .filter(commit -> commit.records() > 0)
                        .mapToLong(Commit::last)
                        .reduce(lastWithInput, Math::max),
                stillNeeded,
                holds,
                origin);
    }
}
