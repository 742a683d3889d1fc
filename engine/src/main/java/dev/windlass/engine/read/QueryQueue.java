package dev.windlass.engine.read;

import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.engine.state.CarriedState;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * One partition's queries, which are answered in order. However many of them wait for a loop's step to leave the
 * partition, they hold one thread, so queries to other partitions go ahead. Any thread may use this.
 */
public final class QueryQueue {
    private final CarriedState state;
    private final Executor threads;

    /** The first has been handed to a thread. */
    private final Queue<Runnable> unanswered = new ArrayDeque<>();

    public QueryQueue(CarriedState state, Executor threads) {
        this.state = state;
        this.threads = threads;
    }

    /** Returns at once. The future fails with whatever {@link CarriedState#answer} throws. */
    public CompletableFuture<Rows> answer(Query query, Rows request, long window) {
        return CompletableFuture.supplyAsync(() -> state.answer(query, request, window), this::add);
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
        threads.execute(() -> {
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
