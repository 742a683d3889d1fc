package dev.windlass.engine.state;

import dev.windlass.api.Rows;
import dev.windlass.engine.page.PagePool;

/** A run of an archive's rows, unpacked in pages, within the pool's budget for caches. It is not logged or saved. */
final class RowCache implements AutoCloseable {
    private final PagePool pool;
    private final PagedRows rows;
    private int first;
    private long reservedBytes;
    private byte[] text = {};

    RowCache(PagePool pool, int width) {
        this.pool = pool;
        this.rows = new PagedRows(pool, width);
    }

    /** Adds rows that are numbered from {@code firstRow}. Earlier ones are dropped if there is a gap, or to make room. */
    void add(int firstRow, Rows added) {
        if (firstRow != first + rows.size() || !reserve(added)) {
            close();
            first = firstRow;
            if (!reserve(added)) {
                return;
            }
        }
        rows.addAll(added);
    }

    boolean has(int row) {
        return row >= first && row - first < rows.size();
    }

    void copy(int row, Rows out) {
        int copy = out.add();
        for (int field = 0; field < rows.width(); field++) {
            out.set(copy, field, rows.get(row - first, field));
        }
        int length = rows.textLength(row - first);
        if (length > text.length) {
            text = new byte[length];
        }
        rows.copyText(rows.textOffset(row - first), text, 0, length);
        out.appendBytes(text, 0, length);
    }

    /** Drops the rows from a number on. */
    void truncate(int end) {
        rows.truncate(Math.clamp(end - first, 0, rows.size()));
    }

    /** Drops all rows and frees their memory. */
    @Override
    public void close() {
        rows.truncate(0);
        rows.close();
        pool.releaseCache(reservedBytes);
        reservedBytes = 0;
    }

    private boolean reserve(Rows added) {
        long bytes = added.encodedBytes();
        boolean granted = pool.tryReserveCache(bytes);
        reservedBytes += granted ? bytes : 0;
        return granted;
    }
}
