package dev.windlass.engine.state;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Rows;
import java.util.stream.IntStream;

/** Stands in for the index of a {@linkplain dev.windlass.api.TableSpec#numbered numbered} table. */
record RowNumbers(PagedRows rows) implements RowIndex {
    @Override
    public int find(long key, byte[] bytes, int offset, int length, int end, Vacancies.View vacant) {
        return length == 0 && key >= 0 && key < end ? (int) key : KeyedRows.ABSENT;
    }

    @Override
    public int insert(long key, byte[] bytes, int offset, int length) {
        if (length > 0 || key < 0 || key > rows.size()) {
            throw new IllegalArgumentException(
                    "A numbered table takes only the keys from 0 to its size, " + rows.size());
        }
        return key < rows.size() ? (int) key : rows.add(key, bytes, offset, length);
    }

    @Override
    public int[] insertKeysOf(Rows source) {
        return IntStream.range(0, source.size())
                .map(row ->
                        insert(source.get(row, 0), source.bytes(), source.bytesOffset(row), source.bytesLength(row)))
                .toArray();
    }

    @Override
    public void truncate(int newSize) {
        rows.truncate(newSize);
    }
}
