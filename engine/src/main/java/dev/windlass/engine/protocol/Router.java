package dev.windlass.engine.protocol;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.wire.Request;
import dev.windlass.engine.wire.Rpc;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Gets a request to the coordinator or to a partition's owner, whoever that is or becomes in the next few seconds. */
public final class Router {

    /**
     * How long a node without a coordinator keeps trying a request. It is probably cut off, and should send its clients
     * elsewhere soon.
     */
    private static final long PATIENCE_WITHOUT_CONTACT_MILLIS = 250;

    private static final long PAUSE_MILLIS = 50;

    private final Fibers fibers;
    private final Rpc rpc;
    private final ClusterView view;

    public Router(Fibers fibers, Rpc rpc, ClusterView view) {
        this.fibers = fibers;
        this.rpc = rpc;
        this.view = view;
    }

    public <R extends Record, Q extends Record & Request<R>> R callCoordinator(Q request) {
        return callCoordinator(request, TimeLimits.ROUTING_MILLIS);
    }

    public <R extends Record, Q extends Record & Request<R>> R callCoordinator(Q request, long patienceMillis) {
        return persist(patienceMillis, () -> {
            long term = view.term();
            return rpc.call(
                    view.coordinator(),
                    request,
                    Math.min(patienceMillis, TimeLimits.RESEND_MILLIS),
                    () -> view.term() == term);
        });
    }

    /**
     * Calls a partition's owner. It gives up at once if the owner is well but this node cannot reach it, since the
     * client can use any other node.
     */
    public <R extends Record, Q extends Record & Request<R>> R callOwner(int partition, Q request) {
        return callOwner(partition, request, TimeLimits.ROUTING_MILLIS);
    }

    /** Calls a partition's owner for up to {@code patienceMillis}, and at least once. */
    public <R extends Record, Q extends Record & Request<R>> R callOwner(
            int partition, Q request, long patienceMillis) {
        Optional<R> answer = withPlan(patienceMillis, plan -> {
            int owner = plan.owners()[partition];
            long since = plan.ownedSince()[partition];
            BooleanSupplier wanted = () -> view.plan().ownedSince()[partition] == since && !isCutFrom(owner);
            return isCutFrom(owner)
                    ? Optional.empty()
                    : Optional.of(rpc.transfer(owner, request, TimeLimits.RESEND_MILLIS, wanted, _ -> {}));
        });
        return answer.orElseThrow(() -> EngineException.unavailable("This node cannot reach node "
                + view.plan().owners()[partition] + ", which owns partition " + partition + ": ask another node"));
    }

    /** Returns for how long to keep trying a read that needs no coordinator. */
    public long patienceMillis() {
        return view.isInContact() ? TimeLimits.ROUTING_MILLIS : PATIENCE_WITHOUT_CONTACT_MILLIS;
    }

    /**
     * Repeats an attempt, each time with the latest plan, while it is "unavailable" and {@code patienceMillis} has not
     * passed.
     */
    public <T> T withPlan(long patienceMillis, Function<Plan, T> attempt) {
        return persist(patienceMillis, () -> {
            if (view.plan().epoch() == 0) {
                throw EngineException.unavailable("The cluster is starting");
            }
            return attempt.apply(view.plan());
        });
    }

    private boolean isCutFrom(int node) {
        return rpc.isSilent(node) && view.vouchesFor(node);
    }

    private <T> T persist(long patienceMillis, Supplier<T> attempt) {
        long deadline = fibers.now() + patienceMillis;
        while (true) {
            if (!view.isInContact()) {
                throw EngineException.unavailable("This node is not in contact with a coordinator");
            }
            long term = view.term();
            long epoch = view.plan().epoch();
            try {
                return attempt.get();
            } catch (EngineException e) {
                if (e.reason() != EngineException.Reason.UNAVAILABLE || fibers.now() + PAUSE_MILLIS >= deadline) {
                    throw e;
                }
            }
            view.changed().await(() -> view.term() != term || view.plan().epoch() != epoch, PAUSE_MILLIS);
        }
    }
}
