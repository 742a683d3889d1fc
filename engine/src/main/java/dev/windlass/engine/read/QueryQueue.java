package dev.windlass.engine.read;

import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.platform.Scheduler;
import dev.windlass.engine.protocol.Router;
import dev.windlass.engine.state.CarriedState;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * One partition's queries, which are answered in order, beside its loop. However many of them wait, they hold one thread, so queries
 * to other partitions go ahead. Any thread may use this.
 */
public final class QueryQueue {
    private final CarriedState state;
    private final Scheduler scheduler;

    /** The first has been handed to a thread. */
    private final Queue<Runnable> unanswered = new ArrayDeque<>();

    public QueryQueue(CarriedState state, Scheduler scheduler) {
        this.state = state;
        this.scheduler = scheduler;
    }

    /** Returns at once. The future fails with whatever {@link CarriedState#answer} throws. */
    public CompletableFuture<Rows> answer(Query query, Rows request, long window) {
        return answer(query, request, window, () -> true);
    }

    /** Like {@link #answer(Query, Rows, long)}, but fails once the answer is no longer wanted: when it is due, or in a long read of old values. Such a read also gives way to a pass after 3 s. */
    public CompletableFuture<Rows> answer(Query query, Rows request, long window, BooleanSupplier stillWanted) {
        CompletableFuture<Query> itsTurn = new CompletableFuture<>();
        CompletableFuture<Rows> answer = itsTurn.thenApply(due -> {
            long begunAt = scheduler.monotonicMillis();
            Runnable requireWanted = () -> {
                boolean holdsUpLoop =
                        state.isAwaited() && scheduler.monotonicMillis() - begunAt >= Router.RESEND_MILLIS;
                if (holdsUpLoop || !stillWanted.getAsBoolean()) {
                    throw EngineException.unavailable("Query '" + due.name() + "' has taken too long in its partition");
                }
            };
            requireWanted.run();
            try {
                return state.answer(due, request, window, requireWanted);
            } catch (EngineException e) {
                // Thrown inside the query, that would count as the job's failure.
                requireWanted.run();
                throw e;
            }
        });
        add(() -> itsTurn.complete(query));
        return answer;
    }

    /** Like {@link #answer}, but a {@linkplain Query.BriefHandler brief} query runs on the calling thread if it need not wait. */
    CompletableFuture<Rows> answerSoonest(Query query, Rows request, long window) {
        try {
            Optional<Rows> atOnce = query.handler() instanceof Query.BriefHandler
                    ? state.answerAtOnce(query, request, window)
                    : Optional.empty();
            return atOnce.isPresent()
                    ? CompletableFuture.completedFuture(atOnce.get())
                    : answer(query, request, window);
        } catch (EngineException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private synchronized void add(Runnable query) {
        unanswered.add(query);
        if (unanswered.size() == 1) {
            startFirst();
        }
    }

    /** Each query is a task of its own, so that a busy partition takes turns with the others and with the loop. */
    private void startFirst() {
        Runnable first = unanswered.element();
        scheduler.computeQuery(() -> {
            first.run();
            moveOn();
        });
    }

    private synchronized void moveOn() {
        unanswered.remove();
        if (!unanswered.isEmpty()) {
            startFirst();
        }
    }
}
