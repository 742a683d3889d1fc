package dev.windlass.engine.backup;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.JobPlan;
import dev.windlass.api.PartitionView;
import dev.windlass.api.Rows;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.engine.Limit;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.state.WindowChanges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Reads one {@link Page} of a partition. A position is the number of a section, such as one table's new rows, and a row
 * in it. The sections of the state before the window come first, and those of the window's changes second. Then come the
 * {@linkplain SetsPager sets}.
 */
public final class Pager {
    /** The partition's loop waits while a page is read, which with segments of 16 MiB takes a few milliseconds. */
    private static final int PAGES_PER_SEGMENT = 8;

    /**
     * Each read of sets unpacks a block of every sorted run on disk, so it takes this many entries for each row that a
     * table's read would take.
     */
    private static final int SET_ENTRIES_PER_ROW = 16;

    private static final int FIRST_ROWS = 16;

    /** The rows from {@code first} up to {@code end} of something, and where in a page they go. A read of long rows may end early. */
    private record Section(
            int width, int first, int end, BiFunction<Integer, Integer, Rows> read, Consumer<Rows> keep) {}

    private final PartitionView state;
    private final List<Supplier<Section>> sections = new ArrayList<>();
    private final int sectionsBefore;
    private final int rowsAtOnce;
    private final List<WindowChanges.TableChanges> tables = new ArrayList<>();
    private final List<WindowChanges.ArchiveChanges> archives = new ArrayList<>();
    private long freeBytes;

    private Pager(JobPlan job, PartitionView state, long pageBytes, int rowsAtOnce) {
        this.rowsAtOnce = rowsAtOnce;
        this.state = state;
        this.freeBytes = pageBytes;
        List<TableSpec> tableSpecs = job.declared(TableSpec.class).stream()
                .sorted(Comparator.comparing(TableSpec::name))
                .toList();
        List<ArchiveSpec> archiveSpecs = job.declared(ArchiveSpec.class).stream()
                .sorted(Comparator.comparing(ArchiveSpec::name))
                .toList();
        tableSpecs.forEach(spec -> sections.add(() -> added(spec, state.tableBefore(spec), 0)));
        archiveSpecs.forEach(spec ->
                sections.add(() -> added(spec, 0, state.archiveBefore(spec).size())));
        this.sectionsBefore = sections.size();
        for (TableSpec spec : tableSpecs) {
            sections.add(
                    () -> added(spec, state.table(spec), state.tableBefore(spec).size()));
            sections.add(() -> updated(spec));
        }
        archiveSpecs.forEach(spec -> sections.add(() -> added(
                spec, state.archiveBefore(spec).size(), state.archive(spec).size())));
    }

    /** For compute threads. */
    public static Page read(NodeContext node, CarriedState state, long window, long position) {
        long pageBytes = Math.ceilDiv(node.tuning().segmentBytes(), PAGES_PER_SEGMENT);
        int rowsAtOnce = node.tuning().limit(Limit.BACKUP_READ_ROWS);
        SetsPager sets = new SetsPager(node.catalog().job(), pageBytes, SET_ENTRIES_PER_ROW * rowsAtOnce);
        if (sets.has(position)) {
            return sets.read(state, window, position);
        }
        return state.read(
                window,
                view -> new Pager(node.catalog().job(), view, pageBytes, rowsAtOnce)
                        .page(window, position, sets.first()));
    }

    private Page page(long window, long position, long afterLast) {
        int section = (int) Math.min(position >>> Integer.SIZE, sections.size());
        boolean before = section < sectionsBefore;
        int limit = before ? sectionsBefore : sections.size();
        int offset = (int) position & Integer.MAX_VALUE;
        while (section < limit && freeBytes > 0) {
            Section current = sections.get(section).get();
            offset += copy(current, offset);
            if (offset >= current.end() - current.first()) {
                section++;
                offset = 0;
            }
        }
        long next = section == sections.size() ? afterLast : (long) section << Integer.SIZE | offset;
        return new Page(
                window,
                state.partition(),
                position,
                next,
                new WindowChanges(before ? window - 1 : window, tables, archives));
    }

    /** Copies rows until the section ends or the page is full, and returns how many. */
    private int copy(Section section, int offset) {
        int left = section.end() - section.first() - offset;
        if (left <= 0) {
            return 0;
        }
        Rows kept = new Rows(section.width());
        BooleanSupplier hasRoom = () -> kept.isEmpty() || kept.encodedBytes() < freeBytes;
        while (kept.size() < left && hasRoom.getAsBoolean()) {
            int from = section.first() + offset + kept.size();
            Rows rows = section.read().apply(from, from + Math.min(left - kept.size(), rowsAfter(kept)));
            for (int row = 0; row < rows.size() && hasRoom.getAsBoolean(); row++) {
                kept.addCopy(rows, row);
            }
        }
        freeBytes -= kept.encodedBytes();
        section.keep().accept(kept);
        return kept.size();
    }

    /** Returns how many rows to read next, by the size of those that it has. */
    private int rowsAfter(Rows kept) {
        return Math.clamp(kept.isEmpty() ? FIRST_ROWS : freeBytes * kept.size() / kept.encodedBytes(), 1, rowsAtOnce);
    }

    private Section added(TableSpec spec, TableView table, int firstSlot) {
        return new Section(
                spec.width(),
                firstSlot,
                table.size(),
                (from, to) -> {
                    Rows rows = new Rows(spec.width(), to - from);
                    for (int slot = from; slot < to && rows.bytesOffset(rows.size()) < freeBytes; slot++) {
                        rows.addCopy(table, slot);
                    }
                    return rows;
                },
                rows -> tables.add(new WindowChanges.TableChanges(spec.name(), rows, new Rows(spec.width()))));
    }

    private Section updated(TableSpec spec) {
        TableView table = state.table(spec);
        return new Section(
                spec.width(),
                0,
                state.changedCount(spec),
                (from, to) -> {
                    Rows rows = new Rows(spec.width(), to - from);
                    for (int slot : state.changedSlots(spec, from, to)) {
                        int row = rows.add(slot);
                        for (int field = 1; field < spec.width(); field++) {
                            rows.set(row, field, table.get(slot, field));
                        }
                    }
                    return rows;
                },
                rows -> tables.add(new WindowChanges.TableChanges(spec.name(), new Rows(spec.width()), rows)));
    }

    private Section added(ArchiveSpec spec, int firstRow, int endRow) {
        return new Section(
                spec.width(),
                firstRow,
                endRow,
                state.archive(spec)::read,
                rows -> archives.add(new WindowChanges.ArchiveChanges(spec.name(), rows)));
    }
}
