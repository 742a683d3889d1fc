package dev.windlass.server.endpoints;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Requester;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Route;
import dev.windlass.server.stored.Attempts.Attempt;
import java.io.IOException;
import java.util.Optional;

/** Keeps a request that its client has given up from changing anything: see {@link Requester}. */
record Changes(Backend backend) {
    private static final String ATTEMPT = "Windlass-Attempt";

    /**
     * Wraps a route so that a request which its client has given up is refused. That has no effect on a call that
     * changes nothing, or whose change can only go one way.
     */
    Route guarding(Route route) {
        if (route.isRead()) {
            return route;
        }
        // A request with an attempt number needs a thread, since recording the attempt may mean waiting for the voters.
        Route threadedIfNumbered = route.aroundQuick(
                quick -> call -> call.header(ATTEMPT, text -> text).isPresent() ? null : quick.start(call));
        return threadedIfNumbered.answeredBy((call, reply) -> {
            Optional<Attempt> attempt =
                    call.header(ATTEMPT, text -> Attempt.parse(text, call.user().name()));
            Requester requester = () -> requireWaiting(call, attempt);
            try {
                attempt.ifPresent(next -> backend.attempts().begin(next));
                ScopedValue.where(Requester.CURRENT, requester).call(() -> {
                    route.endpoint().answer(call, reply);
                    return true;
                });
            } catch (EngineException e) {
                throw Problem.of(e);
            } catch (IOException | InterruptedException | RuntimeException e) {
                throw e;
            } catch (Exception e) {
                throw new IllegalStateException("An endpoint throws nothing else", e);
            }
        });
    }

    private void requireWaiting(Call call, Optional<Attempt> attempt) {
        if (attempt.isPresent() && backend.attempts().isSuperseded(attempt.get())) {
            throw dropped("its client has made a later attempt at it");
        }
        if (attempt.isEmpty() && call.mayHaveWaitedThroughPause()) {
            throw dropped("this node was paused, and its client may have sent it elsewhere since");
        }
        if (call.hasClientLeft()) {
            throw dropped("its client has closed the connection, or the sending side of it");
        }
    }

    private static Problem dropped(String reason) {
        return new Problem(503, "The change was dropped, because " + reason);
    }
}
