package dev.windlass.api.keyed;

import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Consumer;

/** A range of rows as a list, whose elements are made when they are asked for. */
final class RowList<T> extends AbstractList<T> implements RandomAccess {
    private final Schema<T> schema;
    private final Rows rows;
    private final int firstField;
    private final int start;
    private final int size;

    RowList(Schema<T> schema, Rows rows, int firstField, int start, int size) {
        this.schema = schema;
        this.rows = rows;
        this.firstField = firstField;
        this.start = start;
        this.size = size;
    }

    @Override
    public T get(int index) {
        return schema.read(rows, start + Objects.checkIndex(index, size), firstField);
    }

    @Override
    public void forEach(Consumer<? super T> action) {
        for (int row = start; row < start + size; row++) {
            action.accept(schema.read(rows, row, firstField));
        }
    }

    @Override
    public int size() {
        return size;
    }
}
