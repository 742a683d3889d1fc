package dev.windlass.engine.state;

import dev.windlass.api.RowPacking;
import dev.windlass.engine.page.PageArray;
import dev.windlass.engine.page.PagePool;
import java.lang.invoke.VarHandle;

/**
 * Turns a row's two values into one <em>word</em>, and back. If the {@link RowPacking} cannot fit them, they go to a <em>cell</em>, and the word is
 * the complement of its number. Cells are used again once their rows have changed.
 *
 * <p>So a thread that reads a row while it changes may get another row's values. The {@link UndoLog} then has the right ones.
 */
final class PackedValues implements AutoCloseable {
    private static final long NO_CELL = -1;

    private final RowPacking packing;
    private final PageArray cells;
    private long cellCount;

    /** The first free cell. Each free cell holds the number of the next. */
    private long firstFree = NO_CELL;

    PackedValues(PagePool pool, RowPacking packing) {
        if (packing.pack(0, 0) != 0) {
            throw new IllegalArgumentException("A table's packing must turn two zeros into zero");
        }
        this.packing = packing;
        this.cells = PageArray.startingSmall(pool);
    }

    /** Returns field 1 or 2. */
    long get(long word, int field) {
        if (word < 0) {
            VarHandle.acquireFence();
            return cells.getLong(2 * ~word + field - 1);
        }
        return field == 1 ? packing.first(word) : packing.second(word);
    }

    /** Returns a new word for two values. It must be {@linkplain #free freed} once no row holds it. */
    long wordFor(long first, long second) {
        long packed = packing.pack(first, second);
        if (packed >= 0) {
            return packed;
        }
        long cell = takeCell();
        cells.setLong(2 * cell, first);
        cells.setLong(2 * cell + 1, second);
        VarHandle.releaseFence();
        return ~cell;
    }

    void free(long word) {
        if (word < 0) {
            cells.setLong(2 * ~word, firstFree);
            firstFree = ~word;
        }
    }

    /** Loads the cells of the first {@code count} of some words, with no branch on any. It overwrites the array. */
    void prefetch(long[] words, int count) {
        int wanted = 0;
        for (int index = 0; index < count; index++) {
            long word = words[index];
            words[wanted] = 2 * ~word;
            wanted += (int) (word >>> (Long.SIZE - 1));
        }
        cells.gather(words, wanted);
    }

    @Override
    public void close() {
        cells.close();
        cellCount = 0;
        firstFree = NO_CELL;
    }

    private long takeCell() {
        if (firstFree == NO_CELL) {
            cells.reserve((cellCount + 1) * 2 * Long.BYTES);
            return cellCount++;
        }
        long cell = firstFree;
        firstFree = cells.getLong(2 * cell);
        return cell;
    }
}
