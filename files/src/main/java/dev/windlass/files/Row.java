package dev.windlass.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.text.Excerpts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    /** The values of such keys that {@linkplain NonMatches may say that the row is no match}. */
    final Map<String, String> lateVerdicts = new HashMap<>();

    /** The cells of a JSON object that are empty or unsure only because their values cannot be read, each with the reason. */
    final Map<Integer, String> unreadable = new HashMap<>();

    /** Why some of the row's links were refused, if it has several. */
    final List<String> refusedLinks = new ArrayList<>();

    private final String adviceOnBadText;
    private long line;
    private byte[] bytes = new byte[256];
    private int[] starts = new int[16];
    private int cells;
    private int width;
    private int extras;

    Row() {
        this("Name the file's encoding, as in --encoding windows-1252");
    }

    Row(String adviceOnBadText) {
        this.adviceOnBadText = adviceOnBadText;
    }

    static Row of(Sample.Line line) {
        Row row = new Row();
        row.begin(line.number());
        line.cells().forEach(cell -> row.addCell(cell.toCharArray(), 0, cell.length()));
        return row;
    }

    void begin(long lineNumber) {
        line = lineNumber;
        isComment = false;
        lostItsMark = false;
        spansLines = false;
        fault = null;
        deletion = null;
        lateKeys.clear();
        lateVerdicts.clear();
        unreadable.clear();
        refusedLinks.clear();
        extras = 0;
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

    /**
     * Adds an <em>extra</em> value that the line itself lacks, such as one from a folder's name. It is {@code start}, followed by a
     * cell's bytes unless {@code cell} is {@link Columns#NONE}. Call it after all cells are in. It changes neither the number of
     * cells nor the width.
     *
     * @return its number as a cell, which is {@link #extra} of how many extras came before it
     */
    int addExtra(byte[] start, int cell) {
        int last = cells + extras;
        int end = starts[last] + start.length + length(cell);
        if (last + 2 > starts.length) {
            starts = Arrays.copyOf(starts, 2 * starts.length);
        }
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * end);
        }
        System.arraycopy(start, 0, bytes, starts[last], start.length);
        System.arraycopy(bytes, offset(cell), bytes, starts[last] + start.length, length(cell));
        starts[last + 1] = end;
        return extra(extras++);
    }

    /**
     * Converts between an extra value's index and its number as a cell, in either direction. Those numbers count down from below
     * {@link Columns#NONE}, so they never clash with a real cell's.
     */
    static int extra(int index) {
        return Columns.NONE - 1 - index;
    }

    static boolean isExtra(int cell) {
        return cell < Columns.NONE;
    }

    /** Refuses a cell with U+FFFD, which stands for bytes that could not be decoded and would make two ids one. */
    void requireDecoded(int cell) {
        for (int at = offset(cell), end = at + length(cell); at < end; at++) {
            if (bytes[at] == (byte) 0xef && text(cell).contains("\ufffd")) {
                throw new IllegalArgumentException(
                        Excerpts.quote(text(cell)) + " is not valid UTF-8. " + adviceOnBadText);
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
        int place = placeOf(cell);
        return place < 0 ? 0 : starts[place];
    }

    int length(int cell) {
        int place = placeOf(cell);
        return place < 0 ? 0 : starts[place + 1] - starts[place];
    }

    private int placeOf(int cell) {
        if (isExtra(cell)) {
            return extra(cell) < extras ? cells + extra(cell) : -1;
        }
        return cell < cells ? cell : -1;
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
