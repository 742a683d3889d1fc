package dev.windlass.engine.read;

import dev.windlass.engine.platform.Network;
import dev.windlass.engine.platform.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Hands over together all that has come since the last tick. A tick comes at once after a quiet moment, and otherwise not before a gap has passed.
 * So however many rows a node gets, it sends each peer one packet in a tick, and reads each partition once for each step.
 * journal/decisions/reads/lookups-in-batches.md has the figures.
 *
 * <p>Any thread may use this.
 */
final class Ticks<T> {
    private static final long GAP_NANOS = 800_000;

    private final Network network;
    private final Scheduler clock;
    private final Consumer<List<T>> onTick;
    private List<T> waiting = new ArrayList<>();
    private long nextAtNanos;

    Ticks(Network network, Scheduler clock, Consumer<List<T>> onTick) {
        this.network = network;
        this.clock = clock;
        this.onTick = onTick;
        this.nextAtNanos = clock.monotonicNanos();
    }

    void add(T item) {
        long delayNanos;
        synchronized (this) {
            waiting.add(item);
            if (waiting.size() > 1) {
                return;
            }
            delayNanos = Math.clamp(nextAtNanos - clock.monotonicNanos(), 0, GAP_NANOS);
        }
        network.runAmongFrames(delayNanos, this::tick);
    }

    private void tick() {
        List<T> due;
        synchronized (this) {
            due = waiting;
            waiting = new ArrayList<>();
            nextAtNanos = clock.monotonicNanos() + GAP_NANOS;
        }
        onTick.accept(due);
    }
}
