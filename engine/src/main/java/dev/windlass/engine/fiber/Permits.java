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
            release();
        }
    }

    /** Takes a permit if one is free, and tells whether it has. The caller must then {@link #release} it. */
    public boolean tryTake() {
        if (free == 0) {
            return false;
        }
        free--;
        return true;
    }

    public void release() {
        free++;
        released.raise();
    }
}
