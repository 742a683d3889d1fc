package dev.windlass.engine.platform;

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

    private final Queue<Runnable> ready = new ConcurrentLinkedQueue<>();
    private final ConcurrentNavigableMap<Deadline, CompletableFuture<Void>> timers = new ConcurrentSkipListMap<>();
    private final AtomicLong timersSet = new AtomicLong();
    private final long startNanos = System.nanoTime();
    private final Executor others = Executors.newWorkStealingPool();
    private final Thread thread = Thread.ofPlatform().name("fibers").daemon().unstarted(this::run);

    /** Until when the thread sleeps, or 0 while it is awake. Adding an earlier timer must wake it. */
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

    /**
     * Starts a fiber on this thread. A JVM that was not started by the launcher may allow only its default carrier
     * threads, which cost more but are just as correct.
     */
    void start(Runnable fiber) {
        Carriers.on(new Seat()).orElseGet(Thread::ofVirtual).start(fiber);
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

    /**
     * Sleeps until the next timer or task. It announces the sleep before its last check for work, so that whoever adds
     * some after that check wakes it.
     */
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

    /**
     * The executor of one fiber. Any virtual thread that the fiber starts inherits it, and is run elsewhere so that it
     * cannot hold the fibers up.
     */
    private final class Seat implements Executor {
        private @Nullable Runnable fiber;

        @Override
        public void execute(Runnable continuation) {
            if (fiber == null) {
                fiber = continuation;
            }
            if (fiber.equals(continuation)) {
                resume(continuation);
            } else {
                others.execute(continuation);
            }
        }
    }
}
