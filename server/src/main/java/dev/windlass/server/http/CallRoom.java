package dev.windlass.server.http;

import dev.windlass.engine.memory.CallMemory;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Reservation;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** One call's part of the node's memory. The call's thread waits a little for room, and is then refused with a 429. */
public final class CallRoom implements AutoCloseable {
    /** How long a call waits for memory before it is refused. It is long enough to ride out a burst. */
    private static final Duration USUAL_WAIT = Duration.ofSeconds(1);

    /**
     * In a long queue for memory, a call reaches the front just as its time runs out, and a large one would never
     * see enough memory come free. So the first may wait this much longer, which is still less than the time after
     * which a client gives up.
     */
    private static final Duration EXTRA_WAIT = Duration.ofSeconds(2);

    /**
     * The heap of a call that only waits: its request and reply as objects, the buffers of a JSON writer, and the
     * stack of a fiber or a virtual thread.
     */
    static final int WAITING_CALL_BYTES = 28 << 10;

    private static final int WORKING_CALL_BYTES = WAITING_CALL_BYTES + Reply.BUFFER_BYTES;

    private final MemoryAccount account;
    private final Reservation reservation;
    private final CallMemory memory;
    private final Optional<Lane.Pass> pass;
    private long ownBytes;
    private long waitedNanos;
    private boolean delayed;

    /** The remaining work of a call, which runs after it has moved to another lane. */
    @FunctionalInterface
    public interface Rest {
        void run() throws InterruptedException;
    }

    /**
     * Opens a call's share of memory. Its {@code pass}, which is its place in a lane, is told once before the call
     * first waits or is refused.
     */
    CallRoom(MemoryAccount account, Lane lane, Optional<Lane.Pass> pass) {
        this.account = account;
        this.reservation = pass.flatMap(Lane.Pass::firstRefusal)
                .map(number -> account.reopen(lane.use(), number))
                .orElseGet(() -> account.open(lane.use()));
        this.memory = new CallMemory(reservation);
        this.pass = pass;
        this.ownBytes = lane.onlyWaits() ? WAITING_CALL_BYTES : WORKING_CALL_BYTES;
    }

    /** Returns the node's account of memory, which knows the sizes of objects and how much there is. */
    public MemoryAccount account() {
        return account;
    }

    /** Counts further bytes until the call ends. */
    public void take(long bytes) {
        expect(bytes);
        memory.take(bytes);
    }

    /** Makes room for further bytes without counting them. That is for the engine's answers, which are counted as they arrive. */
    public void expect(long bytes) {
        long total = memory.heldBytes() + bytes;
        if (total > reservation.bytes() && !reservation.tryResize(total)) {
            awaitRoom(total);
        }
    }

    /**
     * Sets the call's counted memory to {@code bytes}, and gives back what is spare. No answer from the engine may
     * be on its way.
     */
    public void holdOnly(long bytes) {
        memory.give(memory.heldBytes());
        take(ownBytes + bytes);
        reservation.resize(memory.heldBytes());
    }

    /**
     * Gives back this call's memory and its place in its {@link Lane}, and runs the rest of it in the lane of calls
     * that only wait.
     */
    public void finishIn(Lane waits, Rest rest) throws InterruptedException {
        close();
        pass.ifPresent(Lane.Pass::close);
        try (Lane.Pass place = waits.enterWithoutThread(Sender.UNKNOWN);
                CallRoom room = new CallRoom(account, waits, Optional.of(place))) {
            room.holdOnly(0);
            rest.run();
        }
    }

    /**
     * Marks bytes that have been taken as needed until the call ends, so that {@link #holdOnly} does not give them
     * back.
     */
    void keep(long bytes) {
        ownBytes += bytes;
    }

    CallMemory memory() {
        return memory;
    }

    @Override
    public void close() {
        reservation.close();
    }

    private void awaitRoom(long total) {
        if (!reservation.canEverHave(total)) {
            throw Problem.of(reservation.refusal(total));
        }
        if (!delayed) {
            delayed = true;
            pass.ifPresent(Lane.Pass::noteDelay);
        }
        CompletableFuture<Void> granted = reservation.growWhenFree(total);
        if (!await(granted, USUAL_WAIT) && !(reservation.isOldest() && await(granted, USUAL_WAIT.plus(EXTRA_WAIT)))) {
            pass.ifPresent(Lane.Pass::keepPlace);
            throw Problem.of(reservation.refusal(total));
        }
    }

    /** Waits for memory, and tells whether it was granted. {@code limit} is for all of this call's waits together. */
    private boolean await(CompletableFuture<Void> granted, Duration limit) {
        long startNanos = System.nanoTime();
        try {
            granted.get(limit.toNanos() - waitedNanos, TimeUnit.NANOSECONDS);
            return true;
        } catch (TimeoutException | ExecutionException _) {
            return false;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        } finally {
            waitedNanos += System.nanoTime() - startNanos;
        }
    }
}
