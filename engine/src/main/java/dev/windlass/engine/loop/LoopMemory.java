package dev.windlass.engine.loop;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Counts the loop state of the passes that a node is running. A step cannot wait for memory, so requests give way to it. A job
 * that outgrows the heap fails its window, since it would otherwise end one node after the other. Any thread may use this.
 */
public final class LoopMemory implements AutoCloseable {
    private final MemoryAccount account;
    private final Reservation reservation;
    private final Map<PartitionLoop, Long> counted = new HashMap<>();

    public LoopMemory(MemoryAccount account) {
        this.account = account;
        this.reservation = account.openGauge(Use.PASSES);
    }

    /** Comes after each turn of a loop, on the thread that gave it. */
    void count(PartitionLoop loop, long window) {
        long bytes = set(loop, loop.heapBytes(account));
        if (!reservation.canEverHave(bytes)) {
            throw EngineException.jobFailed(
                    ("Window %d needs more than the %d MiB of heap that a node has for its loops."
                                    + " Give the nodes more --memory or a larger -Xmx, or add nodes")
                            .formatted(window, account.largestBytes(Use.PASSES) >> 20));
        }
    }

    synchronized void forget(PartitionLoop loop) {
        set(loop, 0);
        counted.remove(loop);
    }

    @Override
    public void close() {
        reservation.close();
    }

    private synchronized long set(PartitionLoop loop, long bytes) {
        long total = reservation.bytes() + bytes - Objects.requireNonNullElse(counted.put(loop, bytes), 0L);
        reservation.resize(total);
        return total;
    }
}
