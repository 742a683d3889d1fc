package dev.windlass.api.keyed;

import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;

/** A range of rows as a list, whose elements are made when they are asked for. */
final class RowList<T> extends AbstractList<T> implements RandomAccess {
    private final Schema<T> schema;
    private final Rows rows;
    private final int start;
    private final int size;

    RowList(Schema<T> schema, Rows rows, int start, int size) {
        this.schema = schema;
        this.rows = rows;
        this.start = start;
        this.size = size;
    }

    @Override
    public T get(int index) {
        return schema.read(rows, start + Objects.checkIndex(index, size), 0);
    }

    @Override
    public int size() {
        return size;
    }
}
