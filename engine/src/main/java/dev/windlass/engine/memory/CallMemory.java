package dev.windlass.engine.memory;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.fiber.Fibers;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * What one client's call holds. Its reservation stays at the most that the call has needed, since its next round of questions
 * will need as much again. Any thread may use it.
 */
public final class CallMemory {
    /** Bound on the thread that serves a call, so that whatever the call asks of the engine is counted against it. */
    public static final ScopedValue<CallMemory> CURRENT = ScopedValue.newInstance();

    private final Reservation reservation;
    private long heldBytes;

    public CallMemory(Reservation reservation) {
        this.reservation = reservation;
    }

    public static Optional<CallMemory> current() {
        return CURRENT.isBound() ? Optional.of(CURRENT.get()) : Optional.empty();
    }

    /** Tells whether the call is bulk work, which gives way to windows. */
    public boolean isExport() {
        return reservation.use() == Use.EXPORTS;
    }

    public synchronized long heldBytes() {
        return heldBytes;
    }

    /**
     * Counts further bytes, without waiting. An export always gets them: its pages are bounded, it has reserved for them
     * before its first, and a refusal would waste all that it has sent.
     *
     * @throws EngineException if there is no room
     */
    public synchronized void take(long bytes) {
        if (isExport() && heldBytes + bytes > reservation.bytes()) {
            reservation.resize(heldBytes + bytes);
        }
        require(bytes);
    }

    /** Like {@link #take}, but may refuse an export too. That is for what it holds beyond its pages. */
    public synchronized void require(long bytes) {
        if (heldBytes + bytes > reservation.bytes()) {
            reservation.require(heldBytes + bytes);
        }
        heldBytes += bytes;
    }

    /**
     * Like {@link #take}, for another node's answer. A refusal names twice the size, since this node may be the one
     * that answers, and then holds the answer twice.
     */
    public synchronized void takeAnswer(long bytes) {
        try {
            take(bytes);
        } catch (EngineException e) {
            throw reservation.refusal(heldBytes + 2 * bytes);
        }
    }

    /**
     * Has a fiber wait until there is room for bytes that the call will probably take. A guess never asks for more than
     * half of the limit for its {@link Use}, so that it cannot refuse a call that would fit.
     *
     * @throws EngineException if the time runs out
     */
    public void awaitRoom(long guessedBytes, Fibers fibers, long timeoutMillis) {
        long needed = Math.min(heldBytes() + guessedBytes, reservation.limitBytes() / 2);
        if (!isExport()
                && needed > reservation.bytes()
                && !reservation.tryResize(needed)
                && !fibers.awaitDone(reservation.growWhenFree(needed), timeoutMillis)) {
            throw reservation.refusal(needed);
        }
    }

    /** Runs a step during which another reservation counts some of this call's bytes. */
    public <T> T without(long bytes, Supplier<T> step) {
        long before = reservation.bytes();
        reservation.resize(Math.max(0, before - bytes));
        try {
            return step.get();
        } finally {
            reservation.resize(before);
        }
    }

    /** Counts bytes as free again, for this call's next step. */
    public synchronized void give(long bytes) {
        heldBytes -= bytes;
    }
}
