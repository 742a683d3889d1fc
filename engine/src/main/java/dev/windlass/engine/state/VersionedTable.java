package dev.windlass.engine.state;

import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import dev.windlass.api.TableView;
import dev.windlass.engine.page.ImageFile;
import dev.windlass.engine.page.PageLog;
import dev.windlass.engine.page.PagePool;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.stream.LongStream;

/**
 * A {@link Table} that holds its newest values in place, and an undo log of the values that they replaced.
 *
 * <p>The first write to an older row in a pass logs the row. The same log serves to read earlier windows, to roll
 * back, to list a window's changes, and to copy a published window while later ones run. Rows are only ever appended, so a
 * new row needs no entry.
 */
final class VersionedTable extends TableKeys implements Table, Part {
    /**
     * Later passes, and reads of the latest published window, look at the running window's entries at random. So those stay in
     * memory, up to this share of the rows.
     */
    private static final int ROWS_PER_RECENT_ENTRY = 8;

    private static final int USUAL_TEXT_BYTES = 32;

    private final String name;
    private final UndoLog undoLog;
    private final Marks rowMarks = new Marks();
    private final Marks undoMarks = new Marks();
    private int carriedSize;
    private long carriedUndoSize;
    private Version finished = Version.EMPTY;

    /** What an image says of a table, beside its pages. */
    record Outline(int size, UndoLog.Outline undoLog, Rows rowMarks, Rows undoMarks) {}

    VersionedTable(String name, PagedRows rows, int partition, PagePool pool, PageLog oldValues, Lock withoutQueries) {
        super(rows, new KeyIndex(pool, rows, partition, withoutQueries));
        this.name = name;
        this.undoLog = new UndoLog(pool, rows, oldValues);
    }

    @Override
    public void begin(Version version) {
        carriedSize = rows.size();
        carriedUndoSize = undoLog.size();
        rowMarks.begin(version, carriedSize);
        undoMarks.begin(version, carriedUndoSize);
    }

    @Override
    public int insert(long key) {
        return index.insert(key, NO_BYTES, 0, 0);
    }

    @Override
    public int insert(long key, byte[] bytes, int offset, int length) {
        return index.insert(key, bytes, offset, length);
    }

    @Override
    public int[] insertKeysOf(Rows source) {
        return index.insertKeysOf(source);
    }

    @Override
    public void set(int slot, int field, long value) {
        if (slot < carriedSize && undoLog.head(slot) < carriedUndoSize) {
            undoLog.add(slot);
        }
        rows.set(slot, field, value);
    }

    @Override
    public int carriedSize() {
        return carriedSize;
    }

    @Override
    public int size() {
        return rows.size();
    }

    @Override
    public long get(int slot, int field) {
        return rows.get(slot, field);
    }

    @Override
    TableKeys newest() {
        return this;
    }

    /** Returns what the pass that began last has changed so far, if anything. */
    Optional<WindowChanges.TableChanges> changes() {
        if (rows.size() == carriedSize && undoLog.size() == carriedUndoSize) {
            return Optional.empty();
        }
        Rows added = copyOf(this, carriedSize, rows.size());
        Rows updated = new Rows(width(), Math.toIntExact(undoLog.size() - carriedUndoSize));
        for (long entry = carriedUndoSize; entry < undoLog.size(); entry++) {
            int slot = undoLog.slotOf(entry);
            int row = updated.add(slot);
            for (int field = 1; field < width(); field++) {
                updated.set(row, field, rows.get(slot, field));
            }
        }
        return Optional.of(new WindowChanges.TableChanges(name, added, updated));
    }

    /** Leaves the new rows out of the index. */
    void apply(WindowChanges.TableChanges changes) {
        rows.addAll(changes.added());
        Rows updated = changes.updated();
        long[] prefetched = new long[Buckets.PREFETCH_ROWS];
        for (int from = 0; from < updated.size(); from += prefetched.length) {
            int to = Math.min(from + prefetched.length, updated.size());
            for (int row = from; row < to; row++) {
                int slot = (int) updated.get(row, 0);
                prefetched[row - from] = rows.get(slot, width() - 1) + undoLog.head(slot);
            }
            for (int row = from; row < to; row++) {
                for (int field = 1; field < width(); field++) {
                    set((int) updated.get(row, 0), field, updated.get(row, field));
                }
            }
        }
    }

    @Override
    public void rollBackTo(Version version) {
        undoLog.rollBackTo(undoSizeAt(version));
        index.truncate(sizeAt(version));
        forgetDroppedText();
        rowMarks.dropAfter(version);
        undoMarks.dropAfter(version);
    }

    @Override
    public void forgetBefore(Version version) {
        undoLog.dropBefore(undoSizeAt(version));
        rowMarks.dropThrough(version);
        undoMarks.dropThrough(version);
    }

    /** Notes that passes after a version may be running, whose entries are not to be spilled yet. */
    void noteFinished(Version version) {
        finished = version;
    }

    @Override
    public boolean spill() {
        long recentEntries = Math.min(undoLog.size() - undoSizeAt(finished), rows.size() / ROWS_PER_RECENT_ENTRY);
        return undoLog.spillBefore(undoLog.size() - recentEntries);
    }

    @Override
    public long contentBytes() {
        return rows.contentBytes();
    }

    int[] changedSlots(long window) {
        Version before = Version.endOf(window - 1);
        long from = undoSizeAt(before);
        int sizeBefore = sizeAt(before);
        return LongStream.range(from, undoSizeAt(Version.endOf(window)))
                .filter(entry -> undoLog.previous(entry) < from && undoLog.slotOf(entry) < sizeBefore)
                .mapToInt(undoLog::slotOf)
                .toArray();
    }

    /** Returns the table as a window left it. The view may be used beside a later pass, until the table is next reshaped. */
    TableView asOf(long window) {
        int size = sizeAt(Version.endOf(window));
        long undoSize = undoSizeAt(Version.endOf(window));
        return new TableKeys(rows, index) {
            @Override
            public int size() {
                return size;
            }

            @Override
            public long get(int slot, int field) {
                return field == 0 ? rows.get(slot, 0) : undoLog.valueAt(undoSize, slot, field);
            }

            @Override
            TableKeys newest() {
                return VersionedTable.this;
            }
        };
    }

    /** Tells whether a window can be read without the disk. */
    boolean hasInMemory(long window) {
        return undoLog.hasInMemoryFrom(undoSizeAt(Version.endOf(window)));
    }

    /** Adds the table to an image, as a window left it that will not be rolled back. The index is quicker to build than to read. */
    Outline save(long window, ImageFile.Draft image) {
        Version version = Version.endOf(window);
        TableView view = asOf(window);
        for (int from = 0; from < view.size(); ) {
            int start = from;
            int end = pieceEnd(start, Math.min(view.size(), start + image.pieceRows()), image.pieceRows());
            image.add(() -> copyOf(view, start, end));
            from = end;
        }
        return new Outline(
                view.size(),
                undoLog.save(undoSizeAt(version), view.size(), image),
                rowMarks.save(version),
                undoMarks.save(version));
    }

    /** Leaves the rows out of the index. */
    void load(Outline outline, ImageFile.Reader image) {
        while (rows.size() < outline.size()) {
            rows.addAll(image.next());
        }
        undoLog.load(outline.undoLog(), image);
        rowMarks.load(outline.rowMarks());
        undoMarks.load(outline.undoMarks());
    }

    @Override
    public void close() {
        rows.close();
        index.close();
        undoLog.close();
    }

    static Rows copyOf(TableView table, int from, int to) {
        Rows copy = new Rows(table.width(), to - from);
        for (int slot = from; slot < to; slot++) {
            copy.addCopy(table, slot);
        }
        return copy;
    }

    /** Long keys make for fewer rows in a piece. */
    private int pieceEnd(int from, int limit, int pieceRows) {
        long maxTextEnd = rows.textOffset(from) + (long) pieceRows * USUAL_TEXT_BYTES;
        return from + 1 + Bisection.first(limit - from - 1, more -> rows.textOffset(from + more + 2) > maxTextEnd);
    }

    private int sizeAt(Version version) {
        return (int) rowMarks.lengthAt(version, rows.size());
    }

    private long undoSizeAt(Version version) {
        return undoMarks.lengthAt(version, undoLog.size());
    }
}
