package dev.windlass.api.keyed;

import dev.windlass.api.Keys;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Values that can be rewritten, in rows whose bytes cannot be. Stores depend on this layout.
 *
 * <p>A value's row has a key, a stamp that says whether the value is there, the value's fields, and then the length of
 * its text if it has any. The text is cut into chunks, which are rows of longs keyed by the value's slot and their own
 * number. A new text overwrites the old one's chunks, so a key takes no more room than its longest text. And since
 * chunks are ordinary fields, the engine versions, logs and rolls them back like any others.
 */
final class Cells<S> {
    private static final int STAMP = 1;
    private static final int VALUE = 2;
    private static final int CHUNK_WORDS = 4;
    private static final int CHUNK_BYTES = CHUNK_WORDS * Long.BYTES;

    static final int CHUNK_WIDTH = 1 + CHUNK_WORDS;

    /** The stamp of a value that lasts until it is changed. */
    static final long LASTING = -1;

    /** As much as a message holds, which keeps a page of results small. */
    private static final int MAX_TEXT_BYTES = 256 << 10;

    /** Sets a field. */
    @FunctionalInterface
    interface Setter {
        void set(int slot, int field, long value);
    }

    /** Keyed rows, which are either loop state or a table. {@code slotOf} adds a missing key if the rows can be written. */
    record Area(RowView rows, LongToIntFunction slotOf, Setter setter) {
        /** Leaves an equal value alone, since a table logs every row that is written. */
        void update(int slot, int field, long value) {
            if (rows.get(slot, field) != value) {
                setter.set(slot, field, value);
            }
        }
    }

    private final Schema<S> schema;
    private final Area values;
    private final Area chunks;
    private final long stamp;
    private final Rows scratch;

    /** Only values with {@code stamp}, which is not 0, count as present. */
    Cells(Schema<S> schema, Area values, Area chunks, long stamp) {
        this.schema = schema;
        this.values = values;
        this.chunks = chunks;
        this.stamp = stamp;
        this.scratch = new Rows(schema.width());
    }

    static int width(Schema<?> schema) {
        return VALUE + schema.width() + (schema.hasText() ? 1 : 0);
    }

    static void checkTextLength(int length) {
        if (length > MAX_TEXT_BYTES) {
            throw new IllegalArgumentException("A value has " + length + " bytes of text, and the limit is 256 KiB");
        }
    }

    /** Tells whether a slot has a value. The slot may be negative, or beyond the last row. */
    boolean has(int slot) {
        return slot >= 0 && slot < values.rows().size() && values.rows().get(slot, STAMP) == stamp;
    }

    @Nullable
    S get(int slot) {
        if (!has(slot)) {
            return null;
        }
        return schema.hasText() ? schema.read(load(slot), 0) : schema.read(values.rows(), slot, VALUE);
    }

    void set(int slot, S value) {
        scratch.truncate(0);
        schema.write(value, scratch);
        store(slot, scratch);
    }

    void copy(int slot, Cells<S> source, int sourceSlot) {
        store(slot, source.load(sourceSlot));
    }

    void clear(int slot) {
        if (slot >= 0 && slot < values.rows().size()) {
            values.update(slot, STAMP, 0);
        }
    }

    /** Returns a value as the one row of its schema, until the next call. */
    private Rows load(int slot) {
        scratch.truncate(0);
        scratch.add();
        for (int field = 0; field < schema.width(); field++) {
            scratch.set(0, field, values.rows().get(slot, VALUE + field));
        }
        if (schema.hasText()) {
            readText(slot, (int) values.rows().get(slot, VALUE + schema.width()));
        }
        return scratch;
    }

    private void store(int slot, Rows value) {
        if (schema.hasText()) {
            writeText(slot, value.bytes(), value.bytesLength(0));
        }
        values.update(slot, STAMP, stamp);
        for (int field = 0; field < schema.width(); field++) {
            values.update(slot, VALUE + field, value.get(0, field));
        }
    }

    private void readText(int slot, int length) {
        ByteBuffer text = wholeChunks(length);
        for (int number = 0; text.hasRemaining(); number++) {
            int chunk = chunks.slotOf().applyAsInt(Keys.address(slot, number));
            for (int field = 1; field < CHUNK_WIDTH; field++) {
                text.putLong(chunks.rows().get(chunk, field));
            }
        }
        scratch.appendBytes(text.array(), text.arrayOffset(), length);
    }

    private void writeText(int slot, byte[] bytes, int length) {
        checkTextLength(length);
        values.update(slot, VALUE + schema.width(), length);
        ByteBuffer text = wholeChunks(length).put(0, bytes, 0, length);
        for (int number = 0; text.hasRemaining(); number++) {
            int chunk = chunks.slotOf().applyAsInt(Keys.address(slot, number));
            for (int field = 1; field < CHUNK_WIDTH; field++) {
                chunks.update(chunk, field, text.getLong());
            }
        }
    }

    private static ByteBuffer wholeChunks(int length) {
        return ByteBuffer.allocate(Math.ceilDiv(length, CHUNK_BYTES) * CHUNK_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
    }
}
