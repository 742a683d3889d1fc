package dev.windlass.engine.state;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import dev.windlass.api.TableView;
import dev.windlass.engine.page.Bisection;
import dev.windlass.engine.page.ImageFile;
import dev.windlass.engine.page.PageLog;
import dev.windlass.engine.page.PagePool;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Table} that holds its newest values in place, and an undo log of the values that they replaced.
 *
 * <p>The first write to an older row in a pass logs the row. The same log serves to read earlier windows, to roll
 * back, to list a window's changes, and to copy a published window while later ones run. Rows are only ever appended, so a
 * new row needs no entry. Nor does a key that takes over a slot: see {@link Vacancies}.
 */
final class VersionedTable extends TableKeys implements Table, Part {
    /**
     * Later passes, and reads of the latest published window, look at the running window's undo entries at random. So
     * those stay in memory, up to one for each so many rows of the table.
     */
    private static final int ROWS_PER_RECENT_ENTRY = 8;

    private static final int USUAL_TEXT_BYTES = 32;

    /** A sample of so many rows estimates how well all rows compress, until the number of rows has changed by the share below. */
    private static final int SAMPLE_ROWS = 512;

    private static final int GROWTH_PER_SAMPLE = 8;

    private final String name;
    private final UndoLog undoLog;
    private final Marks rowMarks;
    private final Marks undoMarks;
    private final ChangedRows.Recent changedRows = new ChangedRows.Recent();
    private final Vacancies vacancies;

    /** The keys that have taken vacant slots in the pass that began last, each with its slot. */
    private Rows reused = new Rows(2);

    /**
     * The first window whose keys are all still in their slots. Earlier windows may have had other keys in the slots that have been
     * reused.
     */
    private long firstWithKeys;

    private int carriedSize;
    private long carriedUndoSize;
    private int sampledSize;
    private long sampleBytes;

    private Version finished = Version.EMPTY;

    /** The version of the pass that began last, or a later one. It is an upper bound on the versions that the table knows. */
    private Version lastBegun = Version.EMPTY;

    /** Caches the extent of the earlier window that was read last, since lookups open a table far more often than it changes. */
    private volatile @Nullable Extent lastRead;

    /** How many rows and old values there were at the end of a window. */
    private record Extent(long window, int size, long undoSize) {}

    /** What an image records of a table, apart from its pages. */
    record Outline(
            int size,
            UndoLog.Outline undoLog,
            Rows rowMarks,
            Rows undoMarks,
            PackedMarks.@Nullable Outline olderRowMarks,
            PackedMarks.@Nullable Outline olderUndoMarks) {}

    /** {@code logs} creates a log, given the end of its files' names. */
    VersionedTable(
            String name,
            PagedRows rows,
            int partition,
            PagePool pool,
            Function<String, PageLog> logs,
            Lock withoutQueries) {
        this(name, rows, partition, pool, logs, withoutQueries, new Vacancies(rows, null));
    }

    VersionedTable(
            String name,
            PagedRows rows,
            int partition,
            PagePool pool,
            Function<String, PageLog> logs,
            Lock withoutQueries,
            Vacancies vacancies) {
        super(
                rows,
                rows.isNumbered()
                        ? new RowNumbers(rows)
                        : new KeyIndex(pool, rows, partition, withoutQueries, vacancies));
        this.vacancies = vacancies;
        this.name = name;
        this.undoLog = new UndoLog(pool, rows, logs.apply(""));
        this.rowMarks = new Marks(pool, logs.apply("-row-marks"));
        this.undoMarks = new Marks(pool, logs.apply("-undo-marks"));
    }

    @Override
    public void begin(Version version) {
        lastBegun = version;
        lastRead = null;
        forgetReused();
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
    public void remove(int slot) {
        vacancies.set(slot, /* isVacant= */ true);
    }

    @Override
    public int reuse(long key, byte[] bytes, int offset, int length) {
        int found = find(key, bytes, offset, length);
        int slot = found == KeyedRows.ABSENT ? vacancies.nextFree(length) : KeyedRows.ABSENT;
        if (slot == KeyedRows.ABSENT) {
            return found;
        }
        vacancies.set(slot, /* isVacant= */ false);
        replaceKey(slot, key, bytes, offset, length);
        firstWithKeys = Math.max(firstWithKeys, vacancies.floor() + 1);
        return slot;
    }

    @Override
    public int[] reuseOrInsertKeysOf(Rows source) {
        if (vacancies() == 0) {
            return insertKeysOf(source);
        }
        return ((KeyIndex) index).slotsOf(source, (key, bytes, offset, length) -> {
            int slot = reuse(key, bytes, offset, length);
            return slot == KeyedRows.ABSENT ? insert(key, bytes, offset, length) : slot;
        });
    }

    @Override
    public void set(int slot, int field, long value) {
        logOldValues(slot);
        rows.set(slot, field, value);
    }

    @Override
    public void setPair(int slot, int field, long value, long nextValue) {
        logOldValues(slot);
        rows.setPair(slot, field, value, nextValue);
    }

    @Override
    public void prefetch(int[] slots, int from, int to) {
        long[] scratch = new long[to - from];
        undoLog.prefetch(slots, from, to, scratch);
        rows.prefetch(slots, from, to, scratch);
    }

    @Override
    public void prefetchWithKeys(int[] slots, int from, int to) {
        prefetch(slots, from, to);
        rows.prefetchTexts(slots, from, to);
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

    @Override
    Vacancies.View vacant() {
        return vacancies.now();
    }

    Vacancies vacantSlots() {
        return vacancies;
    }

    /** Returns the window of the pass that began last, or {@link CarriedState#NO_WINDOW} if none has since a load. */
    long latestWindow() {
        return lastBegun.window() == Long.MAX_VALUE ? CarriedState.NO_WINDOW : lastBegun.window();
    }

    /** Returns, for each row that existed at a version, the bits of a field that have stayed set all the time since then. */
    long[] bitsSetSince(Version version, int field) {
        long[] bits = new long[sizeAt(version)];
        Arrays.setAll(bits, slot -> rows.get(slot, field));
        for (long entry = undoSizeAt(version); entry < undoLog.size(); entry++) {
            int slot = undoLog.slotOf(entry);
            if (slot < bits.length) {
                bits[slot] &= undoLog.valueOf(entry, field);
            }
        }
        return bits;
    }

    /** Returns what the pass that began last has changed so far, if anything. */
    Optional<WindowChanges.TableChanges> changes() {
        if (rows.size() == carriedSize && undoLog.size() == carriedUndoSize && reused.isEmpty()) {
            return Optional.empty();
        }
        Rows added = rows.copy(carriedSize, rows.size());
        int[] slots = new int[Math.toIntExact(undoLog.size() - carriedUndoSize)];
        Arrays.setAll(slots, index -> undoLog.slotOf(carriedUndoSize + index));
        Rows updated = new Rows(width(), slots.length);
        long[] scratch = new long[Math.min(Buckets.PREFETCH_ROWS, slots.length)];
        for (int from = 0; from < slots.length; from += Buckets.PREFETCH_ROWS) {
            int to = Math.min(from + Buckets.PREFETCH_ROWS, slots.length);
            rows.prefetch(slots, from, to, scratch);
            addValues(slots, from, to, updated);
        }
        if (reused.isEmpty()) {
            return Optional.of(new WindowChanges.TableChanges(name, added, updated));
        }
        Rows keys = new Rows(reused.width(), reused.size());
        keys.addRange(reused, 0, reused.size());
        return Optional.of(new WindowChanges.TableChanges(name, added, updated, keys, firstWithKeys));
    }

    /** Applies a pass's changes. The new rows are not indexed yet. */
    void apply(WindowChanges.TableChanges changes) {
        rows.addAll(changes.added());
        Rows keys = changes.reused();
        for (int row = 0; keys != null && row < keys.size(); row++) {
            replaceKey(
                    (int) keys.get(row, 1),
                    keys.get(row, 0),
                    keys.bytes(),
                    keys.bytesOffset(row),
                    keys.bytesLength(row));
        }
        firstWithKeys = Math.max(firstWithKeys, changes.firstWindow());
        Rows updated = changes.updated();
        int[] slots = new int[updated.size()];
        Arrays.setAll(slots, row -> (int) updated.get(row, 0));
        for (int row = 0; row < slots.length; row++) {
            if (row % Buckets.PREFETCH_ROWS == 0) {
                prefetch(slots, row, Math.min(row + Buckets.PREFETCH_ROWS, slots.length));
            }
            logOldValues(slots[row]);
            rows.setValues(slots[row], updated, row);
        }
    }

    @Override
    public void rollBackTo(Version version) {
        undoLog.rollBackTo(undoSizeAt(version));
        index.truncate(sizeAt(version));
        forgetTextFrom(rows.size());
        forgetReused();
        vacancies.forgetFree();
        changedRows.clear();
        rowMarks.dropAfter(version);
        undoMarks.dropAfter(version);
        lastRead = null;
    }

    @Override
    public void forgetBefore(Version version) {
        vacancies.forgetBefore(version.window());
        undoLog.dropBefore(undoSizeAt(version));
        rowMarks.dropThrough(version);
        undoMarks.dropThrough(version);
    }

    /** Notes that passes after a version may be running, whose undo entries are not to be spilled yet. */
    void noteFinished(Version version) {
        finished = version;
    }

    @Override
    public boolean spill() {
        long recentEntries = Math.min(undoLog.size() - undoSizeAt(finished), rows.size() / ROWS_PER_RECENT_ENTRY);
        return undoLog.spillBefore(undoLog.size() - recentEntries) || rowMarks.spill() || undoMarks.spill();
    }

    /**
     * Estimates the table's packed size from a sample. Rows pack to a third or less, so their size in memory would let
     * a journal keep that much more garbage before a checkpoint.
     */
    @Override
    public long contentBytes() {
        if (rows.size() < SAMPLE_ROWS) {
            return rows.contentBytes();
        }
        if (Math.abs(rows.size() - sampledSize) > sampledSize / GROWTH_PER_SAMPLE) {
            sampledSize = rows.size();
            Rows sample = new Rows(width(), SAMPLE_ROWS);
            for (long place = 0; place < SAMPLE_ROWS; place++) {
                sample.addCopy(this, (int) (place * sampledSize / SAMPLE_ROWS));
            }
            sampleBytes = sample.packed().limit();
        }
        return sampleBytes * rows.size() / SAMPLE_ROWS;
    }

    /** Returns the fullness of the rows or of their old values, whichever is nearer to its limit. */
    Fullness fullness(int maxRows) {
        return new Fullness(rows.size(), Math.min(maxRows, KeyIndex.MAX_ROWS)).orFuller(undoLog.fullness());
    }

    /** Returns the older rows that a finished window wrote to. */
    ChangedRows changedIn(long window) {
        Version before = Version.endOf(window - 1);
        return changedRows.of(undoLog, undoSizeAt(before), undoSizeAt(Version.endOf(window)), sizeAt(before));
    }

    /**
     * Returns the table as a window left it. One thread may use the view, also beside a later pass, until the table
     * next begins a pass, is rolled back, forgets or spills.
     */
    TableView asOf(long window) {
        return asOf(window, () -> {});
    }

    /** Like {@link #asOf(long)}. During a long read, {@code onLongRead} is called repeatedly, and may end the read by throwing. */
    TableView asOf(long window, Runnable onLongRead) {
        Extent extent = extentOf(window);
        int size = extent.size();
        OldValues values = new OldValues(undoLog, rows, extent.undoSize(), onLongRead);
        Vacancies.View vacant = vacancies.asOf(window, onLongRead);
        return new TableKeys(rows, index) {
            @Override
            Vacancies.View vacant() {
                return vacant;
            }

            @Override
            public int size() {
                return size;
            }

            @Override
            public long get(int slot, int field) {
                return field == 0 ? rows.get(slot, 0) : values.get(slot, field);
            }

            @Override
            TableKeys newest() {
                return VersionedTable.this;
            }
        };
    }

    /** Tells whether a window can be read without the disk. */
    boolean hasInMemory(long window) {
        // A quick way out: each step of a lookup asks all tables, and most are empty.
        if (rows.size() == 0) {
            return true;
        }
        Version version = Version.endOf(window);
        return rowMarks.hasInMemory(version)
                && undoMarks.hasInMemory(version)
                && undoLog.hasInMemoryFrom(undoSizeAt(version));
    }

    /**
     * Adds the table to an image, as a window left it that will not be rolled back. The index is left out, since it is
     * quicker to build than to read.
     */
    Outline save(long window, ImageFile.Draft image) {
        Version version = Version.endOf(window);
        TableView view = asOf(window);
        for (int from = 0; from < view.size(); ) {
            int start = from;
            int end = pieceEnd(
                    start,
                    Math.min(view.size(), start + image.pieceRows()),
                    (long) image.pieceRows() * USUAL_TEXT_BYTES);
            image.add(() -> copyAsOf(window, start, end));
            from = end;
        }
        UndoLog.Outline oldValues = undoLog.save(undoSizeAt(version), view.size(), image);
        Marks.Saved ofRows = rowMarks.save(version, image);
        Marks.Saved ofUndo = undoMarks.save(version, image);
        return new Outline(view.size(), oldValues, ofRows.recent(), ofUndo.recent(), ofRows.older(), ofUndo.older());
    }

    /** Loads the table from a disk image. The rows are not indexed yet. */
    void load(Outline outline, ImageFile.Reader image) {
        while (rows.size() < outline.size()) {
            rows.addAll(image.next());
        }
        undoLog.load(outline.undoLog(), image);
        lastBegun = Version.endOf(Long.MAX_VALUE);
        lastRead = null;
        rowMarks.load(new Marks.Saved(outline.olderRowMarks(), outline.rowMarks()), image);
        undoMarks.load(new Marks.Saved(outline.olderUndoMarks(), outline.undoMarks()), image);
    }

    @Override
    public void close() {
        rows.close();
        index.close();
        undoLog.close();
        rowMarks.close();
        undoMarks.close();
    }

    /** Returns a range of the rows that a window left. No pass may run meanwhile. */
    Rows copyAsOf(long window, int from, int to) {
        Rows copy = rows.copy(from, to);
        long firstLater = undoSizeAt(Version.endOf(window));
        TableView view = asOf(window);
        for (int slot = from; firstLater < undoLog.size() && slot < to; slot++) {
            if (undoLog.chainOf(slot, firstLater) != UndoLog.NO_ENTRY) {
                for (int field = 1; field < width(); field++) {
                    copy.set(slot - from, field, view.get(slot, field));
                }
            }
        }
        return copy;
    }

    private void replaceKey(int slot, long key, byte[] bytes, int offset, int length) {
        reused.add(key, slot);
        reused.appendBytes(bytes, offset, length);
        vacancies.noteTaken(slot);
        ((KeyIndex) index).replaceKey(slot, key, bytes, offset, length);
        forgetTextFrom(slot);
    }

    private void forgetReused() {
        if (!reused.isEmpty()) {
            reused = new Rows(reused.width());
        }
    }

    private void logOldValues(int slot) {
        if (slot < carriedSize) {
            undoLog.addOnce(slot, carriedUndoSize);
        }
    }

    /** Copies the rows in some slots to {@code out}, each with its slot in place of its key. */
    private void addValues(int[] slots, int from, int to, Rows out) {
        for (int index = from; index < to; index++) {
            int row = out.add(slots[index]);
            for (int field = 1; field < width(); field++) {
                out.set(row, field, rows.get(slots[index], field));
            }
        }
    }

    /** Returns the slot at which a piece that starts at {@code from} ends, so that its keys' text stays near {@code textBytes}. */
    int pieceEnd(int from, int limit, long textBytes) {
        long maxTextEnd = rows.textOffset(from) + textBytes;
        return from + 1 + Bisection.first(limit - from - 1, more -> rows.textOffset(from + more + 2) > maxTextEnd);
    }

    private Extent extentOf(long window) {
        if (window >= lastBegun.window()) {
            return new Extent(window, rows.size(), undoLog.size());
        }
        Extent extent = lastRead;
        if (extent == null || extent.window() != window) {
            extent = new Extent(window, sizeAt(Version.endOf(window)), undoSizeAt(Version.endOf(window)));
            lastRead = extent;
        }
        return extent;
    }

    private int sizeAt(Version version) {
        return (int) rowMarks.lengthAt(version, rows.size());
    }

    private long undoSizeAt(Version version) {
        return undoMarks.lengthAt(version, undoLog.size());
    }
}
