package dev.windlass.service.endpoints;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.ReplayStage;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.http.Problem;
import java.time.Duration;
import java.time.Instant;

/** Checks the denials and retractions that an admin makes again in a replay, with the times that they had in the backed-up cluster. */
final class ReplayedChanges {
    /** No retraction was ever dated further beyond the windows that took links. */
    private static final Duration MAX_LEAD = Duration.ofDays(1);

    private ReplayedChanges() {}

    /** Returns the first open window, or refuses a call with the given field unless the cluster is replaying. */
    static long requireReplay(String field, Backend backend) {
        backend.requireNoRestore();
        ClusterStatus status = backend.engine().recentStatus();
        Long firstOpen = status.firstOpenWindow();
        if (firstOpen == null) {
            throw EngineException.unavailable("This node is not in contact with a coordinator");
        }
        if (status.writers().replay() == ReplayStage.NONE) {
            throw new Problem(409, "'" + field + "' goes only with a restored cluster that has not gone live");
        }
        return firstOpen;
    }

    /** Returns the window of a retraction that is made again, or refuses it unless it can get exactly that {@code until}. */
    static long windowOfRetraction(long until, long lastUntil, Backend backend) {
        EngineSettings settings = backend.settings();
        long window = settings.windowOf(until) - 1;
        long firstOpen = requireReplay("until", backend);
        long present = backend.engine().clusterTime().orElseGet(System::currentTimeMillis);
        long reach = Math.max(firstOpen, settings.windowOf(present)) + settings.futureWindows();
        if (settings.startOf(window + 1) != until || window > reach + settings.windowOf(MAX_LEAD.toMillis())) {
            throw Problem.badRequest(
                    "until must be the end of a window that the first cluster can have had, as its reply said");
        }
        if (window < firstOpen) {
            throw new Problem(
                    409,
                    "The windows up to %s have closed. Make retractions again before 'windlass replay', and only those that the backup lacks"
                            .formatted(Instant.ofEpochMilli(until)));
        }
        if (until < lastUntil) {
            throw new Problem(
                    409,
                    "An earlier request has the later until %s. Make retractions again in their order, the oldest first"
                            .formatted(Instant.ofEpochMilli(lastUntil)));
        }
        return window;
    }
}
