package dev.windlass.engine.read;

import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Caches the final result of {@linkplain Walks following} a row, for the rows that this node follows often, such as the
 * one for a giant component's root. Without it, that root's holder would get a message for most lookups of the whole
 * cluster. With it, it gets one from each node in each window. Other lookups wait for that message's answer however
 * long it takes, since they would otherwise drown the holder just when it is slow.
 *
 * <p>A shortcut is for one window, and a published window never changes. So nothing ever has to be told that one is out
 * of date.
 *
 * <p>Any thread may use it. Threads that race may lose a count or a shortcut, which costs only a message.
 */
final class Shortcuts {
    private static final int SLOTS = 1 << 10;

    /**
     * The size of the table that counts how often rows pass. It is small, since only a row that comes once in every hundred or so is
     * worth a shortcut.
     */
    private static final int SIGHTING_SLOTS = 1 << 7;

    /** A row gets a shortcut once it has been seen so many times. A shortcut costs one message more than a walk, so twice is not enough. */
    private static final int OFTEN = 3;

    private static final long COUNT_MASK = 7;
    private static final long FIELD_FACTOR = 0x9E3779B97F4A7C15L;

    /** Once the shortcuts take more than this, all are dropped. Those that are used often are soon made again. */
    private static final long MAX_BYTES = 512 << 10;

    private final AtomicReferenceArray<@Nullable Shortcut> slots = new AtomicReferenceArray<>(SLOTS);
    private final AtomicLong addedBytes = new AtomicLong();

    /**
     * Finds frequent rows. Each slot has a row's hash, whose lowest bits count how often that row was seen, in any window, minus how
     * often other rows hit the slot.
     */
    private final long[] sightings = new long[SIGHTING_SLOTS];

    private record Shortcut(long hash, long window, String query, Rows row, CompletableFuture<Rows> end) {}

    /**
     * Returns the final result of following a row, if that is known or being looked up, and otherwise null. For a row
     * that has now come often, it starts {@code walk} to find it.
     */
    @Nullable
    CompletableFuture<Rows> endOf(
            long window, String query, Rows rows, int row, Function<Rows, CompletableFuture<Rows>> walk) {
        long hash = hashOf(rows, row);
        // Only a frequent row can have a shortcut, so the others skip the search for one.
        if (countSighting(hash) < OFTEN) {
            return null;
        }
        Shortcut known = find(hash, window, query, rows, row);
        return known != null ? known.end() : make(hash, window, query, rows.copyOf(row), walk);
    }

    /** Like {@link #endOf}, but only looks for an existing shortcut. It neither counts the row as seen nor starts a walk. */
    @Nullable
    CompletableFuture<Rows> begunEndOf(long window, String query, Rows rows, int row) {
        Shortcut known = find(hashOf(rows, row), window, query, rows, row);
        return known == null ? null : known.end();
    }

    private CompletableFuture<Rows> make(
            long hash, long window, String query, Rows row, Function<Rows, CompletableFuture<Rows>> walk) {
        CompletableFuture<Rows> end = walk.apply(row);
        slots.set(slotOf(hash, window), new Shortcut(hash, window, query, row, end));
        var _ = end.whenComplete((found, _) -> count(row.encodedBytes() + (found == null ? 0 : found.encodedBytes())));
        return end;
    }

    private @Nullable Shortcut find(long hash, long window, String query, Rows rows, int row) {
        Shortcut known = slots.get(slotOf(hash, window));
        boolean fits = known != null
                && known.hash() == hash
                && known.window() == window
                && known.query().equals(query)
                && areEqual(known.row(), rows, row)
                && !known.end().isCompletedExceptionally();
        return fits ? known : null;
    }

    private static int slotOf(long hash, long window) {
        return (int) ((hash >>> Integer.SIZE) + window) & (SLOTS - 1);
    }

    private long countSighting(long hash) {
        int slot = (int) (hash >>> Integer.SIZE) & (sightings.length - 1);
        long seen = sightings[slot];
        long count = seen & COUNT_MASK;
        if (count > 0 && (seen & ~COUNT_MASK) != (hash & ~COUNT_MASK)) {
            sightings[slot] = seen - 1;
            return 0;
        }
        if (count < COUNT_MASK) {
            sightings[slot] = (hash & ~COUNT_MASK) | (count + 1);
        }
        return count + 1;
    }

    private void count(long bytes) {
        if (addedBytes.addAndGet(bytes) > MAX_BYTES) {
            addedBytes.set(0);
            for (int slot = 0; slot < SLOTS; slot++) {
                slots.set(slot, null);
            }
        }
    }

    private static long hashOf(Rows rows, int row) {
        int length = rows.bytesLength(row);
        long hash = length > 0 ? Keys.hash(rows.bytes(), rows.bytesOffset(row), length) : 0;
        for (int field = 0; field < rows.width(); field++) {
            hash = Long.rotateLeft(hash * FIELD_FACTOR, Byte.SIZE) + rows.get(row, field);
        }
        return Keys.mix(hash);
    }

    private static boolean areEqual(Rows alone, Rows rows, int row) {
        if (alone.width() != rows.width()) {
            return false;
        }
        for (int field = 0; field < alone.width(); field++) {
            if (alone.get(0, field) != rows.get(row, field)) {
                return false;
            }
        }
        int start = rows.bytesOffset(row);
        return Arrays.equals(
                alone.bytes(), 0, alone.bytesLength(0), rows.bytes(), start, start + rows.bytesLength(row));
    }
}
