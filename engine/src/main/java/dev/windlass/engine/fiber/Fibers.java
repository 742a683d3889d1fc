package dev.windlass.engine.fiber;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.health.Backoff;
import dev.windlass.engine.platform.DataLoss;
import dev.windlass.engine.platform.Scheduler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** What a fiber can wait for. Every wait but {@link #compute} ends at once when the fiber's scope is cancelled. */
public final class Fibers {
    /** A time-out that never runs out. */
    public static final long FOREVER = Long.MAX_VALUE;

    /** How often a fiber looks for work that nothing waits for, such as deleting what has expired. */
    public static final long HOUSEKEEPING_MILLIS = 1_000;

    private static final long FIRST_PAUSE_MILLIS = 20;
    private static final long SHORT_PAUSE_MILLIS = 500;

    /**
     * The longest pause between retries grows by this much for each node. That keeps a whole cluster's retries below
     * what its voters can serve, so that an overload of them ends.
     */
    private static final long PAUSE_MILLIS_PER_NODE = 16;

    private final Scheduler scheduler;
    private final long maxPauseMillis;
    private final Scope root;
    private final long startedAt;

    public Fibers(Scheduler scheduler, int nodes) {
        this.maxPauseMillis = Math.max(SHORT_PAUSE_MILLIS, PAUSE_MILLIS_PER_NODE * nodes);
        this.scheduler = scheduler;
        this.root = new Scope(scheduler);
        this.startedAt = scheduler.monotonicMillis();
    }

    /** Returns the monotonic time in milliseconds. */
    public long now() {
        return scheduler.monotonicMillis();
    }

    public long nowNanos() {
        return scheduler.monotonicNanos();
    }

    public RandomGenerator random() {
        return scheduler.random();
    }

    public Scope newScope() {
        return new Scope(scheduler);
    }

    /** Starts a fiber that is never cancelled. Any thread may call this. */
    public void spawn(Runnable body) {
        scheduler.spawn(() -> root.run(body));
    }

    /** Runs a task that never waits, as if it were a fiber but for less. Any thread may call this. */
    public void runInTurn(Runnable task) {
        scheduler.runInTurn(task);
    }

    /** Runs a call on a fiber, for a thread that is not one, and blocks until it returns or throws. */
    public <T> T enter(Supplier<T> call) {
        requireOutsideFibers();
        return rethrowing(begin(call));
    }

    /** Blocks a thread that is not a fiber until a future completes, and returns or throws its outcome. */
    public <T> T join(CompletableFuture<T> future) {
        requireOutsideFibers();
        return rethrowing(future);
    }

    /**
     * Throws if called on a fiber. Call it before blocking a thread: only one fiber runs at a time, so a blocked one
     * would hang the node.
     */
    public void requireOutsideFibers() {
        if (Scope.CURRENT.isBound() || scheduler.isInTurn()) {
            throw new IllegalStateException("A fiber has made a call that is only for other threads");
        }
    }

    /** Runs a call on a fiber of its own, and returns at once. Any thread may call this. */
    public <T> CompletableFuture<T> begin(Supplier<T> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        spawn(() -> {
            try {
                result.complete(call.get());
            } catch (RuntimeException e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    public void sleep(long millis) {
        park(new CompletableFuture<>(), millis);
    }

    /**
     * Stretches the pause between two polls if this process is {@linkplain Scheduler#crowding short of processor time}.
     */
    public long spaced(long usualMillis) {
        return usualMillis * scheduler.crowding();
    }

    /** Waits for the next moment at which all of this node's housekeeping is done, so that it shares one wake-up. */
    public void awaitHousekeeping() {
        sleep(spaced(HOUSEKEEPING_MILLIS) - (now() - startedAt) % HOUSEKEEPING_MILLIS);
    }

    /** Waits for a future, and tells whether it completed in time, normally or not. */
    public boolean awaitDone(CompletableFuture<?> future, long timeoutMillis) {
        park(future.handle((_, _) -> true), timeoutMillis);
        return future.isDone();
    }

    /**
     * Returns a future's value.
     *
     * @throws EngineException if it fails: the cause if that is one, and otherwise one that says "unavailable"
     */
    public <T> T await(CompletableFuture<T> future) {
        awaitDone(future, FOREVER);
        try {
            return future.join();
        } catch (CompletionException | CancellationException e) {
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            if (cause instanceof EngineException known) {
                throw known;
            }
            EngineException unavailable =
                    EngineException.unavailable(Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
            unavailable.initCause(cause);
            throw unavailable;
        }
    }

    /** Waits for work on other threads, and returns its results in order, or throws the first failure. */
    public <T> List<T> awaitAll(List<CompletableFuture<T>> work) {
        awaitDone(CompletableFuture.allOf(work.toArray(CompletableFuture<?>[]::new)), FOREVER);
        return work.stream().map(Fibers::rethrowing).toList();
    }

    /** Runs work on a compute thread, and returns its result or throws its exception. */
    public <T> T compute(Supplier<T> work) {
        List<T> result = new ArrayList<>(1);
        compute(1, () -> result.add(work.get()));
        return result.getFirst();
    }

    /** Runs up to {@code copies} copies of a task at once. Even a cancelled caller waits, so that none outlives it. */
    public void compute(int copies, Runnable task) {
        Scope scope = Scope.CURRENT.get();
        scope.checkNotCancelled();
        CompletableFuture<Void> all = scheduler.computeAndWait(copies, task);
        scope.checkNotCancelled();
        rethrowing(all);
    }

    /** Runs an action on every item at once. The first exception cancels the rest, and is thrown here. */
    public <T> void forEach(Collection<T> items, Consumer<T> action) {
        if (items.size() <= 1) {
            items.forEach(action);
            return;
        }
        Scope children = newScope();
        CompletableFuture<Void> done = new CompletableFuture<>();
        AtomicInteger remaining = new AtomicInteger(items.size());
        for (T item : items) {
            children.spawn(() -> {
                try {
                    action.accept(item);
                    if (remaining.decrementAndGet() == 0) {
                        done.complete(null);
                    }
                } catch (RuntimeException e) {
                    done.completeExceptionally(e);
                }
            });
        }
        try {
            awaitDone(done, FOREVER);
        } finally {
            children.cancel();
            children.join();
        }
        rethrowing(done);
    }

    /**
     * Repeats an attempt, with pauses that grow, for as long as it throws {@link EngineException}.
     *
     * @throws DataLoss if that is the cause. No try can succeed then, and the node cannot do without the data, so
     *     this stops the node
     */
    public <T> T retry(Supplier<T> attempt, Consumer<EngineException> onFailure) {
        Backoff pauses = new Backoff(this::now, FIRST_PAUSE_MILLIS, maxPauseMillis, Backoff.NEVER_FORGETS);
        while (true) {
            try {
                return attempt.get();
            } catch (EngineException e) {
                if (e.getCause() instanceof DataLoss loss) {
                    throw loss;
                }
                onFailure.accept(e);
            }
            long pauseMillis = pauses.fail();
            sleep(
                    pauseMillis <= SHORT_PAUSE_MILLIS
                            ? pauseMillis
                            : scheduler.random().nextLong(SHORT_PAUSE_MILLIS, pauseMillis));
        }
    }

    void park(CompletableFuture<?> wake, long timeoutMillis) {
        if (timeoutMillis == FOREVER || wake.isDone()) {
            Scope.CURRENT.get().park(wake);
            return;
        }
        CompletableFuture<Void> timer = scheduler.timer(timeoutMillis);
        try {
            Scope.CURRENT.get().park(CompletableFuture.anyOf(wake, timer));
        } finally {
            timer.complete(null);
        }
    }

    private static <T> T rethrowing(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
