package dev.windlass.engine.platform;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The one thread that carries a node's fibers and their timers. Only one fiber runs at a time, so more threads would gain nothing, and
 * each timer and each change of fibers would wake two or three of them. See journal/decisions/cluster/idle-nodes.md.
 *
 * <p>Nothing here takes a lock. A fiber that waited for one could be woken only through that same lock.
 */
final class FiberThread {
    private static final long MAX_DELAY_MILLIS = TimeUnit.DAYS.toMillis(36_500);
    private static final int MAX_TURNS_OF_STAND_IN = 8;

    private final Queue<Runnable> ready = new ConcurrentLinkedQueue<>();
    private final ConcurrentNavigableMap<Deadline, CompletableFuture<Void>> timers = new ConcurrentSkipListMap<>();
    private final AtomicLong timersSet = new AtomicLong();
    private final long startNanos = System.nanoTime();
    private final Executor others = Executors.newWorkStealingPool();
    private final Thread thread = Thread.ofPlatform().name("fibers").daemon().unstarted(this::run);

    /** The thread that is in {@link #standInFor}, the fiber that it carries just now, and the fibers that wait for it. */
    private final AtomicReference<@Nullable Thread> standIn = new AtomicReference<>();

    private volatile @Nullable Thread onStandIn;
    private final Queue<Seat> forStandIn = new ConcurrentLinkedQueue<>();

    /** A timer for before this has to wake the thread. It is 0 while that is awake. */
    private volatile long asleepUntilNanos;

    private record Deadline(long nanos, long number) implements Comparable<Deadline> {
        @Override
        public int compareTo(Deadline other) {
            return nanos == other.nanos ? Long.compare(number, other.number) : Long.compare(nanos, other.nanos);
        }
    }

    FiberThread() {
        thread.start();
    }

    /** A JVM that was not started by the launcher may allow only its own carriers. Those cost more, and are as right. */
    void start(Runnable fiber) {
        Seat seat = new Seat();
        Thread virtual = Carriers.on(seat).orElseGet(Thread::ofVirtual).unstarted(fiber);
        seat.virtual = virtual;
        virtual.start();
    }

    /**
     * Runs an action. If this thread is asleep, the caller then carries the fibers that the action has started or woken, and those that they
     * wake in turn. It never gets other fibers, whose turns may be long, and it passes on what is left after a few turns.
     */
    void standInFor(Runnable action) {
        Thread caller = Thread.currentThread();
        if (caller.isVirtual() || asleepUntilNanos == 0 || !standIn.compareAndSet(null, caller)) {
            action.run();
            return;
        }
        try {
            action.run();
            for (int turns = 0; turns < MAX_TURNS_OF_STAND_IN && forStandIn.poll() instanceof Seat seat; turns++) {
                onStandIn = seat.virtual;
                Objects.requireNonNull(seat.fiber).run();
                onStandIn = null;
            }
        } finally {
            while (forStandIn.poll() instanceof Seat seat) {
                resume(Objects.requireNonNull(seat.fiber));
            }
            standIn.set(null);
        }
    }

    private boolean isOnStandIn() {
        Thread current = Thread.currentThread();
        return current.equals(standIn.get()) || current.equals(onStandIn);
    }

    CompletableFuture<Void> timer(long delayMillis) {
        CompletableFuture<Void> due = new CompletableFuture<>();
        long delayNanos = TimeUnit.MILLISECONDS.toNanos(Math.clamp(delayMillis, 0, MAX_DELAY_MILLIS));
        Deadline deadline = new Deadline(nowNanos() + delayNanos, timersSet.incrementAndGet());
        timers.put(deadline, due);
        var _ = due.whenComplete((_, _) -> {
            var _ = timers.remove(deadline);
        });
        if (deadline.nanos() < asleepUntilNanos) {
            LockSupport.unpark(thread);
        }
        return due;
    }

    private void resume(Runnable fiber) {
        ready.add(fiber);
        if (asleepUntilNanos > 0) {
            LockSupport.unpark(thread);
        }
    }

    private void run() {
        while (true) {
            var first = timers.firstEntry();
            boolean isDue = first != null && first.getKey().nanos() <= nowNanos();
            if (first != null && isDue) {
                var _ = timers.remove(first.getKey());
                first.getValue().complete(null);
            }
            Runnable fiber = ready.poll();
            if (fiber != null) {
                fiber.run();
            } else if (!isDue) {
                sleep();
            }
        }
    }

    /** It says that it sleeps before it takes its last look, so that whoever adds something after that look wakes it. */
    private void sleep() {
        asleepUntilNanos = Long.MAX_VALUE;
        var first = timers.firstEntry();
        long untilNanos = first == null ? Long.MAX_VALUE : first.getKey().nanos();
        asleepUntilNanos = untilNanos;
        if (ready.isEmpty()) {
            LockSupport.parkNanos(untilNanos - nowNanos());
        }
        asleepUntilNanos = 0;
    }

    private long nowNanos() {
        return System.nanoTime() - startNanos;
    }

    /** One fiber's scheduler. Any virtual thread that the fiber starts inherits it, and must not hold the fibers up. */
    private final class Seat implements Executor {
        private @Nullable Runnable fiber;
        private @Nullable Thread virtual;

        @Override
        public void execute(Runnable continuation) {
            if (fiber == null) {
                fiber = continuation;
            }
            if (!fiber.equals(continuation)) {
                others.execute(continuation);
            } else if (isOnStandIn()) {
                forStandIn.add(this);
                // A fiber that the stand-in has just left may be running elsewhere already, and the stand-in be gone by now.
                if (!isOnStandIn() && forStandIn.remove(this)) {
                    resume(continuation);
                }
            } else {
                resume(continuation);
            }
        }
    }
}
