package dev.windlass.engine.read;

import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Knows where the rows end that often pass this node, such as the one for a giant component's root. Without it, that root's holder would get a
 * message for most lookups of the whole cluster. With it, it gets three from each node in each window.
 *
 * <p>A shortcut is for one window, and a published window never changes. So nothing ever has to be told that one is out of date.
 *
 * <p>Any thread may use it. Threads that race lose a sighting or a shortcut, which costs only a message.
 */
final class Shortcuts {
    private static final int SLOTS = 1 << 10;
    private static final int SIGHTING_SLOTS = 1 << 12;

    /** A shortcut costs a message more than one walk does, so it is not made for a row that merely came twice. */
    private static final int OFTEN = 3;

    private static final long COUNT_MASK = 3;

    /** Past this, all are dropped. Those that matter are soon back. */
    private static final long MAX_BYTES = 512 << 10;

    /** One that is not there by then has met a failure, and rows would pile up behind it. */
    private static final long WAIT_MILLIS = 10;

    private final AtomicReferenceArray<@Nullable Shortcut> slots = new AtomicReferenceArray<>(SLOTS);
    private final AtomicLong addedBytes = new AtomicLong();
    private final LongSupplier clock;

    /** A row's hash, whose lowest bits count how often it has come since another took the slot. */
    private final long[] sightings = new long[SIGHTING_SLOTS];

    private record Shortcut(
            long hash, long window, String query, Rows row, long begunAt, CompletableFuture<Rows> end) {}

    Shortcuts(LongSupplier clock) {
        this.clock = clock;
    }

    /** Returns the end of a row's way if that is known or soon will be. For a row that has now come often, it starts {@code walk}. */
    @Nullable
    CompletableFuture<Rows> endOf(long window, String query, Rows row, Function<Rows, CompletableFuture<Rows>> walk) {
        long hash = hashOf(window, row);
        Shortcut known = find(hash, window, query, row);
        if (known != null) {
            return known.end().isDone() || clock.getAsLong() - known.begunAt() <= WAIT_MILLIS ? known.end() : null;
        }
        if (countSighting(hash) < OFTEN) {
            return null;
        }
        CompletableFuture<Rows> end = walk.apply(row);
        slots.set(slotOf(hash), new Shortcut(hash, window, query, row, clock.getAsLong(), end));
        var _ = end.whenComplete((found, _) -> count(row.encodedBytes() + (found == null ? 0 : found.encodedBytes())));
        return end;
    }

    /** Like {@link #endOf}, but gives only an end that is there already, and starts nothing. */
    @Nullable
    CompletableFuture<Rows> knownEndOf(long window, String query, Rows row) {
        Shortcut known = find(hashOf(window, row), window, query, row);
        return known != null && known.end().isDone() ? known.end() : null;
    }

    private @Nullable Shortcut find(long hash, long window, String query, Rows row) {
        Shortcut known = slots.get(slotOf(hash));
        boolean fits = known != null
                && known.hash() == hash
                && known.window() == window
                && known.query().equals(query)
                && areEqual(known.row(), row)
                && !known.end().isCompletedExceptionally();
        return fits ? known : null;
    }

    private static int slotOf(long hash) {
        return (int) (hash >>> Integer.SIZE) & (SLOTS - 1);
    }

    private long countSighting(long hash) {
        int slot = (int) (hash >>> Integer.SIZE) & (SIGHTING_SLOTS - 1);
        long seen = sightings[slot];
        long count = (seen & ~COUNT_MASK) == (hash & ~COUNT_MASK) ? (seen & COUNT_MASK) + 1 : 1;
        sightings[slot] = (hash & ~COUNT_MASK) | (count % OFTEN);
        return count;
    }

    private void count(long bytes) {
        if (addedBytes.addAndGet(bytes) > MAX_BYTES) {
            addedBytes.set(0);
            for (int slot = 0; slot < SLOTS; slot++) {
                slots.set(slot, null);
            }
        }
    }

    private static long hashOf(long window, Rows row) {
        long hash = Keys.mix(window) + (row.hasBytes() ? Keys.hash(row.bytes(), 0, row.bytesLength(0)) : 0);
        for (int field = 0; field < row.width(); field++) {
            hash = Keys.mix(hash + row.get(0, field));
        }
        return hash;
    }

    private static boolean areEqual(Rows one, Rows other) {
        if (one.width() != other.width()) {
            return false;
        }
        for (int field = 0; field < one.width(); field++) {
            if (one.get(0, field) != other.get(0, field)) {
                return false;
            }
        }
        return Arrays.equals(one.bytes(), 0, one.bytesLength(0), other.bytes(), 0, other.bytesLength(0));
    }
}
