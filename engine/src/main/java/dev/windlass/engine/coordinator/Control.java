package dev.windlass.engine.coordinator;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Progress;
import dev.windlass.engine.protocol.Shape;
import dev.windlass.engine.wire.StoredFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that the cluster has decided.
 *
 * @param aliveAt the cluster's time when this was written; it is written again every so often, as a lease
 * @param cut the latest that every partition has stored, of a window that is not published
 */
record Control(
        long term,
        int coordinator,
        long aliveAt,
        Plan plan,
        Watermark watermark,
        History history,
        Attachment.@Nullable Cut cut) {
    static final String KEY = "control";
    static final StoredFormat<Control> FORMAT = new StoredFormat<>("control record", Control.class, 1);

    static Control initial(Shape shape, ClockMode clock) {
        return new Control(0, -1, 0, Plan.none(shape), new Watermark(clock, 0, List.of()), History.EMPTY, null);
    }

    long published() {
        return history.published();
    }

    Progress progress() {
        return new Progress(plan.epoch(), watermark.clock(), watermark.firstOpen(), published());
    }

    Control claimedBy(int node) {
        return new Control(term + 1, node, aliveAt, plan, watermark, history, cut);
    }

    Control withAliveAt(long time) {
        return new Control(term, coordinator, time, plan, watermark, history, cut);
    }

    Control withPlan(Plan next) {
        return new Control(term, coordinator, aliveAt, next, watermark, history, next.resume());
    }

    Control withWatermark(Watermark next) {
        return new Control(term, coordinator, aliveAt, plan, next, history, cut);
    }

    Control withCut(Attachment.Cut next) {
        return new Control(term, coordinator, aliveAt, plan, watermark, history, next);
    }

    Control withHistory(History next) {
        Attachment.Cut stillNeeded = cut != null && cut.window() > next.published() ? cut : null;
        return new Control(
                term, coordinator, aliveAt, plan, watermark.afterPublishing(next.published()), next, stillNeeded);
    }
}
