package dev.windlass.engine.state;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.TableView;
import java.nio.LongBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which slots of a table have {@linkplain dev.windlass.api.Table#remove lost their keys}. A slot goes round three states:
 *
 * <ol>
 *   <li><em>In use.</em>
 *   <li><em>Vacant</em>, from the pass that removes its key. The key stays in the row and in the index, for earlier windows.
 *   <li><em>Free</em>, once it is vacant in every version that this copy keeps. Only then may its key be overwritten, so no roll-back and no
 *       reader ever needs an old key.
 * </ol>
 *
 * <p>The vacant slots are bits in a table of their own, 64 to a row, and so are logged, rolled back, backed up and read as of a window like any
 * other values. The free ones follow from that table's old values, and are not stored.
 */
final class Vacancies {
    /** The field of the helper table that holds 64 bits. In row 0 it counts the vacant slots instead, so the bits begin in row 1. */
    private static final int BITS = 1;

    /** The search for free slots reads all old values of the bits. So it is repeated only after 1/16 of the kept windows have expired. */
    private static final int LOOKS_PER_KEEP = 16;

    /** The least bytes that a row takes in the index of keys. */
    private static final int INDEX_BYTES = 5;

    private final PagedRows rows;

    /** The helper table with a bit for each vacant slot, or null for a table that allows no removal. */
    private final @Nullable VersionedTable bits;

    private final View now;
    private final BitSet free = new BitSet();
    private final Map<Integer, OfLength> freeByLength = new HashMap<>();
    private long floor = CarriedState.NO_WINDOW;
    private long lookedAtFloor = CarriedState.NO_WINDOW;

    /** Which slots are vacant in one version of the table. */
    record View(@Nullable TableView bits) {
        static final View NONE = new View(null);

        boolean has(int slot) {
            return bits != null && rowOf(slot) < bits.size() && (bits.get(rowOf(slot), BITS) & 1L << slot) != 0;
        }

        int count() {
            return bits == null || bits.size() == 0 ? 0 : (int) bits.get(0, BITS);
        }
    }

    /** How many slots are free for keys of one length, and where the search for the next goes on. */
    private static final class OfLength {
        int count;
        int next;
    }

    Vacancies(PagedRows rows, @Nullable VersionedTable bits) {
        this.rows = rows;
        this.bits = bits;
        this.now = new View(bits);
    }

    boolean areAllowed() {
        return bits != null;
    }

    View now() {
        return now;
    }

    /** Returns which slots were vacant at the end of a window. The result is valid as long as a view of that window is. */
    View asOf(long window, Runnable onLongRead) {
        return bits == null || bits.size() == 0 ? View.NONE : new View(bits.asOf(window, onLongRead));
    }

    void set(int slot, boolean isVacant) {
        if (bits == null) {
            throw new IllegalStateException("A table must be declared withRemoval() to lose keys");
        }
        if (slot < 0 || slot >= rows.size() || now.has(slot) == isVacant) {
            throw new IllegalArgumentException("Slot " + slot + (isVacant ? " has no key" : " is not vacant"));
        }
        int row = rowOf(slot);
        while (bits.size() <= row) {
            bits.insert(bits.size());
        }
        bits.set(row, BITS, bits.get(row, BITS) ^ 1L << slot);
        bits.set(0, BITS, now.count() + (isVacant ? 1L : -1L));
    }

    /** Returns the earliest window whose end state is kept. */
    long floor() {
        return floor;
    }

    void forgetBefore(long window) {
        floor = window;
    }

    /** Forgets which slots are free, so that they are worked out again. Call it after a roll-back. */
    void forgetFree() {
        free.clear();
        freeByLength.clear();
        lookedAtFloor = CarriedState.NO_WINDOW;
    }

    /**
     * Returns a slot that is free for a key of {@code length} bytes, or {@link KeyedRows#ABSENT}. Slots are handed out in order, so
     * that writes go to neighbouring rows.
     */
    int nextFree(int length) {
        lookForFree();
        OfLength fitting = freeByLength.get(length);
        if (fitting == null) {
            return KeyedRows.ABSENT;
        }
        int slot = free.nextSetBit(fitting.next);
        while (slot < 0 || rows.textLength(slot) != length) {
            slot = free.nextSetBit(slot + 1);
        }
        fitting.next = slot;
        return slot;
    }

    /** Notes that a slot is no longer free, because a pass on this node or on the partition's owner has given it another key. */
    void noteTaken(int slot) {
        if (free.get(slot)) {
            free.clear(slot);
            freeByLength.computeIfPresent(rows.textLength(slot), (_, same) -> --same.count == 0 ? null : same);
        }
    }

    /** Returns the bytes in free slots, which new keys can use without the table growing. */
    long freeBytes() {
        lookForFree();
        return freeByLength.entrySet().stream()
                .mapToLong(same -> same.getValue().count * (rows.bytesOfRow(same.getKey()) + INDEX_BYTES))
                .sum();
    }

    private void lookForFree() {
        if (bits == null || now.count() == 0 || floor == lookedAtFloor) {
            return;
        }
        if (lookedAtFloor == CarriedState.NO_WINDOW
                || floor - lookedAtFloor >= (bits.latestWindow() - floor) / LOOKS_PER_KEEP) {
            lookedAtFloor = floor;
            long[] words = bits.bitsSetSince(Version.endOf(floor), BITS);
            BitSet found = BitSet.valueOf(LongBuffer.wrap(words).position(Math.min(words.length, rowOf(0))));
            found.andNot(free);
            free.or(found);
            found.stream()
                    .forEach(slot -> freeByLength.computeIfAbsent(rows.textLength(slot), _ -> new OfLength()).count++);
        }
    }

    private static int rowOf(int slot) {
        return 1 + slot / Long.SIZE;
    }
}
