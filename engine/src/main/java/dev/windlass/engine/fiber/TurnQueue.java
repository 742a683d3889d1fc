package dev.windlass.engine.fiber;

import java.util.ArrayList;
import java.util.List;

/**
 * Runs short tasks from any thread in their order, with the fibers' exclusive access. Tasks that come while it waits
 * for that access run together.
 */
public final class TurnQueue {
    private final Fibers fibers;
    private List<Runnable> waiting = new ArrayList<>();

    public TurnQueue(Fibers fibers) {
        this.fibers = fibers;
    }

    /** The task must not wait. */
    public void add(Runnable task) {
        if (addFirst(task)) {
            fibers.runInTurn(() -> takeAll().forEach(Runnable::run));
        }
    }

    private synchronized boolean addFirst(Runnable task) {
        waiting.add(task);
        return waiting.size() == 1;
    }

    private synchronized List<Runnable> takeAll() {
        List<Runnable> taken = waiting;
        waiting = new ArrayList<>();
        return taken;
    }
}
