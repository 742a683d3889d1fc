package dev.windlass.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.RowView;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.apache.commons.lang3.StringUtils;
import tools.jackson.core.io.NumberOutput;

/**
 * Writes RFC 4180 rows that end in a line feed, with no object for each field. A failed write is an {@link
 * UncheckedIOException}.
 */
public final class CsvWriter {
    private static final int BUFFER_BYTES = 64 << 10;

    /** A comma, a sign and 19 digits. */
    private static final int MAX_NUMBER_BYTES = 21;

    private final OutputStream out;
    private final byte[] buffer = new byte[BUFFER_BYTES];
    private int size;
    private boolean inRow;

    public CsvWriter(OutputStream out) {
        this.out = out;
    }

    /** Writes a whole row of texts, such as a header. */
    public void row(String... fields) {
        for (String field : fields) {
            byte[] bytes = field.getBytes(UTF_8);
            text(bytes, 0, bytes.length);
        }
        endRow();
    }

    public void number(long value) {
        startField(MAX_NUMBER_BYTES);
        size = NumberOutput.outputLong(value, buffer, size);
    }

    /** Writes UTF-8 text of less than 32 KiB, in quotes if it needs them. */
    public void text(byte[] bytes, int offset, int length) {
        startField(2 * length + 3);
        if (!needsQuotes(bytes, offset, length)) {
            System.arraycopy(bytes, offset, buffer, size, length);
            size += length;
            return;
        }
        buffer[size++] = '"';
        for (int position = offset; position < offset + length; position++) {
            if (bytes[position] == '"') {
                buffer[size++] = '"';
            }
            buffer[size++] = bytes[position];
        }
        buffer[size++] = '"';
    }

    /** Writes an account's id: the text if there is one, and otherwise the integer. */
    public void account(long key, byte[] bytes, int textOffset, int textLength) {
        if (textLength == 0) {
            number(key);
        } else {
            text(bytes, textOffset, textLength);
        }
    }

    public void account(RowView rows, int index) {
        account(rows.get(index, 0), rows.bytes(), rows.bytesOffset(index), rows.bytesLength(index));
    }

    public void endRow() {
        makeRoom(1);
        buffer[size++] = '\n';
        inRow = false;
    }

    /** Hands all that is written to the stream, which it neither flushes nor closes. */
    public void flush() {
        try {
            out.write(buffer, 0, size);
            size = 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void startField(int maxBytes) {
        makeRoom(maxBytes);
        if (inRow) {
            buffer[size++] = ',';
        }
        inRow = true;
    }

    private void makeRoom(int bytes) {
        if (size + bytes > buffer.length) {
            flush();
        }
    }

    /** Spaces are quoted too, because many readers trim them otherwise. */
    private static boolean needsQuotes(byte[] bytes, int offset, int length) {
        for (int position = offset; position < offset + length; position++) {
            byte b = bytes[position];
            if (b == ',' || b == '"' || (b >= 0 && b <= ' ')) {
                return true;
            }
        }
        return length > 0 && (bytes[offset] < 0 || bytes[offset + length - 1] < 0) && isPadded(bytes, offset, length);
    }

    /** A no-break space or a byte order mark at an end is trimmed as a space is. */
    private static boolean isPadded(byte[] bytes, int offset, int length) {
        String text = new String(bytes, offset, length, UTF_8);
        return StringUtils.strip(text, "\u00a0\ufeff").length() < text.length();
    }
}
