package dev.windlass.engine.fiber;

import java.util.function.Supplier;

/** Limits how many fibers are inside a stretch of code that waits. */
public final class Permits {
    private final Signal released;
    private int free;

    public Permits(Fibers fibers, int count) {
        this.released = new Signal(fibers);
        this.free = count;
    }

    public void hold(Runnable action) {
        call(() -> {
            action.run();
            return true;
        });
    }

    public <T> T call(Supplier<T> action) {
        released.await(() -> free > 0);
        free--;
        try {
            return action.get();
        } finally {
            free++;
            released.raise();
        }
    }
}
