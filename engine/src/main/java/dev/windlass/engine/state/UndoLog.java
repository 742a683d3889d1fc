package dev.windlass.engine.state;

import dev.windlass.api.Rows;
import dev.windlass.engine.page.ImageFile;
import dev.windlass.engine.page.PageArray;
import dev.windlass.engine.page.PageLog;
import dev.windlass.engine.page.PagePool;
import java.lang.invoke.VarHandle;

/**
 * The values that a table's rows used to have. Entries are numbered for ever, and each row's are chained, newest first.
 *
 * <p>An entry is as wide as a row. In place of the key it holds the slot, and how far back the row's previous entry is.
 * A chain may lead to entries that have been dropped, but nobody follows it that far.
 *
 * <p>Other threads may call {@link #valueAt} while the writer adds entries. The writer stores an entry, then the row's head, and then the
 * row's new value. A reader loads them in the opposite order, so if it has seen the new value it also finds the old one.
 */
final class UndoLog implements AutoCloseable {
    /** Comes before every entry. */
    private static final long NO_ENTRY = -1;

    private static final long MAX_DISTANCE = 0xffff_ffffL;

    private final PagedRows rows;
    private final int width;
    private final PageLog entries;

    /** Each row's newest entry, counted from {@link #base} as 1, or else 0. */
    private final PageArray heads;

    private final long[] draft;
    private long base;
    private long size;

    /** What an image says of an undo log, beside its pages. */
    record Outline(long base, PageLog.Outline entries) {}

    UndoLog(PagePool pool, PagedRows rows, PageLog entries) {
        this.rows = rows;
        this.width = rows.width();
        this.entries = entries;
        this.heads = new PageArray(pool);
        this.draft = new long[width];
    }

    /** Returns the number of the next entry. */
    long size() {
        return size;
    }

    /** Returns a row's newest entry, or a negative number. */
    long head(int slot) {
        int head = heads.getIntOrZero(slot);
        return head == 0 ? NO_ENTRY : base + Integer.toUnsignedLong(head) - 1;
    }

    long previous(long entry) {
        long distance = entries.getLong(entry * width) & MAX_DISTANCE;
        return distance == 0 ? NO_ENTRY : entry - distance;
    }

    int slotOf(long entry) {
        return (int) (entries.getLong(entry * width) >>> Integer.SIZE);
    }

    /** Logs a row's present values. A job's stack may overflow in any call here, so the entry is whole or absent. */
    void add(int slot) {
        if (size - base >= MAX_DISTANCE) {
            throw new IllegalStateException(
                    "The kept windows hold at most 2^32 old values of a table in each partition");
        }
        heads.reserve((slot + 1L) * Integer.BYTES);
        long head = head(slot);
        draft[0] = ((long) slot << Integer.SIZE) | (head == NO_ENTRY ? 0 : size - head);
        for (int field = 1; field < width; field++) {
            draft[field] = rows.get(slot, field);
        }
        entries.append(draft);
        VarHandle.releaseFence();
        heads.setInt(slot, headFor(size++));
        VarHandle.releaseFence();
    }

    /** Returns a field as it was when the log had that size. */
    long valueAt(long logSize, int slot, int field) {
        long newest = rows.get(slot, field);
        VarHandle.acquireFence();
        if (size == logSize) {
            return newest;
        }
        long entry = head(slot);
        VarHandle.acquireFence();
        long oldest = NO_ENTRY;
        for (; entry >= logSize; entry = previous(entry)) {
            oldest = entry;
        }
        return oldest == NO_ENTRY ? newest : entries.getLong(oldest * width + field);
    }

    boolean hasInMemoryFrom(long entry) {
        return !entries.isSpilled(entry * width * Long.BYTES);
    }

    /** Gives the rows the values that they had when the log had that size. */
    void rollBackTo(long logSize) {
        for (long entry = size - 1; entry >= logSize; entry--) {
            int slot = slotOf(entry);
            for (int field = 1; field < width; field++) {
                rows.set(slot, field, entries.getLong(entry * width + field));
            }
            heads.setInt(slot, headFor(previous(entry)));
        }
        entries.truncate(logSize * width * Long.BYTES);
        size = logSize;
    }

    /** Frees the entries before the given one. Now and then it counts the heads afresh, so that they fit in an int. */
    void dropBefore(long entry) {
        long headCount = heads.capacityBytes() / Integer.BYTES;
        if (entry - base > headCount) {
            for (int slot = 0; slot < headCount; slot++) {
                heads.setInt(slot, (int) Math.max(0, head(slot) - entry + 1));
            }
            base = entry;
        }
        entries.dropBefore(entry * width * Long.BYTES);
    }

    boolean spillBefore(long entry) {
        return entries.spillBefore(entry * width * Long.BYTES);
    }

    /** Adds the log to an image, as it was when it had that size. Nothing may be dropped until the image is written. */
    Outline save(long logSize, int rowCount, ImageFile.Draft image) {
        image.addRows(rowCount, (from, to) -> {
            Rows changed = new Rows(2);
            for (int slot = from; slot < to; slot++) {
                long entry = head(slot);
                while (entry >= logSize) {
                    entry = previous(entry);
                }
                if (headFor(entry) != 0) {
                    changed.add(slot, headFor(entry));
                }
            }
            return changed;
        });
        return new Outline(base, entries.save(logSize * width * Long.BYTES, image));
    }

    /** Comes after the rows have been loaded. */
    void load(Outline outline, ImageFile.Reader image) {
        base = outline.base();
        image.nextRows(rows.size(), changed -> {
            for (int row = 0; row < changed.size(); row++) {
                heads.reserve((changed.get(row, 0) + 1) * Integer.BYTES);
                heads.setInt(changed.get(row, 0), (int) changed.get(row, 1));
            }
        });
        entries.load(outline.entries(), image);
        size = entries.end() / Long.BYTES / width;
    }

    @Override
    public void close() {
        heads.close();
        entries.close();
    }

    private int headFor(long entry) {
        return (int) Math.max(0, entry - base + 1);
    }
}
