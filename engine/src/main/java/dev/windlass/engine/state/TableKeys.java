package dev.windlass.engine.state;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.TableView;

/** What all windows' views of a table share: keys never change, so only the size and the values differ. */
abstract class TableKeys implements TableView {
    final KeyedRows rows;

    TableKeys(KeyedRows rows) {
        this.rows = rows;
    }

    @Override
    public final int find(long key) {
        return visible(rows.find(key));
    }

    @Override
    public final int find(long key, byte[] bytes, int offset, int length) {
        return visible(rows.find(key, bytes, offset, length));
    }

    @Override
    public final int width() {
        return rows.width();
    }

    @Override
    public final byte[] bytes() {
        return rows.bytes();
    }

    @Override
    public final int bytesOffset(int slot) {
        return rows.bytesOffset(slot);
    }

    @Override
    public final int bytesLength(int slot) {
        return rows.bytesLength(slot);
    }

    private int visible(int slot) {
        return slot < size() ? slot : KeyedRows.ABSENT;
    }
}
