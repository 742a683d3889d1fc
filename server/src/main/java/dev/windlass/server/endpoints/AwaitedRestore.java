package dev.windlass.server.endpoints;

import dev.windlass.engine.EngineException;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Route;
import java.util.List;

/**
 * Refuses all writes in a cluster that was created for a restore, until the restore has begun. From then on the engine refuses them,
 * until the restore has ended. An earlier write would either make the restore impossible, or survive it and contradict the backup.
 */
final class AwaitedRestore {
    static final String REASON = "This cluster takes no writes until 'windlass restore' has loaded its backup";

    /** The paths that are allowed meanwhile: the restore itself, and those that change no data. */
    private static final List<String> ALLOWED = List.of("/v1/restore", "/v1/nodes/", "/v1/tokens/");

    private final Backend backend;

    /** Is set once the cluster is known not to be waiting for a restore, so that later calls skip the check. */
    private volatile boolean isOver;

    AwaitedRestore(Backend backend) {
        this.backend = backend;
    }

    Route guarding(Route route) {
        if (route.isRead() || ALLOWED.stream().anyMatch(route.pattern()::startsWith)) {
            return route;
        }
        return route.aroundQuick(quick -> call -> isOver ? quick.start(call) : null)
                .answeredBy((call, reply) -> {
                    requireOver();
                    route.endpoint().answer(call, reply);
                });
    }

    private void requireOver() {
        try {
            if (!isOver && isAwaitedBy(backend)) {
                throw new Problem(503, REASON);
            }
        } catch (EngineException e) {
            throw Problem.of(e);
        }
        isOver = true;
    }

    static boolean isAwaitedBy(Backend backend) {
        return backend.stored().isForRestore() && !backend.backups().hasBegunRestore();
    }
}
