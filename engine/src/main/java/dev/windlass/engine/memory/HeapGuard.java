package dev.windlass.engine.memory;

import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Stops loops before they fill the heap. The {@link MemoryAccount} knows only the state that they keep between
 * supersteps. This goes by what the heap really holds, and so also sees temporary rows and a job's own objects. Any
 * thread may use it.
 */
public final class HeapGuard {
    /** Once this share of the heap is in use, the guard has the garbage collected, to learn how much is live. */
    private static final double SUSPECT_SHARE = 0.88;

    /**
     * Loops are stopped if this share of the heap is live. The gap to {@link #SUSPECT_SHARE} keeps collections apart.
     */
    private static final double FULL_SHARE = 0.82;

    /**
     * Loops that are within their own limit of memory go on up to this share of the heap, so that clients' calls cannot
     * stop them.
     */
    private static final double LAST_SHARE = 0.92;

    private static final double GROWTH_BETWEEN_COLLECTIONS = 0.03;

    /** For an allocation of at least this share of the heap, young objects are counted too, since they may be live. */
    private static final double LARGE_SHARE = 0.05;

    private final Heap heap;
    private final MemoryAccount account;

    /** The bytes that threads have been allowed to allocate, and may not have allocated yet. */
    private final AtomicLong pendingBytes = new AtomicLong();

    /** The reservations of the loops that have grown large enough to be checked here. */
    private final Set<Reservation> largeLoops = ConcurrentHashMap.newKeySet();

    private volatile long lastLiveBytes;

    HeapGuard(Heap heap, MemoryAccount account) {
        this.heap = heap;
        this.account = account;
    }

    /** Makes something of about that size if there is room for it, and otherwise throws the refusal. */
    public <T> T admit(Reservation loops, long bytes, Supplier<T> maker, Supplier<RuntimeException> refusal) {
        largeLoops.add(loops);
        pendingBytes.addAndGet(bytes);
        try {
            if (isSuspect() && !hasRoom()) {
                throw refusal.get();
            }
            return maker.get();
        } finally {
            pendingBytes.addAndGet(-bytes);
        }
    }

    /** Notes that some loops have ended. */
    public void forget(Reservation loops) {
        largeLoops.remove(loops);
    }

    /** Tells whether calls may hold that much, beside loops that may hold more than the account knows. */
    boolean leavesRoomForCalls(long bytes) {
        return largeLoops.stream().allMatch(Reservation::isClosed) || heap.olderBytes() + bytes <= share(SUSPECT_SHARE);
    }

    private boolean isSuspect() {
        long pending = pendingBytes.get();
        long older = heap.olderBytes();
        // The live objects cannot be more than all older objects are now.
        long live = Math.min(lastLiveBytes, older);
        return older + pending > Math.max(share(SUSPECT_SHARE), live + share(GROWTH_BETWEEN_COLLECTIONS))
                || (pending > share(LARGE_SHARE) && heap.usedBytes() + pending > share(1 - LARGE_SHARE));
    }

    private synchronized boolean hasRoom() {
        if (!isSuspect()) {
            return true;
        }
        heap.collect();
        long live = heap.usedBytes();
        long needed = live + pendingBytes.get();
        boolean fits = needed <= share(FULL_SHARE)
                || (needed <= share(LAST_SHARE) && needed - othersBytes() <= Use.PASSES.ownBytes(account.heapBytes()));
        lastLiveBytes = fits ? live : 0;
        return fits;
    }

    /** Returns what the node's own objects and all other uses may hold. */
    private long othersBytes() {
        return heap.maxBytes()
                - account.heapBytes()
                + Arrays.stream(Use.values())
                        .filter(use -> use != Use.PASSES)
                        .mapToLong(account::reservedBytes)
                        .sum();
    }

    private long share(double share) {
        return (long) (heap.maxBytes() * share);
    }
}
