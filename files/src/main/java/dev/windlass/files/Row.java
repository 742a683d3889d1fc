package dev.windlass.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.text.Excerpts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The row being read: its cells as UTF-8 in one array, which the next row reuses. A cell past the last is empty. */
final class Row {
    static final int MAX_CELLS = 16_384;
    static final int MAX_CHARS = 1 << 20;

    boolean isComment;

    /** Whether the line is a comment that was not split, and whose one cell is the text after its #. */
    boolean lostItsMark;

    /** Whether a quoted value holds a line end. */
    boolean spansLines;

    /** Why the line could not be split into cells, if it could not. */
    @Nullable
    String fault;

    /** Why a JSON field that is none of the cells marks the row as a deletion, if one does. */
    @Nullable
    String deletion;

    /** The keys of a JSON object that are none of the cells, though they are named as for a {@link Role}. */
    final List<String> lateKeys = new ArrayList<>();

    private long line;
    private byte[] bytes = new byte[256];
    private int[] starts = new int[16];
    private int cells;
    private int width;

    void begin(long lineNumber) {
        line = lineNumber;
        isComment = false;
        lostItsMark = false;
        spansLines = false;
        fault = null;
        deletion = null;
        lateKeys.clear();
        cells = 0;
        width = 0;
    }

    void addCell(char[] chars, int from, int to) {
        if (addEmptyCell()) {
            extendCell(chars, from, to);
        }
    }

    void addCell(byte[] utf8, int offset, int length) {
        if (addEmptyCell() && length > 0) {
            int start = starts[cells];
            if (start + length > bytes.length) {
                bytes = Arrays.copyOf(bytes, 2 * (start + length));
            }
            System.arraycopy(utf8, offset, bytes, start, length);
            starts[cells] += length;
            width = cells;
        }
    }

    private boolean addEmptyCell() {
        if (cells == MAX_CELLS || starts[cells] > MAX_CHARS) {
            fault = "the row has over %,d cells or %,d characters".formatted(MAX_CELLS, MAX_CHARS);
            return false;
        }
        if (cells + 2 > starts.length) {
            starts = Arrays.copyOf(starts, 2 * starts.length);
        }
        starts[cells + 1] = starts[cells];
        cells++;
        return true;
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

    /** Adds a copy of a cell with a text before it, and returns the copy's number. */
    int addPrefixed(String prefix, int cell) {
        char[] chars = (prefix + text(cell)).toCharArray();
        addCell(chars, 0, chars.length);
        return cells - 1;
    }

    /** Refuses a cell with U+FFFD, which stands for bytes that could not be decoded and would make two ids one. */
    void requireDecoded(int cell) {
        for (int at = offset(cell), end = at + length(cell); at < end; at++) {
            if (bytes[at] == (byte) 0xef && text(cell).contains("\ufffd")) {
                throw new IllegalArgumentException(Excerpts.quote(text(cell))
                        + " is not valid UTF-8. Name the file's encoding, as in --encoding windows-1252");
            }
        }
    }

    boolean hasDigit() {
        return hasDigit(0, starts[cells]);
    }

    boolean hasDigit(int cell) {
        return hasDigit(offset(cell), offset(cell) + length(cell));
    }

    private boolean hasDigit(int from, int to) {
        for (int at = from; at < to; at++) {
            if (isDigit(bytes[at])) {
                return true;
            }
        }
        return false;
    }

    static boolean isDigit(byte b) {
        return b >= '0' && b <= '9';
    }

    long line() {
        return line;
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

    /** Returns all cells, with nothing between them. */
    String joined() {
        return new String(bytes, 0, starts[cells], UTF_8);
    }

    String joined(char separator) {
        return IntStream.range(0, cells).mapToObj(this::text).collect(Collectors.joining(String.valueOf(separator)));
    }

    List<String> texts() {
        return IntStream.range(0, width).mapToObj(this::text).toList();
    }
}
