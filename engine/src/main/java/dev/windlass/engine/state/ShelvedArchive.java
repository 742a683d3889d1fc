package dev.windlass.engine.state;

import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.Rows;
import dev.windlass.engine.platform.Scratch;
import java.util.Objects;
import java.util.Optional;

/** An {@link Archive} as small blocks on a {@link Shelf}. No block holds rows of two windows. */
final class ShelvedArchive implements Archive, AutoCloseable {
    /** Reading one row decodes its whole block. */
    private static final int BLOCK_ROWS = 256;

    private static final int FIRST_ROW = 0;
    private static final int TICKET = 1;

    private final ArchiveSpec spec;
    private final Shelf shelf;
    private final Rows blocks = new Rows(2);
    private final WindowMarks marks = new WindowMarks();
    private int size;
    private int carriedSize;

    ShelvedArchive(ArchiveSpec spec, Scratch scratch) {
        this.spec = spec;
        this.shelf = new Shelf(scratch);
    }

    void beginPass() {
        carriedSize = size;
    }

    void begin(long window) {
        beginPass();
        marks.begin(window, size);
    }

    @Override
    public void append(Rows rows) {
        Rows block = new Rows(spec.width());
        for (int from = 0; from < rows.size(); from += BLOCK_ROWS) {
            block.truncate(0);
            block.addRange(rows, from, Math.min(rows.size(), from + BLOCK_ROWS));
            int newSize = Math.addExact(size, block.size());
            blocks.add(size, shelf.put(block));
            size = newSize;
        }
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public Rows read(int from, int to) {
        Objects.checkFromToIndex(from, to, size);
        Rows result = new Rows(spec.width(), to - from);
        for (int block = blockOf(from); result.size() < to - from; block++) {
            int firstRow = (int) blocks.get(block, FIRST_ROW);
            Rows rows = shelf.get(blocks.get(block, TICKET));
            result.addRange(rows, Math.max(0, from - firstRow), Math.min(rows.size(), to - firstRow));
        }
        return result;
    }

    /** Returns what the pass that began last has added so far, if anything. */
    Optional<WindowChanges.ArchiveChanges> changes() {
        return size == carriedSize
                ? Optional.empty()
                : Optional.of(new WindowChanges.ArchiveChanges(spec.name(), read(carriedSize, size)));
    }

    void rollBackTo(long window) {
        int newSize = marks.lengthAfter(window, size);
        if (newSize < size) {
            int block = blockOf(newSize);
            shelf.dropFrom(blocks.get(block, TICKET));
            blocks.truncate(block);
            size = newSize;
        }
        marks.dropAfter(window);
    }

    void forgetBefore(long window) {
        marks.dropThrough(window, 0);
    }

    ArchiveView asOf(long window) {
        int visibleSize = marks.lengthAfter(window, size);
        return new ArchiveView() {
            @Override
            public int size() {
                return visibleSize;
            }

            @Override
            public Rows read(int from, int to) {
                Objects.checkFromToIndex(from, to, visibleSize);
                return ShelvedArchive.this.read(from, to);
            }
        };
    }

    @Override
    public void close() {
        shelf.close();
    }

    private int blockOf(int row) {
        return SortedRows.firstAbove(blocks, row) - 1;
    }
}
