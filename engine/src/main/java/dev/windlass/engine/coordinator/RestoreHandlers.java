package dev.windlass.engine.coordinator;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Kept;
import dev.windlass.engine.backup.BackupCalls;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Origin;
import dev.windlass.engine.state.Version;
import dev.windlass.engine.wire.Request;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Begins and ends a restore, whenever this node is the coordinator. */
final class RestoreHandlers {
    private static final String NEEDS = " A restore needs a new cluster on the manual clock.";

    private RestoreHandlers() {}

    static void open(NodeContext node, Supplier<Coordinator> coordinator) {
        Permits oneAtATime = new Permits(node.fibers(), 1);
        node.rpc()
                .serve(
                        BackupCalls.BeginRestore.class,
                        request -> oneAtATime.call(() -> begin(coordinator.get(), request)));
        node.rpc().serve(BackupCalls.PublishRestored.class, request -> publish(coordinator.get(), request));
    }

    /** Begins a restore. Ingest is stopped first, since only then does finding no input mean that there will be none. */
    private static Request.Done begin(Coordinator coordinator, BackupCalls.BeginRestore request) {
        Origin claim = new Origin(request.backup(), request.window(), /* empty= */ false, /* announced= */ false);
        Control control = coordinator.readCurrentControl();
        Origin origin = control.origin();
        if (origin != null && control.progress().isRestoring() && origin.empty()) {
            if (origin.backup() != request.backup()) {
                throw EngineException.cannotRestore("This cluster holds a part of another backup." + NEEDS);
            }
            return new Request.Done();
        }
        if (!isNew(control)) {
            if (control.progress().isRestoring()) {
                replace(coordinator, origin, null);
            }
            boolean isRepeat = control.published() >= 0 && control.progress().comesFrom(request.backup());
            throw EngineException.cannotRestore(
                    (isRepeat ? "The restore of this backup has finished, so nothing is left to do. " : "")
                            + (control.published() < 0
                                    ? "This cluster has closed windows."
                                    : "This cluster holds windows up to " + control.published() + ".")
                            + NEEDS);
        }
        replace(coordinator, origin, claim);
        coordinator.awaitAllInformed();
        if (coordinator.recentStatus().backlogBytes() > 0) {
            replace(coordinator, claim, null);
            throw EngineException.cannotRestore("This cluster has accepted input." + NEEDS);
        }
        coordinator.propose(
                UnaryOperator.identity(),
                (now, roster) -> roster.all(
                        now.plan(),
                        report -> report.input().accepting() && report.input().backlogBytes() == 0),
                "Not every partition is open yet");
        replace(
                coordinator,
                claim,
                new Origin(request.backup(), request.window(), /* empty= */ true, /* announced= */ true));
        return new Request.Done();
    }

    private static boolean isNew(Control control) {
        return control.watermark().clock() == ClockMode.MANUAL
                && control.watermark().firstOpen() == 0;
    }

    private static void replace(Coordinator coordinator, @Nullable Origin expected, @Nullable Origin next) {
        coordinator.propose(
                control -> Objects.equals(control.origin(), expected) && (next == null || isNew(control))
                        ? control.withOrigin(next)
                        : control,
                (control, _) -> Objects.equals(control.origin(), next),
                "The start of the restore is not stored yet");
    }

    private static Request.Done publish(Coordinator coordinator, BackupCalls.PublishRestored request) {
        Commit commit = request.commit();
        Origin origin = coordinator.readCurrentControl().origin();
        if (origin == null
                || !origin.empty()
                || origin.backup() != request.backup()
                || origin.window() != commit.last()) {
            throw EngineException.cannotRestore("No restore of this backup has begun");
        }
        coordinator.propose(
                control -> control.progress().isRestoring()
                        ? withFirstCommit(control, commit, request.wasLive())
                        : control,
                (control, _) -> !control.progress().isRestoring(),
                "The restored window is not published yet");
        coordinator.awaitAllInformed();
        return new Request.Done();
    }

    private static Control withFirstCommit(Control control, Commit commit, boolean wasLive) {
        Watermark watermark = control.watermark();
        return control.withReplay(Replay.after(wasLive))
                .withWatermark(
                        watermark.firstOpen() > commit.last()
                                ? watermark
                                : watermark.closedBelow(commit.last() + 1, commit.watermarkAt(), commit.closedAt()))
                .withHistory(History.EMPTY
                        .with(commit, Version.endOf(commit.last()))
                        .keeping(Kept.afterRestoring(commit.last())));
    }
}
