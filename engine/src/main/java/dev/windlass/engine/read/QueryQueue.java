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
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One partition's queries, which are answered in order, beside its loop. However many of them wait, they hold one thread, so queries
 * to other partitions go ahead. One that reads for long steps aside, and lets those behind it pass. Any thread may use this.
 */
public final class QueryQueue {
    private static final long LONG_MILLIS = 100;

    /**
     * A long query that cannot move to the queue for long queries drops its work after this time, and starts again when
     * it can.
     */
    private static final long PUT_OFF_MILLIS = 500;

    /**
     * The most steps of walks that may wait here. No memory is reserved for them, and the node that began a walk repeats a step that
     * is dropped.
     */
    private static final int MOST_WAITING_STEPS = 1_024;

    private final CarriedState state;
    private final Scheduler scheduler;
    private final Line unanswered = new Line();

    /** The queue for long queries. They run one at a time too, since each holds heap that no memory account tracks. */
    private final Line aside = new Line();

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
        Runnable requireWanted = () -> {
            if (!stillWanted.getAsBoolean()) {
                throw EngineException.unavailable("Query '" + query.name() + "' has taken too long in its partition");
            }
        };
        Question question = new Question(inPause -> {
            requireWanted.run();
            return state.answer(query, request, window, () -> {
                inPause.run();
                requireWanted.run();
            });
        });
        unanswered.add(question);
        return question.answer;
    }

    /**
     * Like {@link #answer}, but runs a {@linkplain Query.BriefHandler brief} query on the calling thread if it need not wait. If the
     * caller {@code isBehind} with its own work, the query goes to a query thread instead, unless others are already queued there.
     */
    CompletableFuture<Rows> answerSoonest(Query query, Rows request, long window, boolean isBehind) {
        if (isBehind && unanswered.size() == 0) {
            return answer(query, request, window);
        }
        try {
            Optional<Rows> atOnce = query.handler() instanceof Query.BriefHandler
                    ? state.answerAtOnce(query, request, window)
                    : Optional.empty();
            if (atOnce.isEmpty() && unanswered.size() >= MOST_WAITING_STEPS) {
                throw EngineException.unavailable("Too many queries are waiting for this partition");
            }
            return atOnce.isPresent()
                    ? CompletableFuture.completedFuture(atOnce.get())
                    : answer(query, request, window);
        } catch (EngineException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private final class Line {
        /** The waiting queries. The one at the head has been handed to a thread. */
        private final Queue<Question> questions = new ArrayDeque<>();

        synchronized int size() {
            return questions.size();
        }

        synchronized void add(Question question) {
            questions.add(question);
            if (questions.size() == 1) {
                startFirst();
            }
        }

        /** Takes over a query that is running already, if this queue is empty. Returns whether it did. */
        synchronized boolean adopt(Question running) {
            return questions.isEmpty() && questions.add(running);
        }

        synchronized void moveOn() {
            questions.remove();
            if (!questions.isEmpty()) {
                startFirst();
            }
        }

        /**
         * Starts the first waiting query. Each is a task of its own, so that a busy partition shares the threads with
         * the others and with the loop.
         */
        private void startFirst() {
            scheduler.computeQuery(questions.element()::run);
        }
    }

    /** One query and its answer. Only the thread that runs the query changes this object. */
    private final class Question {
        final CompletableFuture<Rows> answer = new CompletableFuture<>();

        /** Computes the answer. It is given a task to run in each of its pauses. */
        private final Function<Runnable, Rows> computation;

        private long begunAt;
        private boolean isAside;
        private boolean isPutOff;
        private @Nullable Runnable rejoinThreads;

        Question(Function<Runnable, Rows> computation) {
            this.computation = computation;
        }

        void run() {
            begunAt = scheduler.monotonicMillis();
            CompletableFuture<Rows> attempt =
                    CompletableFuture.<Runnable>completedFuture(this::pause).thenApply(computation);
            if (isPutOff && !isAside) {
                isAside = true;
                aside.add(this);
                unanswered.moveOn();
                return;
            }
            var _ = attempt.handle(
                    (rows, failure) -> failure == null ? answer.complete(rows) : answer.completeExceptionally(failure));
            if (rejoinThreads != null) {
                rejoinThreads.run();
            }
            (isAside ? aside : unanswered).moveOn();
        }

        private void pause() {
            long millis = scheduler.monotonicMillis() - begunAt;
            if (!isAside && millis >= LONG_MILLIS && aside.adopt(this)) {
                isAside = true;
                unanswered.moveOn();
            }
            if (!isAside && millis >= PUT_OFF_MILLIS) {
                isPutOff = true;
                throw EngineException.unavailable("The query has to wait for another long one");
            }
            if (isAside && rejoinThreads == null) {
                rejoinThreads = scheduler.stepAsideInQuery();
            }
        }
    }
}
