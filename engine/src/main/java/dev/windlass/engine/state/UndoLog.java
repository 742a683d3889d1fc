package dev.windlass.engine.state;

import dev.windlass.api.Rows;
import dev.windlass.engine.page.ImageFile;
import dev.windlass.engine.page.PageArray;
import dev.windlass.engine.page.PageLog;
import dev.windlass.engine.page.PagePool;
import java.lang.invoke.VarHandle;

/**
 * The values that a table's rows used to have. Entries are numbered for ever. Few rows ever change, so 16 neighbours, a <em>block</em>, share
 * one chain of entries, newest first.
 *
 * <p>An entry is as wide as a row. In place of the key it holds the slot, and how far back the block's previous entry is.
 * A chain may lead to entries that have been dropped, but nobody follows it that far.
 *
 * <p>Other threads may read {@link OldValues} while the writer adds entries. The writer stores an entry, then the block's head, and then the
 * row's new value. A reader loads them in the opposite order, so if it has seen the new value it also finds the old one.
 */
final class UndoLog implements AutoCloseable {
    /** Stands for no entry. It is less than every entry's number. */
    static final long NO_ENTRY = -1;

    private static final long MAX_DISTANCE = 0xffff_ffffL;

    static final int BLOCK_ROWS = 16;
    private static final long BLOCK_MASK = (1 << BLOCK_ROWS) - 1;

    private final PagedRows rows;
    private final int width;
    private final PageLog entries;

    /**
     * A long for each block. The upper half is its newest entry, counted from {@link #base} as 1, or else 0. Below that are a bit for each row that
     * has an entry of the same pass as that one, and a bit for each row that may have any entry.
     */
    private final PageArray heads;

    private final long[] draft;
    private long base;
    private long size;

    /** What a disk image stores about an undo log, beside its pages. */
    record Outline(long base, PageLog.Outline entries) {}

    UndoLog(PagePool pool, PagedRows rows, PageLog entries) {
        this.rows = rows;
        this.width = rows.width();
        this.entries = entries;
        this.heads = PageArray.startingSmall(pool);
        this.draft = new long[width];
    }

    /** Returns the number of the next entry. */
    long size() {
        return size;
    }

    Fullness fullness() {
        return new Fullness(size - base, MAX_DISTANCE);
    }

    /** Loads the {@link #heads} of some rows' blocks into the processor's cache. */
    void prefetch(int[] slots, int from, int to, long[] scratch) {
        int lastBlock = (int) (heads.capacityBytes() / Long.BYTES) - 1;
        for (int index = from; index < to; index++) {
            scratch[index - from] = Math.min(Math.max(0, slots[index]) / BLOCK_ROWS, lastBlock);
        }
        heads.gather(scratch, lastBlock < 0 ? 0 : to - from);
    }

    int slotOf(long entry) {
        return (int) (entries.getLong(entry * width) >>> Integer.SIZE);
    }

    /**
     * Logs a row's present values, unless it has an entry of the pass that began when the log had that size. A job's
     * stack may overflow in any call here, so it is written to leave the entry whole or absent.
     */
    void addOnce(int slot, long passStart) {
        long head = heads.getLongOrZero(slot / BLOCK_ROWS);
        long newest = newestIn(head);
        long inPass = newest >= passStart ? (head >>> BLOCK_ROWS) & BLOCK_MASK : 0;
        if ((inPass & bitOf(slot)) != 0) {
            return;
        }
        if (size - base >= MAX_DISTANCE) {
            throw new IllegalStateException(
                    "The kept windows hold at most 2^32 old values of a table in each partition");
        }
        heads.reserve((slot / BLOCK_ROWS + 1L) * Long.BYTES);
        draft[0] = ((long) slot << Integer.SIZE) | (newest == NO_ENTRY ? 0 : size - newest);
        for (int field = 1; field < width; field++) {
            draft[field] = rows.get(slot, field);
        }
        long newHead = headOf(size, head | bitOf(slot)) | (inPass | bitOf(slot)) << BLOCK_ROWS;
        entries.append(draft);
        VarHandle.releaseFence();
        size++;
        heads.setLong(slot / BLOCK_ROWS, newHead);
        VarHandle.releaseFence();
    }

    /** Returns a field of the values that an entry holds. */
    long valueOf(long entry, int field) {
        return entries.getLong(entry * width + field);
    }

    /** Returns the newest entry of a row's block if the row may have one from {@code first} on, or else {@link #NO_ENTRY}. */
    long chainOf(int slot, long first) {
        long head = size == first ? 0 : heads.getLongOrZero(slot / BLOCK_ROWS);
        return (head & bitOf(slot)) == 0 || newestIn(head) < first ? NO_ENTRY : newestIn(head);
    }

    boolean hasInMemoryFrom(long entry) {
        return !entries.isSpilled(entry * width * Long.BYTES);
    }

    /** Gives the rows the values that they had when the log had that size. */
    void rollBackTo(long logSize) {
        Rows values = new Rows(width);
        values.add();
        for (long entry = size - 1; entry >= logSize; entry--) {
            int slot = slotOf(entry);
            for (int field = 1; field < width; field++) {
                values.set(0, field, entries.getLong(entry * width + field));
            }
            rows.setValues(slot, values, 0);
            heads.setLong(slot / BLOCK_ROWS, headOf(previous(entry), heads.getLong(slot / BLOCK_ROWS)));
        }
        entries.truncate(logSize * width * Long.BYTES);
        size = logSize;
    }

    /**
     * Frees the entries before the given one. Now and then it moves {@link #base} forward, so that the entry numbers in
     * the {@link #heads} fit in an int.
     */
    void dropBefore(long entry) {
        long blocks = heads.capacityBytes() / Long.BYTES;
        if (entry - base > blocks) {
            long dropped = (entry - base) << Integer.SIZE;
            for (int block = 0; block < blocks; block++) {
                long head = heads.getLong(block);
                heads.setLong(block, newestIn(head) < entry ? 0 : head - dropped);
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
        image.addRows(Math.ceilDiv(rowCount, BLOCK_ROWS), (from, to) -> {
            Rows changed = new Rows(2);
            for (int block = from; block < to; block++) {
                long head = heads.getLongOrZero(block);
                long entry = newestIn(head);
                while (entry >= logSize) {
                    entry = previous(entry);
                }
                if (headOf(entry, head) != 0) {
                    changed.add(block, headOf(entry, head));
                }
            }
            return changed;
        });
        return new Outline(base, entries.save(logSize * width * Long.BYTES, image));
    }

    /** Loads the log from a disk image. The table's rows must have been loaded first. */
    void load(Outline outline, ImageFile.Reader image) {
        base = outline.base();
        image.nextRows(Math.ceilDiv(rows.size(), BLOCK_ROWS), changed -> {
            for (int row = 0; row < changed.size(); row++) {
                heads.reserve((changed.get(row, 0) + 1) * Long.BYTES);
                heads.setLong(changed.get(row, 0), changed.get(row, 1));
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

    private long newestIn(long head) {
        return head >>> Integer.SIZE == 0 ? NO_ENTRY : base + (head >>> Integer.SIZE) - 1;
    }

    /**
     * Returns a value for {@link #heads} with that newest entry. From {@code head} it keeps only the bits of the rows
     * that may have entries.
     */
    private long headOf(long newest, long head) {
        return newest < base ? 0 : (newest - base + 1) << Integer.SIZE | (head & BLOCK_MASK);
    }

    long previous(long entry) {
        return previous(entry, entries.getLong(entry * width));
    }

    private static long previous(long entry, long link) {
        return (link & MAX_DISTANCE) == 0 ? NO_ENTRY : entry - (link & MAX_DISTANCE);
    }

    static long bitOf(int slot) {
        return 1L << (slot & (BLOCK_ROWS - 1));
    }
}
