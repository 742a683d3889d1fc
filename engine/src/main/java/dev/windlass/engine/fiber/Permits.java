package dev.windlass.engine.fiber;

/** Limits how many fibers are inside a stretch of code that waits. */
public final class Permits {
    private final Signal released;
    private int free;

    public Permits(Fibers fibers, int count) {
        this.released = new Signal(fibers);
        this.free = count;
    }

    public void hold(Runnable action) {
        released.await(() -> free > 0);
        free--;
        try {
            action.run();
        } finally {
            free++;
            released.raise();
        }
    }
}
