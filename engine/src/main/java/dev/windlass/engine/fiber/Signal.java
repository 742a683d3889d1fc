package dev.windlass.engine.fiber;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Lets fibers wait for a condition. Whoever changes what the condition reads calls {@link #raise}. */
public final class Signal {
    private final Fibers fibers;
    private final Set<Waiter> waiters = new LinkedHashSet<>();

    private record Waiter(CompletableFuture<Void> wake, BooleanSupplier condition) {}

    public Signal(Fibers fibers) {
        this.fibers = fibers;
    }

    /** Wakes the fibers whose conditions now hold. */
    public void raise() {
        for (Waiter waiter : waiters) {
            if (!waiter.wake().isDone() && waiter.condition().getAsBoolean()) {
                waiter.wake().complete(null);
            }
        }
    }

    public void await(BooleanSupplier condition) {
        await(condition, Fibers.FOREVER);
    }

    /** Waits until the condition holds or the time is up, and tells whether it holds. */
    public boolean await(BooleanSupplier condition, long timeoutMillis) {
        long start = fibers.now();
        while (!condition.getAsBoolean()) {
            long remaining = timeoutMillis == Fibers.FOREVER ? timeoutMillis : timeoutMillis - (fibers.now() - start);
            if (remaining <= 0) {
                return false;
            }
            Waiter waiter = new Waiter(new CompletableFuture<>(), condition);
            waiters.add(waiter);
            try {
                fibers.park(waiter.wake(), remaining);
            } finally {
                waiters.remove(waiter);
            }
        }
        return true;
    }
}
