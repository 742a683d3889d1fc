package dev.windlass.server.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The row being read: its cells as UTF-8 in one array, which the next row reuses. A cell past the last is empty. */
final class Row {
    static final int MAX_CELLS = 16_384;
    static final int MAX_CHARS = 1 << 20;

    private long line;
    private boolean comment;
    private @Nullable String fault;
    private byte[] bytes = new byte[256];
    private int[] starts = new int[16];
    private int cells;
    private int width;

    void begin(long lineNumber) {
        line = lineNumber;
        comment = false;
        fault = null;
        cells = 0;
        width = 0;
    }

    void addCell(char[] chars, int from, int to) {
        if (cells == MAX_CELLS || starts[cells] > MAX_CHARS) {
            fault = "the row has over %,d cells or %,d characters".formatted(MAX_CELLS, MAX_CHARS);
            return;
        }
        if (cells + 2 > starts.length) {
            starts = Arrays.copyOf(starts, 2 * starts.length);
        }
        starts[cells + 1] = starts[cells];
        cells++;
        extendCell(chars, from, to);
    }

    /** Appends to the last cell. */
    void extendCell(char[] chars, int from, int to) {
        int start = starts[cells];
        int mostBytes = start + 3 * (to - from);
        if (mostBytes > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * mostBytes);
        }
        int allBits = 0;
        for (int i = from; i < to; i++) {
            allBits |= chars[i];
            bytes[start + i - from] = (byte) chars[i];
        }
        int length = to - from;
        if (allBits >= 0x80) {
            byte[] encoded = new String(chars, from, length).getBytes(UTF_8);
            length = encoded.length;
            System.arraycopy(encoded, 0, bytes, start, length);
        }
        starts[cells] = start + length;
        if (length > 0) {
            width = cells;
        }
    }

    void markComment() {
        comment = true;
    }

    void markFault(String reason) {
        fault = reason;
    }

    long line() {
        return line;
    }

    /** Tells whether the line is a comment. Its one cell is then the text after the mark. */
    boolean isComment() {
        return comment;
    }

    /** Returns why the line could not be split into cells, if it could not. */
    @Nullable
    String fault() {
        return fault;
    }

    int cells() {
        return cells;
    }

    /** Returns the number of cells up to the last that is not empty. */
    int width() {
        return width;
    }

    byte[] bytes() {
        return bytes;
    }

    int offset(int cell) {
        return cell >= 0 && cell < cells ? starts[cell] : 0;
    }

    int length(int cell) {
        return cell >= 0 && cell < cells ? starts[cell + 1] - starts[cell] : 0;
    }

    String text(int cell) {
        return new String(bytes, offset(cell), length(cell), UTF_8);
    }

    List<String> texts() {
        return IntStream.range(0, width).mapToObj(this::text).toList();
    }
}
