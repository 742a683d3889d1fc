package dev.windlass.engine.coordinator;

import dev.windlass.engine.EngineException;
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
    private final Supplier<Coordinator> coordinator;

    private CoordinatorHandlers(Supplier<Coordinator> coordinator) {
        this.coordinator = coordinator;
    }

    /** Registers the handlers. {@code coordinator} must throw {@link EngineException} while this node is not the coordinator. */
    static void open(NodeContext node, Supplier<Coordinator> coordinator) {
        CoordinatorHandlers handlers = new CoordinatorHandlers(coordinator);
        Rpc rpc = node.rpc();
        rpc.serve(
                CoordinatorCalls.ReadProgress.class,
                _ -> coordinator.get().readCurrentControlAtOnce().progress());
        rpc.serveAtOnce(
                CoordinatorCalls.ReadFollowers.class, _ -> coordinator.get().followers());
        rpc.serve(
                CoordinatorCalls.ReadStatus.class,
                request -> request.recent()
                        ? coordinator.get().recentStatus()
                        : coordinator.get().status());
        rpc.serve(CoordinatorCalls.ReadCommit.class, request -> handlers.commitOf(request.window()));
        rpc.serve(CoordinatorCalls.ReadNextWithInput.class, handlers::nextWithInput);
        ClockHandlers.open(node, coordinator);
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
