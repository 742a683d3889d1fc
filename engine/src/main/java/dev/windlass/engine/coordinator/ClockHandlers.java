package dev.windlass.engine.coordinator;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.ReplayStage;
import dev.windlass.engine.protocol.CoordinatorCalls;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Origin;
import dev.windlass.engine.wire.Request;
import java.util.function.Supplier;

/**
 * Answers the calls that drive the manual clock, whenever this node is the coordinator. Each checks its conditions twice: first to
 * name the cause of a refusal, and again in the decision, since a restore may begin or a writer register in between.
 */
record ClockHandlers(EngineSettings settings, TimeLimit limit) {
    /** Registers the handlers. {@code coordinator} must throw {@link EngineException} while this node is not the coordinator. */
    static void open(NodeContext node, Supplier<Coordinator> coordinator) {
        ClockHandlers handlers = new ClockHandlers(node.settings(), new TimeLimit(node.settings()));
        node.rpc()
                .serve(
                        CoordinatorCalls.AdvanceWatermark.class,
                        request -> handlers.advanceWatermark(coordinator.get(), request));
        node.rpc().serve(CoordinatorCalls.UseWallClock.class, _ -> handlers.useWallClock(coordinator.get()));
        node.rpc().serve(CoordinatorCalls.ConfirmSenders.class, _ -> confirmSenders(coordinator.get()));
    }

    private Request.Done advanceWatermark(Coordinator current, CoordinatorCalls.AdvanceWatermark request) {
        long time = request.time();
        Control before = current.readControl();
        if (before.watermark().clock() != ClockMode.MANUAL) {
            throw new EngineException(
                    EngineException.Reason.WRONG_CLOCK,
                    "The cluster is on the wall clock, which moves the watermark itself");
        }
        requireNoRestore(before);
        if (before.progress().isReplaying() && !request.isByAdmin()) {
            throw new EngineException(
                    EngineException.Reason.NEEDS_ADMIN,
                    "Only an admin may move the watermark of a restored cluster. A sender registers as a writer, and"
                            + " its mark closes windows once an admin has run 'windlass replay'");
        }
        limit.require("watermark", time, current);
        if (request.isByAdmin()) {
            followMarksIfReplaying(current);
        }
        current.replay().requireNonePassedBy(time, current.stored());
        long below = Math.min(settings.windowOf(time), EngineSettings.LAST_WINDOW + 1);
        long calledAt = current.clusterTime();
        current.propose(
                control -> allowsClosing(control)
                                && (request.isByAdmin() || !control.progress().isReplaying())
                                && current.replay().passedBy(time, control).isEmpty()
                                && below > control.watermark().firstOpen()
                        ? control.withWatermark(control.watermark()
                                .closedBelow(below, calledAt, Math.max(calledAt, current.clusterTime())))
                        : control,
                (control, roster) ->
                        roster.all(control.plan(), report -> report.input().sealedBelow() >= below),
                "Not every node has closed the windows yet");
        return new Request.Done();
    }

    private Request.Done useWallClock(Coordinator current) {
        requireNoRestore(current.readControl());
        limit.requirePresentOpen(current.readControl().watermark(), current.clusterTime());
        followMarksIfReplaying(current);
        current.replay().requireNoneFarBehind(current.clusterTime(), current.stored());
        current.propose(
                control -> {
                    long now = current.clusterTime();
                    return allowsClosing(control)
                                    && !limit.closesPresent(control.watermark(), now)
                                    && current.replay().farBehind(now, control).isEmpty()
                            ? control.onWallClockFrom(now)
                            : control;
                },
                (control, _) -> control.watermark().clock() == ClockMode.WALL,
                "The change of clock is not stored yet");
        current.awaitAllInformed();
        return new Request.Done();
    }

    private static Request.Done confirmSenders(Coordinator current) {
        Control control = current.readCurrentControl();
        requireNoRestore(control);
        Origin origin = control.origin();
        if (origin == null || !origin.announced()) {
            throw new EngineException(
                    EngineException.Reason.WRONG_CLOCK,
                    "This cluster was not restored from a backup, so it has no replay");
        }
        followMarksIfReplaying(current);
        return new Request.Done();
    }

    /**
     * During a replay, stores that an admin has confirmed all senders, so that their marks start closing windows. That holds even if
     * the rest of the call is refused.
     */
    private static void followMarksIfReplaying(Coordinator current) {
        if (current.stored().progress().isReplaying()) {
            current.writers().awaitOpen();
            current.propose(
                    control -> control.progress().isRestoring()
                            ? control
                            : control.withReplay(control.replay().withAllSenders()),
                    (control, _) -> control.replayStage() != ReplayStage.AWAITING_SENDERS,
                    "The word that all senders are there is not stored yet");
        }
    }

    private static boolean allowsClosing(Control control) {
        return control.watermark().clock() == ClockMode.MANUAL
                && !control.progress().isRestoring()
                && control.replayStage() != ReplayStage.AWAITING_SENDERS;
    }

    /**
     * Refuses a call that would close windows during a restore. The error is not a temporary one, since the input that came after
     * the backup must be sent first.
     */
    private static void requireNoRestore(Control control) {
        if (control.progress().isRestoring()) {
            throw new EngineException(
                    EngineException.Reason.WRONG_CLOCK,
                    "No window can close during a restore. Finish it, and send the input that came after the backup first");
        }
    }
}
