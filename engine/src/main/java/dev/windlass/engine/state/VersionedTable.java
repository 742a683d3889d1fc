package dev.windlass.engine.state;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A {@link Table} that holds its newest values in place, and an undo log of the values that they replaced.
 *
 * <p>The first write to an older row in a pass logs the row. The same log serves to read earlier windows, to roll
 * back, and to list a window's changes. Rows are only ever appended, so a new row needs no entry.
 */
final class VersionedTable extends TableKeys implements Table {
    /** The head of a row that has no entry in the log. Other heads are an entry's number plus one. */
    private static final int NEVER_CHANGED = 0;

    private final String name;
    private final WindowMarks rowMarks = new WindowMarks();
    private final WindowMarks undoMarks = new WindowMarks();

    /** Each entry is a row's old values. In place of the key it holds the slot, and the row's previous head. */
    private Rows undoLog;

    private int[] heads = {};
    private int carriedSize;
    private int carriedUndoSize;

    VersionedTable(TableSpec spec) {
        super(new KeyedRows(spec.width()));
        this.name = spec.name();
        this.undoLog = new Rows(spec.width());
    }

    void beginPass() {
        carriedSize = rows.size();
        carriedUndoSize = undoLog.size();
    }

    void begin(long window) {
        beginPass();
        rowMarks.begin(window, carriedSize);
        undoMarks.begin(window, carriedUndoSize);
    }

    @Override
    public int insert(long key) {
        return rows.insert(key);
    }

    @Override
    public int insert(long key, byte[] bytes, int offset, int length) {
        return rows.insert(key, bytes, offset, length);
    }

    @Override
    public int[] insertKeysOf(Rows source) {
        return rows.insertKeysOf(source);
    }

    @Override
    public void set(int slot, int field, long value) {
        if (slot < carriedSize && head(slot) <= carriedUndoSize) {
            logOldValues(slot);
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

    /** Returns what the pass that began last has changed so far, if anything. */
    Optional<WindowChanges.TableChanges> changes() {
        if (rows.size() == carriedSize && undoLog.size() == carriedUndoSize) {
            return Optional.empty();
        }
        Rows added = new Rows(width(), rows.size() - carriedSize);
        added.addRange(rows.rows(), carriedSize, rows.size());
        Rows updated = new Rows(width(), undoLog.size() - carriedUndoSize);
        for (int entry = carriedUndoSize; entry < undoLog.size(); entry++) {
            int slot = slotOf(entry);
            copyValues(rows.rows(), slot, updated, updated.add(slot));
        }
        return Optional.of(new WindowChanges.TableChanges(name, added, updated));
    }

    void apply(WindowChanges.TableChanges changes) {
        rows.addAll(changes.added());
        Rows updated = changes.updated();
        for (int row = 0; row < updated.size(); row++) {
            for (int field = 1; field < width(); field++) {
                set((int) updated.get(row, 0), field, updated.get(row, field));
            }
        }
    }

    void rollBackTo(long window) {
        int undoSize = undoMarks.lengthAfter(window, undoLog.size());
        for (int entry = undoLog.size() - 1; entry >= undoSize; entry--) {
            copyValues(undoLog, entry, rows.rows(), slotOf(entry));
            heads[slotOf(entry)] = previousHead(entry);
        }
        undoLog.truncate(undoSize);
        rows.truncate(rowMarks.lengthAfter(window, rows.size()));
        rowMarks.dropAfter(window);
        undoMarks.dropAfter(window);
    }

    /** Frees what only windows before the given one need, once that is worth a pass over the log. */
    void forgetBefore(long window) {
        rowMarks.dropThrough(window, 0);
        int expired = undoMarks.lengthAfter(window, undoLog.size());
        if (expired <= undoLog.size() / 4) {
            undoMarks.dropThrough(window, 0);
            return;
        }
        Rows kept = new Rows(width(), undoLog.size() - expired);
        for (int entry = 0; entry < undoLog.size(); entry++) {
            int slot = slotOf(entry);
            if (entry < expired) {
                heads[slot] = NEVER_CHANGED;
            } else {
                int previous = Math.max(NEVER_CHANGED, previousHead(entry) - expired);
                copyValues(undoLog, entry, kept, kept.add(link(slot, previous)));
                heads[slot] = kept.size();
            }
        }
        undoLog = kept;
        undoMarks.dropThrough(window, expired);
        carriedUndoSize = Math.max(0, carriedUndoSize - expired);
    }

    int[] changedSlots(long window) {
        int from = undoMarks.lengthAfter(window - 1, undoLog.size());
        int to = undoMarks.lengthAfter(window, undoLog.size());
        int sizeBefore = rowMarks.lengthAfter(window - 1, rows.size());
        return IntStream.range(from, to)
                .filter(entry -> previousHead(entry) <= from && slotOf(entry) < sizeBefore)
                .map(this::slotOf)
                .toArray();
    }

    /** Returns the table as a window left it. The view is valid until the table next changes. */
    TableView asOf(long window) {
        int size = rowMarks.lengthAfter(window, rows.size());
        int undoSize = undoMarks.lengthAfter(window, undoLog.size());
        return new TableKeys(rows) {
            @Override
            public int size() {
                return size;
            }

            @Override
            public long get(int slot, int field) {
                long value = rows.get(slot, field);
                if (field > 0 && undoSize < undoLog.size()) {
                    for (int head = head(slot); head > undoSize; head = previousHead(head - 1)) {
                        value = undoLog.get(head - 1, field);
                    }
                }
                return value;
            }
        };
    }

    private void logOldValues(int slot) {
        if (slot >= heads.length) {
            heads = Arrays.copyOf(heads, carriedSize + carriedSize / 8);
        }
        // A job's stack may overflow in any call here, so the entry is added only once its values are in place.
        undoLog.reserve(1);
        copyValues(rows.rows(), slot, undoLog, undoLog.size());
        heads[slot] = undoLog.add(link(slot, heads[slot])) + 1;
    }

    private int head(int slot) {
        return slot < heads.length ? heads[slot] : NEVER_CHANGED;
    }

    private static long link(int slot, int previousHead) {
        return (long) slot << Integer.SIZE | previousHead;
    }

    private int slotOf(int entry) {
        return (int) (undoLog.get(entry, 0) >>> Integer.SIZE);
    }

    private int previousHead(int entry) {
        return (int) undoLog.get(entry, 0);
    }

    private static void copyValues(Rows from, int fromRow, Rows to, int toRow) {
        for (int field = 1; field < from.width(); field++) {
            to.set(toRow, field, from.get(fromRow, field));
        }
    }
}
