package dev.windlass.engine.coordinator;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.protocol.CoordinatorCalls;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.WriterCalls;
import dev.windlass.engine.wire.Request;
import dev.windlass.engine.wire.Rpc;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Answers the {@link CoordinatorCalls}, whenever this node is the coordinator. */
final class CoordinatorHandlers {
    private final EngineSettings settings;
    private final Supplier<Coordinator> coordinator;
    private final TimeLimit limit;

    private CoordinatorHandlers(EngineSettings settings, Supplier<Coordinator> coordinator) {
        this.settings = settings;
        this.coordinator = coordinator;
        this.limit = new TimeLimit(settings);
    }

    /** {@code coordinator} throws {@link EngineException} while this node is not the coordinator. */
    static void open(NodeContext node, Supplier<Coordinator> coordinator) {
        CoordinatorHandlers handlers = new CoordinatorHandlers(node.settings(), coordinator);
        Rpc rpc = node.rpc();
        rpc.serve(
                CoordinatorCalls.ReadProgress.class,
                _ -> coordinator.get().readCurrentControl().progress());
        rpc.serveAtOnce(
                CoordinatorCalls.ReadFollowers.class, _ -> coordinator.get().followers());
        rpc.serve(
                CoordinatorCalls.ReadStatus.class,
                request -> request.recent()
                        ? coordinator.get().recentStatus()
                        : coordinator.get().status());
        rpc.serve(CoordinatorCalls.ReadCommit.class, request -> handlers.commitOf(request.window()));
        rpc.serve(CoordinatorCalls.ReadNextWithInput.class, handlers::nextWithInput);
        rpc.serve(CoordinatorCalls.AdvanceWatermark.class, request -> handlers.advanceWatermark(request.time()));
        rpc.serve(CoordinatorCalls.UseWallClock.class, _ -> handlers.useWallClock());
        rpc.serve(WriterCalls.Relay.class, relay -> coordinator.get().writers().serve(relay));
        rpc.serve(WriterCalls.ReadMarks.class, _ -> coordinator.get().writers().marks());
        rpc.serve(CoordinatorCalls.SetCancelled.class, request -> {
            coordinator.get().admit("whether the job runs", request.basis());
            coordinator.get().setCancelled(request.cancelled());
            return new Request.Done();
        });
        rpc.serve(CoordinatorCalls.AnnounceStop.class, request -> {
            coordinator.get().failures().notePlannedStop(request.node());
            return new Request.Done();
        });
        rpc.serve(CoordinatorCalls.RecordCut.class, handlers::recordCut);
    }

    private Commit commitOf(long window) {
        Coordinator current = coordinator.get();
        Control control = recordThrough(window, current);
        if (window < control.history().firstKept()) {
            throw EngineException.noLongerKept(window);
        }
        return current.findCommit(control, window, _ -> true)
                .filter(commit -> commit.first() <= window)
                .orElseThrow(() -> EngineException.noLongerKept(window));
    }

    private CoordinatorCalls.MaybeCommit nextWithInput(CoordinatorCalls.ReadNextWithInput request) {
        Coordinator current = coordinator.get();
        Control control = recordThrough(request.lastWindow(), current);
        if (control.history().kept() == null) {
            throw EngineException.unavailable("The coordinator has not worked out yet which windows have expired");
        }
        long from = Math.max(
                Math.min(request.afterWindow(), control.published()) + 1,
                control.history().firstKept());
        return new CoordinatorCalls.MaybeCommit(
                current.findCommit(control, from, commit -> commit.records() > 0 || commit.supersteps() > 0)
                        .filter(commit -> commit.last() <= request.lastWindow())
                        .orElse(null),
                control.history().kept());
    }

    private static Control recordThrough(long publishedWindow, Coordinator current) {
        Control control = current.readControl();
        if (control.published() < publishedWindow) {
            throw EngineException.unavailable("The coordinator has not heard of window " + publishedWindow + " yet");
        }
        return control;
    }

    private Request.Done advanceWatermark(long time) {
        Coordinator current = coordinator.get();
        if (current.readControl().watermark().clock() != ClockMode.MANUAL) {
            throw new EngineException(
                    EngineException.Reason.WRONG_CLOCK,
                    "The cluster is on the wall clock, which moves the watermark itself");
        }
        requireNoRestore(current.readControl());
        limit.require("watermark", time, current);
        long below = Math.min(settings.windowOf(time), EngineSettings.LAST_WINDOW + 1);
        long calledAt = current.clusterTime();
        current.propose(
                control -> control.watermark().clock() == ClockMode.MANUAL
                                && !control.progress().isRestoring()
                                && below > control.watermark().firstOpen()
                        ? control.withWatermark(control.watermark()
                                .closedBelow(below, calledAt, Math.max(calledAt, current.clusterTime())))
                        : control,
                (control, roster) ->
                        roster.all(control.plan(), report -> report.input().sealedBelow() >= below),
                "Not every node has closed the windows yet");
        return new Request.Done();
    }

    private Request.Done useWallClock() {
        Coordinator current = coordinator.get();
        requireNoRestore(current.readControl());
        limit.requirePresentOpen(current.readControl().watermark(), current.clusterTime());
        current.propose(
                control -> control.progress().isRestoring()
                                || limit.closesPresent(control.watermark(), current.clusterTime())
                        ? control
                        : control.withWatermark(new Watermark(
                                ClockMode.WALL,
                                control.watermark().firstOpen(),
                                control.watermark().closings())),
                (control, _) -> control.watermark().clock() == ClockMode.WALL,
                "The change of clock is not stored yet");
        current.awaitAllInformed();
        return new Request.Done();
    }

    /** This is no reason to retry: the input that came after the backup must be sent before its windows close. */
    private static void requireNoRestore(Control control) {
        if (control.progress().isRestoring()) {
            throw new EngineException(
                    EngineException.Reason.WRONG_CLOCK,
                    "No window can close during a restore. Finish it, and send the input that came after the backup first");
        }
    }

    private Request.Done recordCut(CoordinatorCalls.RecordCut request) {
        Attachment.Cut cut = request.cut();
        Predicate<Control> isNewer = control -> control.plan().epoch() == cut.epoch()
                && cut.window() > control.published()
                && request.pass() == control.passes().count()
                && (control.cut() == null || control.cut().barriers() < cut.barriers());
        coordinator
                .get()
                .propose(
                        control -> isNewer.test(control)
                                ? control.withPasses(control.passes().withCutOf(request.build(), request.usedCache()))
                                        .withCut(cut)
                                : control,
                        (control, _) -> cut.equals(control.cut()),
                        "The cut is not recorded yet");
        return new Request.Done();
    }
}
