package dev.windlass.engine.fiber;

import dev.windlass.engine.platform.Scheduler;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Fibers that are cancelled together. A cancelled fiber unwinds from its current or next wait, so it never acts on the
 * world again, except in {@code finally} blocks.
 */
public final class Scope {
    static final ScopedValue<Scope> CURRENT = ScopedValue.newInstance();

    private final Scheduler scheduler;
    private final Set<Sleeper> sleepers = new LinkedHashSet<>();
    private CompletableFuture<Void> idle = CompletableFuture.completedFuture(null);
    private int liveFibers;
    private boolean cancelled;

    private record Sleeper(CompletableFuture<?> wake) {}

    Scope(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Starts a fiber. Any exception that escapes it is a bug, and stops the node. */
    public void spawn(Runnable body) {
        scheduler.spawn(counted(body));
    }

    /** Starts a fiber that spends its time in many calls of {@link Fibers#compute}. */
    public void spawnComputing(Runnable body) {
        scheduler.spawnComputing(counted(body));
    }

    private Runnable counted(Runnable body) {
        if (liveFibers++ == 0) {
            idle = new CompletableFuture<>();
        }
        return () -> {
            try {
                run(body);
            } finally {
                if (--liveFibers == 0) {
                    idle.complete(null);
                }
            }
        };
    }

    public void cancel() {
        cancelled = true;
        List.copyOf(sleepers).forEach(sleeper -> sleeper.wake().complete(null));
    }

    /** Waits, even if the caller is cancelled, until all of this scope's fibers have ended. */
    public void join() {
        if (!idle.isDone()) {
            scheduler.park(idle);
        }
    }

    void run(Runnable body) {
        try {
            checkNotCancelled();
            ScopedValue.where(CURRENT, this).run(body);
        } catch (Cancelled _) {
            // The fiber has unwound, which is all that cancelling asks for.
        }
    }

    /** Parks until {@code wake}, which belongs to this one wait, is completed or this scope is cancelled. */
    void park(CompletableFuture<?> wake) {
        checkNotCancelled();
        if (!wake.isDone()) {
            sleepers.add(new Sleeper(wake));
            scheduler.park(wake);
            sleepers.remove(new Sleeper(wake));
            checkNotCancelled();
        }
    }

    void checkNotCancelled() {
        if (cancelled) {
            throw new Cancelled();
        }
    }
}
