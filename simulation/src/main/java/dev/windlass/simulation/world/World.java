package dev.windlass.simulation.world;

import dev.windlass.api.Keys;
import java.time.Duration;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A queue of events in virtual time, which one real thread works through. Everything that happens in a simulation is
 * one of these events, and every choice comes from {@link #random}, so the seed decides the whole run.
 */
public final class World {
    static final ScopedValue<World> CURRENT = ScopedValue.newInstance();

    /** A run that needs this many events to get through one simulated second is spinning. */
    private static final long MAX_EVENTS_PER_SECOND = 5_000_000;

    /** A script that waits without a limit of its own would otherwise never end, since the nodes' timers keep the world going. */
    private static final Duration LONGEST_RUN = Duration.ofHours(3);

    private record Event(
            long atMicros, long order, @Nullable NodeProcess owner, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return atMicros != other.atMicros
                    ? Long.compare(atMicros, other.atMicros)
                    : Long.compare(order, other.order);
        }
    }

    private final long seed;
    private final RandomGenerator random;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final RunLog log = new RunLog();
    private long nowMicros;
    private long scheduled;
    private long traceHash;
    private @Nullable NodeProcess running;
    private @Nullable Throwable failure;

    public World(long seed) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
    }

    /**
     * Runs a script, and all that it starts, until the script ends.
     *
     * @throws SimulationFailure if the script, or any other thread or event, throws
     */
    public void run(Runnable script) {
        CompletableFuture<Void> ended = fork(script);
        try {
            ScopedValue.where(CURRENT, this).run(() -> runUntil(ended));
        } catch (RuntimeException | AssertionError e) {
            fail(e);
        }
        if (failure != null) {
            throw new SimulationFailure(seed, log, failure);
        }
    }

    private void runUntil(CompletableFuture<Void> ended) {
        long checkedAtMillis = -Long.MAX_VALUE;
        for (long count = 1; failure == null && !ended.isDone(); count++) {
            Event event = events.poll();
            if (event == null) {
                throw new IllegalStateException("Every thread is waiting, and nothing is left to wake one");
            }
            nowMicros = event.atMicros;
            if (millis() > LONGEST_RUN.toMillis()) {
                throw new IllegalStateException(
                        "The script has not ended in " + LONGEST_RUN.toHours() + " simulated hours");
            }
            running = event.owner;
            trace(nowMicros + event.order);
            if (running == null) {
                event.action.run();
            } else {
                running.deliver(event.action);
            }
            if (count % MAX_EVENTS_PER_SECOND == 0) {
                if (millis() < checkedAtMillis + 1_000) {
                    throw new IllegalStateException("Threads keep waking each other, and time hardly moves");
                }
                checkedAtMillis = millis();
            }
        }
    }

    /** Ends the run as a failure, unless it has failed already. */
    public void fail(Throwable cause) {
        if (failure == null) {
            failure = cause;
            log("FAILED: " + cause);
        }
    }

    public long micros() {
        return nowMicros;
    }

    public long millis() {
        return nowMicros / 1_000;
    }

    public long seed() {
        return seed;
    }

    public RandomGenerator random() {
        return random;
    }

    public boolean chance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    public <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Schedules an event outside all nodes, which no fault can stop. */
    public void after(long delayMicros, Runnable action) {
        schedule(delayMicros, null, action);
    }

    void schedule(long delayMicros, @Nullable NodeProcess owner, Runnable action) {
        events.add(new Event(nowMicros + delayMicros, scheduled++, owner, action));
    }

    /** Starts a thread outside all nodes. It may block on {@link #sleep} and on {@link CompletableFuture#join}. */
    public void start(Runnable body) {
        SimThread.start(this, turn -> after(0, turn), body);
    }

    /** Starts a thread, and returns a future for its end. */
    public CompletableFuture<Void> fork(Runnable body) {
        CompletableFuture<Void> ended = new CompletableFuture<>();
        start(() -> {
            body.run();
            ended.complete(null);
        });
        return ended;
    }

    public CompletableFuture<Void> timer(long delayMillis) {
        CompletableFuture<Void> timer = new CompletableFuture<>();
        after(delayMillis * 1_000, () -> timer.complete(null));
        return timer;
    }

    public void sleep(long millis) {
        timer(millis).join();
    }

    /** Waits until a future has completed, normally or not, and tells whether it did so in time. */
    public boolean await(CompletableFuture<?> future, long limitMillis) {
        CompletableFuture.anyOf(future.handle((_, _) -> true), timer(limitMillis))
                .join();
        return future.isDone();
    }

    /** Folds a value into the {@link #traceHash}. */
    public void trace(long value) {
        traceHash = Keys.mix(traceHash) + value;
    }

    /** Returns a hash of every event's time and order so far, and of every byte that was sent or stored. */
    public long traceHash() {
        return traceHash;
    }

    /** Returns the process whose code is running now. */
    public NodeProcess runningProcess() {
        if (running == null) {
            throw new IllegalStateException("The caller runs outside all nodes");
        }
        return running;
    }

    /** Adds a line to the log, of which a failure shows the end. */
    public void log(String line) {
        log.add(nowMicros, running == null ? "-" : "node " + running.node(), line);
    }

    /** Adds a line to the log that a failure always shows. */
    public void logFault(String line) {
        log.addFault(nowMicros, line);
    }

    public RunLog runLog() {
        return log;
    }
}
