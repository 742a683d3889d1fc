package dev.windlass.engine.protocol;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Requester;
import dev.windlass.engine.wire.Request;
import java.util.function.Function;

/** Passes a client's change on to the coordinator, in the three steps that {@link Requester} describes. */
public record Orders(NodeContext node) {
    /** The most tries for one order. A try fails if the coordinator is new, or has just changed the same thing. */
    private static final int MAX_TRIES = 10;

    /** Names the last directive that a node had heard while its client was still waiting. Zeros stand for no condition. */
    public record Basis(long term, long sequence) {}

    /** Sends an order to the coordinator, and waits for its answer. This is for threads that are not fibers. */
    public <Q extends Record & Request<Request.Done>> void send(Function<Basis, Q> order) {
        var _ = carryOut(basis -> node.router().callCoordinator(order.apply(basis)));
    }

    /** Like {@link #send}, with a call that takes the order to the coordinator, and is run on a fiber. */
    public <R> R carryOut(Function<Basis, R> call) {
        for (int tries = 1; ; tries++) {
            Basis basis = node.fibers().enter(this::latest);
            Requester.requireCurrentWaiting();
            if (basis.term() == 0) {
                throw EngineException.unavailable("This node is not in contact with a coordinator");
            }
            try {
                return node.fibers().enter(() -> call.apply(basis));
            } catch (EngineException e) {
                if (e.reason() != EngineException.Reason.OVERTAKEN || tries == MAX_TRIES) {
                    throw e;
                }
            }
            node.fibers()
                    .enter(() -> node.view().changed().await(() -> !latest().equals(basis), TimeLimits.RESEND_MILLIS));
        }
    }

    private Basis latest() {
        return new Basis(node.view().term(), node.view().sequence());
    }
}
