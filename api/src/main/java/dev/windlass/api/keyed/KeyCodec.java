package dev.windlass.api.keyed;

import dev.windlass.api.Keys;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Turns a typed key into the engine's {@linkplain Keys long and bytes}. Stores depend on this layout.
 *
 * <p>A key of one primitive is its own long. Any other is the bytes of its fields and text, and their hash.
 */
final class KeyCodec<K> {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final Schema<K> schema;
    private final boolean isOneWord;

    KeyCodec(Schema<K> schema) {
        this.schema = schema;
        this.isOneWord = schema.width() == 1 && !schema.hasText();
    }

    Schema<K> schema() {
        return schema;
    }

    boolean hasBytes() {
        return !isOneWord;
    }

    /** Adds a row that has the key. */
    int add(K key, Rows out) {
        int row = out.add();
        if (isOneWord) {
            schema.write(key, out, row, 0);
        } else {
            writeBytes(key, out, row);
        }
        return row;
    }

    /** Reads a row's key. Further bytes may follow the key's. */
    K read(RowView rows, int row) {
        return isOneWord ? schema.read(rows, row, 0) : readBytes(rows, row);
    }

    private void writeBytes(K key, Rows out, int row) {
        Rows plain = new Rows(schema.width(), 1);
        schema.write(key, plain);
        int fieldBytes = schema.width() * Long.BYTES;
        byte[] bytes = new byte[fieldBytes + plain.bytesLength(0)];
        for (int field = 0; field < schema.width(); field++) {
            WORDS.set(bytes, field * Long.BYTES, plain.get(0, field));
        }
        System.arraycopy(plain.bytes(), 0, bytes, fieldBytes, plain.bytesLength(0));
        out.set(row, 0, Keys.hash(bytes, 0, bytes.length));
        out.appendBytes(bytes, 0, bytes.length);
    }

    private K readBytes(RowView rows, int row) {
        Rows plain = new Rows(schema.width(), 1);
        plain.add();
        int start = rows.bytesOffset(row);
        int fieldBytes = schema.width() * Long.BYTES;
        for (int field = 0; field < schema.width(); field++) {
            plain.set(0, field, (long) WORDS.get(rows.bytes(), start + field * Long.BYTES));
        }
        if (schema.hasText()) {
            plain.appendBytes(rows.bytes(), start + fieldBytes, rows.bytesLength(row) - fieldBytes);
        }
        return schema.read(plain, 0);
    }
}
