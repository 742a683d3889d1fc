package dev.windlass.engine.read;

import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.platform.Scheduler;
import dev.windlass.engine.state.CarriedState;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One partition's queries, which are answered in order, beside its loop. However many of them wait, they hold one thread, so queries
 * to other partitions go ahead. One that reads for long steps aside, and lets those behind it pass. Any thread may use this.
 */
public final class QueryQueue {
    private static final long LONG_MILLIS = 100;

    private final CarriedState state;
    private final Scheduler scheduler;

    /** The first has been handed to a thread. */
    private final Queue<CompletableFuture<Turn>> unanswered = new ArrayDeque<>();

    /** Only one, since each holds heap that no account has. */
    private final AtomicBoolean hasOneAside = new AtomicBoolean();

    public QueryQueue(CarriedState state, Scheduler scheduler) {
        this.state = state;
        this.scheduler = scheduler;
    }

    /** Returns at once. The future fails with whatever {@link CarriedState#answer} throws. */
    public CompletableFuture<Rows> answer(Query query, Rows request, long window) {
        return answer(query, request, window, () -> true);
    }

    /** Like {@link #answer(Query, Rows, long)}, but fails once the answer is no longer wanted: when it is due, or in a long read. */
    public CompletableFuture<Rows> answer(Query query, Rows request, long window, BooleanSupplier stillWanted) {
        CompletableFuture<Turn> itsTurn = new CompletableFuture<>();
        Runnable requireWanted = () -> {
            if (!stillWanted.getAsBoolean()) {
                throw EngineException.unavailable("Query '" + query.name() + "' has taken too long in its partition");
            }
        };
        CompletableFuture<Rows> answer = itsTurn.thenApply(turn -> {
            requireWanted.run();
            return state.answer(query, request, window, () -> {
                turn.stepAsideIfLong();
                requireWanted.run();
            });
        });
        add(itsTurn);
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

    private synchronized void add(CompletableFuture<Turn> query) {
        unanswered.add(query);
        if (unanswered.size() == 1) {
            startFirst();
        }
    }

    /** Each query is a task of its own, so that a busy partition takes turns with the others and with the loop. */
    private void startFirst() {
        CompletableFuture<Turn> first = unanswered.element();
        scheduler.computeQuery(() -> {
            Turn turn = new Turn();
            first.complete(turn);
            turn.end();
        });
    }

    private synchronized void moveOn() {
        unanswered.remove();
        if (!unanswered.isEmpty()) {
            startFirst();
        }
    }

    /** The run of one query, on its thread. */
    private final class Turn {
        private final long begunAt = scheduler.monotonicMillis();
        private @Nullable Runnable rejoinThreads;
        private boolean hasLeftQueue;

        void stepAsideIfLong() {
            if (hasLeftQueue || scheduler.monotonicMillis() - begunAt < LONG_MILLIS) {
                return;
            }
            if (hasOneAside.compareAndSet(false, true)) {
                hasLeftQueue = true;
                moveOn();
            }
            if (rejoinThreads == null) {
                rejoinThreads = scheduler.stepAsideInQuery();
            }
        }

        void end() {
            if (rejoinThreads != null) {
                rejoinThreads.run();
            }
            if (hasLeftQueue) {
                hasOneAside.set(false);
            } else {
                moveOn();
            }
        }
    }
}
