package dev.windlass.api.keyed;

import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;

/**
 * A key and a value in one row: the key's long, then the value's fields. The key's bytes come before the value's. If the
 * value has text, a last field tells how many are the key's.
 */
record Pairs<K, V>(KeyCodec<K> keys, Schema<V> values) {
    static final int VALUE = 1;

    int width() {
        return VALUE + values.width() + (values.hasText() ? 1 : 0);
    }

    boolean hasBytes() {
        return keys.hasBytes() || values.hasText();
    }

    void add(K key, V value, Rows out) {
        addValue(value, out, keys.add(key, out));
    }

    /** Completes the last row, which has only its key so far. */
    void addValue(V value, Rows out, int row) {
        if (values.hasText()) {
            out.set(row, width() - 1, out.bytesLength(row));
        }
        values.write(value, out, row, VALUE);
    }

    K key(RowView rows, int row) {
        return keys.read(rows, row);
    }

    int keyLength(RowView rows, int row) {
        return values.hasText() ? (int) rows.get(row, width() - 1) : rows.bytesLength(row);
    }

    V value(RowView rows, int row) {
        return values.read(rows, row, VALUE);
    }
}
