package dev.windlass.engine.state;

import dev.windlass.api.TableView;
import java.util.Arrays;

/**
 * The keys of a table, which all windows' views of it share. That is possible because a key is overwritten only in a slot that is
 * vacant in all of them. So only the size, the values and the vacant slots differ between views.
 */
abstract class TableKeys implements TableView {
    static final byte[] NO_BYTES = {};

    final PagedRows rows;
    final RowIndex index;

    /** A copy of the first {@link #copiedBytes} bytes of text, for callers that need it as one array. */
    private byte[] heapCopy = NO_BYTES;

    private int copiedBytes;

    TableKeys(PagedRows rows, RowIndex index) {
        this.rows = rows;
        this.index = index;
    }

    /** Returns the view that holds the one copy of the text. */
    abstract TableKeys newest();

    abstract Vacancies.View vacant();

    @Override
    public final int find(long key) {
        return find(key, NO_BYTES, 0, 0);
    }

    @Override
    public final int find(long key, byte[] bytes, int offset, int length) {
        return index.find(key, bytes, offset, length, size(), vacant());
    }

    @Override
    public final void prefetchKeys(long[] keys, int count) {
        if (size() > 0) {
            index.guessSlots(keys, count);
            prefetchSlots(keys, count);
        }
    }

    @Override
    public final void prefetchSlots(long[] slots, int count) {
        int last = size() - 1;
        for (int index = 0; index < count; index++) {
            slots[index] = Math.max(0, Math.min(slots[index], last));
        }
        rows.prefetchFields(slots, last < 0 ? 0 : count);
    }

    @Override
    public final boolean isVacant(int slot) {
        return vacant().has(slot);
    }

    @Override
    public final int vacancies() {
        return vacant().count();
    }

    @Override
    public final int width() {
        return rows.width();
    }

    @Override
    public final byte[] bytes() {
        return newest().copyText(inOneArray(rows.textOffset(size())));
    }

    @Override
    public final int bytesOffset(int slot) {
        return inOneArray(rows.textOffset(slot));
    }

    @Override
    public final int bytesLength(int slot) {
        return rows.textLength(slot);
    }

    @Override
    public final void copyBytes(int slot, byte[] target, int offset) {
        rows.copyText(rows.textOffset(slot), target, offset, rows.textLength(slot));
    }

    /**
     * Invalidates the cached copy of the keys' texts from a slot on. Call it after those rows have been dropped, or after that slot
     * has got another key.
     */
    final synchronized void forgetTextFrom(int slot) {
        copiedBytes = (int) Math.min(copiedBytes, rows.textOffset(slot));
    }

    /**
     * Returns the keys' text as one array. It is synchronized, since queries and a superstep may ask at the same time.
     */
    private synchronized byte[] copyText(int textBytes) {
        if (heapCopy.length < textBytes) {
            heapCopy = Arrays.copyOf(heapCopy, Math.max(textBytes, textBytes + textBytes / 4));
        }
        if (copiedBytes < textBytes) {
            rows.copyText(copiedBytes, heapCopy, copiedBytes, textBytes - copiedBytes);
            copiedBytes = textBytes;
        }
        return heapCopy;
    }

    private static int inOneArray(long offset) {
        if (offset > Integer.MAX_VALUE) {
            throw new IllegalStateException("The table's keys do not fit in one array. Read them with copyBytes");
        }
        return (int) offset;
    }
}
