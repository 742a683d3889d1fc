package dev.windlass.engine.loop;

import dev.windlass.api.HeapGate;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the loop state of the passes that a node is running. A step cannot wait for memory, so requests give way to it. A job
 * that outgrows the heap fails its window, since it would otherwise end one node after the other. Any thread may use this.
 */
public final class LoopMemory implements AutoCloseable {
    /** Loops that have allocated less than 1/10 of the heap are not what fills it. */
    private static final int HEAP_PER_HARMLESS_BYTE = 10;

    /** The heap is checked each time that loops have allocated another 1/200 of it. */
    private static final int HEAP_PER_UNWATCHED_BYTE = 200;

    private final MemoryAccount account;
    private final Reservation reservation;
    private final Map<PartitionLoop, Long> counted = new HashMap<>();
    private final AtomicLong allocatedBytes = new AtomicLong();
    private volatile @Nullable EngineException refusal;

    public LoopMemory(MemoryAccount account) {
        this.account = account;
        this.reservation = account.openGauge(Use.PASSES);
    }

    /**
     * Returns an account for work that runs beside loops which may have filled the heap. If that work is refused
     * memory, the loops do not fail.
     */
    public static LoopMemory besideLoops(MemoryAccount account) {
        LoopMemory memory = new LoopMemory(account);
        memory.allocatedBytes.set(account.heapBytes() / HEAP_PER_HARMLESS_BYTE);
        return memory;
    }

    public boolean hasRefused() {
        return refusal != null;
    }

    /**
     * Recounts a loop's state, and fails the window if that can never fit. Call it after each call into the loop, on
     * the same thread.
     */
    void count(PartitionLoop loop, long window) {
        long bytes = set(loop, loop.heapBytes(account));
        if (!reservation.canEverHave(bytes)) {
            throw tooLarge(window);
        }
    }

    /** Runs a window's code, with a {@link HeapGate} for its arrays. A refusal fails the window even if the job catches it. */
    public void run(long window, Runnable turns) {
        if (account.guard().isEmpty()) {
            turns.run();
            return;
        }
        try {
            ScopedValue.where(HeapGate.CURRENT, new Gate(window)).run(turns);
        } catch (EngineException e) {
            throw Objects.requireNonNullElse(refusal, e);
        }
        if (refusal != null) {
            throw refusal;
        }
    }

    /** Like {@link #run}, for code with a result. */
    public <T> T call(long window, Supplier<T> code) {
        List<T> result = new ArrayList<>(1);
        run(window, () -> result.add(code.get()));
        return result.getFirst();
    }

    /** Fails the window unless the heap has room for that many more bytes. For compute threads. */
    public void requireRoom(long window, long bytes) {
        run(window, () -> HeapGate.make(bytes, () -> bytes));
    }

    synchronized void forget(PartitionLoop loop) {
        set(loop, 0);
        counted.remove(loop);
    }

    @Override
    public void close() {
        account.guard().ifPresent(guard -> guard.forget(reservation));
        reservation.close();
    }

    private synchronized long set(PartitionLoop loop, long bytes) {
        long total = reservation.bytes() + bytes - Objects.requireNonNullElse(counted.put(loop, bytes), 0L);
        reservation.resize(total);
        return total;
    }

    private EngineException tooLarge(long window) {
        return EngineException.loopTooLarge(
                ("Window %d needs more than the %d MiB of heap that a node has for its loops."
                                + " Give the nodes more --memory or a larger -Xmx, or add nodes")
                        .formatted(window, account.largestBytes(Use.PASSES) >> 20));
    }

    private final class Gate implements HeapGate {
        private final long window;

        Gate(long window) {
            this.window = window;
        }

        @Override
        public <T> T admit(long bytes, Supplier<T> maker) {
            if (refusal != null) {
                throw refusal;
            }
            long total = allocatedBytes.addAndGet(bytes);
            long step = account.heapBytes() / HEAP_PER_UNWATCHED_BYTE;
            if (total < account.heapBytes() / HEAP_PER_HARMLESS_BYTE || total / step == (total - bytes) / step) {
                return maker.get();
            }
            return account.guard().orElseThrow().admit(reservation, account.sizeOfArray(bytes), maker, this::refuse);
        }

        private EngineException refuse() {
            EngineException failure = tooLarge(window);
            refusal = failure;
            return failure;
        }
    }
}
