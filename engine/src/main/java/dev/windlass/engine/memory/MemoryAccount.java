package dev.windlass.engine.memory;

import dev.windlass.api.HeapGate;
import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares out one node's heap. Any thread may use it, and it never blocks. A reservation may grow:
 *
 * <ol>
 *   <li>within the part of the heap that belongs to its {@link Use}, always, less what that keeps for small
 *       reservations;
 *   <li>into the shared pool, if there is room and its use is below its limit. Nobody passes a waiting reservation
 *       that is more urgent, or as urgent and older;
 *   <li>past the pool, if it is its use's oldest. So every use moves on, and reservations that grow in steps cannot
 *       wait for each other. Requests may go past it only by a part of the room that is left for the garbage collector.
 * </ol>
 *
 * <p>Beside a large loop, requests borrow only what the {@link HeapGuard} finds free.
 */
public final class MemoryAccount {
    /** How long a client's call waits for room in the engine before it is refused. */
    public static final long WAIT_MILLIS = 1_000;

    /** The share of the heap that can be reserved. The rest is for the garbage collector to work in. */
    private static final double RESERVABLE_SHARE = 0.8;

    private static final double OVERDRAFT_SHARE = 0.1;

    /**
     * The share of the heap that even the largest read must leave free, so that its own node can answer its further
     * questions.
     */
    private static final double OWN_ANSWERS_SHARE = 0.05;

    private static final int ARRAY_HEADER_BYTES = 16;
    private static final int HEAP_PER_HARMLESS_RECORD_BYTE = 64;

    private final long heapBytes;
    private final long regionBytes;
    private final long poolBytes;
    private final long overdraftBytes;
    private final Optional<HeapGuard> guard;
    private final Map<Use, Balance> balances = new EnumMap<>(Use.class);
    private final List<Waiter> waiters = new ArrayList<>();
    private long borrowedBytes;
    private long borrowedByCalls;
    private long opened;

    private record Waiter(Reservation reservation, long bytes, CompletableFuture<Void> granted) {}

    /**
     * Opens an account.
     *
     * @param heapBytes the heap, less what the node needs whatever it does
     * @param regionBytes the size of the collector's regions, or 1 if it has none
     */
    public MemoryAccount(long heapBytes, long regionBytes) {
        this(heapBytes, regionBytes, null);
    }

    /** Opens the account of a heap that can be measured. */
    public MemoryAccount(long heapBytes, long regionBytes, @Nullable Heap heap) {
        this.guard = Optional.ofNullable(heap).map(real -> new HeapGuard(real, this));
        this.heapBytes = heapBytes;
        this.regionBytes = regionBytes;
        Arrays.stream(Use.values())
                .forEach(use ->
                        balances.put(use, new Balance(use.ownBytes(heapBytes), use.keptForSmallBytes(heapBytes))));
        this.poolBytes = reservableBytes()
                - balances.values().stream()
                        .mapToLong(balance -> balance.ownBytes)
                        .sum();
        this.overdraftBytes = (long) (heapBytes * OVERDRAFT_SHARE);
    }

    /** Returns an account that refuses nothing, for a job that runs in a command or a test. */
    public static MemoryAccount unlimited() {
        return new MemoryAccount(1L << 50, 1);
    }

    /**
     * Opens an empty reservation. The oldest open one of a use may grow past the pool, and blocks the others from that,
     * so it should not lie idle.
     */
    public synchronized Reservation open(Use use) {
        Reservation reservation = new Reservation(this, use, opened++);
        balanceOf(use).oldestFirst.add(reservation);
        return reservation;
    }

    /**
     * Opens a reservation for a request that has been refused before. Such requests become the oldest before any other,
     * by their numbers. Otherwise each try would begin at the back, and a large request could be refused for as long as
     * others keep coming.
     */
    public synchronized Reservation reopen(Use use, long firstRefusal) {
        Reservation reservation = open(use);
        balanceOf(use).firstRefusals.put(reservation, firstRefusal);
        return reservation;
    }

    /** Opens a reservation of some size, or throws its {@link Reservation#refusal}. */
    public Reservation reserve(Use use, long bytes) {
        Reservation reservation = open(use);
        if (!reservation.tryResize(bytes)) {
            reservation.close();
            throw reservation.refusal(bytes);
        }
        return reservation;
    }

    /**
     * Opens a reservation for memory that comes and goes, or that its holder can do without. It never gets the oldest
     * reservation's right to grow past the pool.
     */
    public synchronized Reservation openGauge(Use use) {
        return new Reservation(this, use, opened++);
    }

    /**
     * Returns the heap that an array of so many bytes takes. An array of over half of one of the collector's regions
     * takes whole regions.
     */
    public long sizeOfArray(long bytes) {
        long withHeader = bytes + ARRAY_HEADER_BYTES;
        return withHeader > regionBytes / 2 && regionBytes > 1
                ? Math.ceilDiv(withHeader, regionBytes) * regionBytes
                : bytes;
    }

    /** Returns a size up to which arrays waste little of the collector's regions. */
    public long smallArrayBytes() {
        return regionBytes > 1 ? regionBytes / 4 : Integer.MAX_VALUE;
    }

    public long sizeOf(Rows rows) {
        return rows.heapBytes(this::sizeOfArray);
    }

    public long sizeOf(List<Rows> batches) {
        return batches.stream().mapToLong(this::sizeOf).sum();
    }

    /**
     * Allocates a part of a stored record that is being decoded, if the heap really has room. The node that wrote it
     * may have had more memory to spare.
     *
     * @param holder the reservation that counts the record
     * @throws EngineException that says "unavailable", if there is no room
     */
    public <T> T unpack(Reservation holder, long bytes, Supplier<T> maker) {
        if (guard.isEmpty()) {
            return maker.get();
        }
        try {
            return guard.get()
                    .admit(
                            holder,
                            sizeOfArray(bytes),
                            maker,
                            () -> EngineException.unavailable(
                                    "the heap has no room for a stored record. Give the node more --memory"));
        } finally {
            guard.get().forget(holder);
        }
    }

    /** Runs a decoder, whose large arrays are made by {@link #unpack}. */
    public <T> T decode(Reservation holder, Supplier<T> decoder) {
        HeapGate gate = new HeapGate() {
            @Override
            public <A> A admit(long bytes, Supplier<A> maker) {
                return isLarge(bytes) ? unpack(holder, bytes, maker) : maker.get();
            }
        };
        return ScopedValue.where(HeapGate.CURRENT, gate).call(decoder::get);
    }

    /** Tells whether so much of one record could be what fills the heap. */
    public boolean isLarge(long bytes) {
        return bytes >= heapBytes / HEAP_PER_HARMLESS_RECORD_BYTE;
    }

    public Optional<HeapGuard> guard() {
        return guard;
    }

    public long heapBytes() {
        return heapBytes;
    }

    public long reservableBytes() {
        return (long) (heapBytes * RESERVABLE_SHARE);
    }

    /**
     * Returns the most that one request can get, on an idle node. For a read, it leaves out what even an idle node
     * holds, such as indexes.
     */
    public synchronized long largestBytes(Use use) {
        long bytes = use.ownBytes(heapBytes) - use.keptForSmallBytes(heapBytes) + poolBytes + overdraftBytes;
        if (use != Use.READS) {
            return bytes;
        }
        long lasting = reservedBytes(Use.METADATA) + reservedBytes(Use.INDEXES);
        return Math.max(use.ownBytes(heapBytes), bytes - lasting - (long) (heapBytes * OWN_ANSWERS_SHARE));
    }

    /** Returns the most that all reservations of a use can get together. */
    public long limitBytes(Use use) {
        return use.mostBytes(heapBytes);
    }

    public synchronized long reservedBytes(Use use) {
        return balanceOf(use).reservedBytes;
    }

    /** Tells whether a reservation of that use is waiting for room. */
    public synchronized boolean isAwaited(Use use) {
        return waiters.stream().anyMatch(waiter -> waiter.reservation().use() == use);
    }

    boolean tryResize(Reservation reservation, long bytes) {
        synchronized (this) {
            if (bytes > reservation.bytes()) {
                boolean granted = allows(reservation, bytes, isPoolAwaited(reservation));
                if (granted) {
                    book(reservation, bytes);
                }
                return granted;
            }
        }
        resize(reservation, bytes);
        return true;
    }

    synchronized CompletableFuture<Void> growWhenFree(Reservation reservation, long bytes) {
        if (bytes <= reservation.bytes() || tryResize(reservation, bytes)) {
            return CompletableFuture.completedFuture(null);
        }
        Waiter waiter = new Waiter(reservation, bytes, new CompletableFuture<>());
        int place = (int) waiters.stream()
                .filter(other -> other.reservation().comesBefore(reservation))
                .count();
        waiters.add(place, waiter);
        return waiter.granted();
    }

    /** Sets a reservation's size without checking for room, and ends its wait if it has one. */
    void resize(Reservation reservation, long bytes) {
        List<Waiter> served;
        synchronized (this) {
            book(reservation, bytes);
            if (waiters.isEmpty()) {
                return;
            }
            waiters.removeIf(waiter -> waiter.reservation() == reservation);
            served = serveWaiters();
        }
        // Outside the lock, since this runs the waiters' code.
        served.forEach(waiter -> waiter.granted().complete(null));
    }

    void close(Reservation reservation) {
        synchronized (this) {
            balanceOf(reservation.use()).remove(reservation);
            reservation.markClosed();
        }
        resize(reservation, 0);
    }

    void stepAside(Reservation reservation) {
        synchronized (this) {
            balanceOf(reservation.use()).remove(reservation);
        }
        // Resize to the same size, which serves the waiters. One of them may now be the oldest.
        resize(reservation, reservation.bytes());
    }

    synchronized void rejoin(Reservation reservation) {
        balanceOf(reservation.use()).oldestFirst.add(reservation);
    }

    private List<Waiter> serveWaiters() {
        List<Waiter> served = new ArrayList<>();
        boolean poolAwaited = false;
        for (var all = waiters.iterator(); all.hasNext(); ) {
            Waiter waiter = all.next();
            if (allows(waiter.reservation(), waiter.bytes(), poolAwaited)) {
                book(waiter.reservation(), waiter.bytes());
                served.add(waiter);
                all.remove();
            } else {
                poolAwaited |= waitsForPool(waiter);
            }
        }
        return served;
    }

    /** Tells whether somebody who comes before a reservation is waiting for the pool. */
    private boolean isPoolAwaited(Reservation reservation) {
        for (Waiter waiter : waiters) {
            if (waiter.reservation().comesBefore(reservation) && waitsForPool(waiter)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Tells whether a waiter is waiting for the shared pool. One that its own use's limit holds back is not, and so
     * must not block others.
     */
    private boolean waitsForPool(Waiter waiter) {
        return isOldest(waiter.reservation()) || isWithinLimit(waiter.reservation(), waiter.bytes());
    }

    private boolean allows(Reservation reservation, long bytes, boolean poolAwaited) {
        long moreBorrowed = balanceOf(reservation.use()).moreBorrowed(reservation.bytes(), bytes);
        if (moreBorrowed <= 0) {
            return true;
        }
        if (!reservation.use().isVital()
                && guard.isPresent()
                && !guard.get().leavesRoomForCalls(borrowedByCalls + moreBorrowed)) {
            return false;
        }
        if (isOldest(reservation)) {
            return reservation.use().isVital()
                    || (!poolAwaited
                            && borrowedBytes + moreBorrowed <= poolBytes + overdraftBytes
                            && bytes <= largestBytes(reservation.use()));
        }
        return !poolAwaited && isWithinLimit(reservation, bytes) && borrowedBytes + moreBorrowed <= poolBytes;
    }

    private boolean isWithinLimit(Reservation reservation, long bytes) {
        return balanceOf(reservation.use()).reservedBytes + bytes - reservation.bytes()
                <= limitBytes(reservation.use());
    }

    synchronized boolean isOldest(Reservation reservation) {
        SequencedSet<Reservation> open = balanceOf(reservation.use()).oldestFirst;
        return !open.isEmpty() && open.getFirst() == reservation;
    }

    /**
     * Records a reservation's new size. A closed one stays empty, since an answer may arrive after its caller has gone.
     */
    private void book(Reservation reservation, long wantedBytes) {
        long bytes = reservation.isClosed() ? 0 : wantedBytes;
        Balance balance = balanceOf(reservation.use());
        long moreBorrowed = balance.moreBorrowed(reservation.bytes(), bytes);
        borrowedBytes += moreBorrowed;
        borrowedByCalls += reservation.use().isVital() ? 0 : moreBorrowed;
        balance.resize(reservation.bytes(), bytes);
        reservation.setBytes(bytes);
    }

    private Balance balanceOf(Use use) {
        return Objects.requireNonNull(balances.get(use));
    }

    private static final class Balance {
        /** A reservation is small if so many of its size fit into the room that is kept for small ones. */
        private static final int LEAST_SMALL_AT_ONCE = 4;

        final long ownBytes;
        final long keptForSmallBytes;
        final SequencedSet<Reservation> oldestFirst = new LinkedHashSet<>();
        final Map<Reservation, Long> firstRefusals = new LinkedHashMap<>();
        long reservedBytes;
        long largeBytes;

        Balance(long ownBytes, long keptForSmallBytes) {
            this.ownBytes = ownBytes;
            this.keptForSmallBytes = keptForSmallBytes;
        }

        /**
         * Removes a reservation. Only when the oldest leaves does a request that was refused before move to the front,
         * since the oldest may have grown past the pool.
         */
        void remove(Reservation reservation) {
            boolean wasOldest = !oldestFirst.isEmpty() && oldestFirst.getFirst() == reservation;
            oldestFirst.remove(reservation);
            firstRefusals.remove(reservation);
            if (wasOldest && !firstRefusals.isEmpty()) {
                oldestFirst.addFirst(Collections.min(firstRefusals.entrySet(), Map.Entry.comparingByValue())
                        .getKey());
            }
        }

        /** Returns by how much a reservation's new size would change what this use borrows. */
        long moreBorrowed(long before, long after) {
            return borrowed(reservedBytes + after - before, largeBytes + ifLarge(after) - ifLarge(before))
                    - borrowed(reservedBytes, largeBytes);
        }

        void resize(long before, long after) {
            reservedBytes += after - before;
            largeBytes += ifLarge(after) - ifLarge(before);
        }

        private long borrowed(long reserved, long large) {
            return Math.max(0, Math.max(reserved, large + keptForSmallBytes) - ownBytes);
        }

        private long ifLarge(long bytes) {
            return bytes > keptForSmallBytes / LEAST_SMALL_AT_ONCE ? bytes : 0;
        }
    }
}
