package dev.windlass.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A line with one flat JSON object, less its values. Programs write line after line of one shape, and comparing with it costs a fraction
 * of parsing.
 *
 * <p>It is taken from a line that a real parser has accepted. A line that differs only in <em>simple</em> values is then valid too. Those
 * are numbers, the three literals, and strings of ASCII without an escape.
 */
public final class JsonShape {
    public static final int NO_MATCH = -1;

    private static final int MAX_LINE_BYTES = 16 << 10;

    /** Well within the parser's own limit. */
    private static final int MAX_NUMBER_BYTES = 64;

    private static final Pattern BEFORE_VALUE = Pattern.compile("\\s*[{,]\\s*\"([\\p{Print}&&[^\"\\\\]]*)\"\\s*:\\s*");
    private static final List<byte[]> LITERALS = List.of(bytesOf("null"), bytesOf("true"), bytesOf("false"));

    private final List<String> names;

    /** What stands before each value, and after the last. */
    private final byte[][] between;

    private final int[] starts;
    private final int[] ends;
    private byte[] matched = {};

    private JsonShape(List<String> names, List<byte[]> between) {
        this.names = List.copyOf(names);
        this.between = between.toArray(byte[][]::new);
        this.starts = new int[names.size()];
        this.ends = new int[names.size()];
    }

    /** Returns the shape of a line that is valid JSON, if it has only simple names and values. */
    public static Optional<JsonShape> of(byte[] text, int start, int end) {
        if (end - start > MAX_LINE_BYTES) {
            return Optional.empty();
        }
        String line = new String(text, start, end - start, ISO_8859_1);
        List<String> names = new ArrayList<>();
        List<byte[]> between = new ArrayList<>();
        int position = 0;
        for (Matcher next = BEFORE_VALUE.matcher(line);
                next.region(position, line.length()).lookingAt(); ) {
            int valueEnd = endOfValue(text, start + next.end());
            if (valueEnd == NO_MATCH) {
                return Optional.empty();
            }
            names.add(next.group(1));
            between.add(bytesOf(next.group()));
            position = valueEnd - start;
        }
        String rest = line.substring(position);
        between.add(bytesOf(rest));
        return rest.strip().equals("}") ? Optional.of(new JsonShape(names, between)) : Optional.empty();
    }

    public List<String> names() {
        return names;
    }

    /** Returns the end of the line that starts at a position, if it has this shape. The methods below then tell of its values. */
    public int match(byte[] text, int start) {
        matched = text;
        int position = skip(between[0], text, start);
        for (int field = 0; field < starts.length && position != NO_MATCH; field++) {
            starts[field] = position;
            ends[field] = endOfValue(text, position);
            position = ends[field] == NO_MATCH ? NO_MATCH : skip(between[field + 1], text, ends[field]);
        }
        return position != NO_MATCH && position - start <= MAX_LINE_BYTES && at(text, position) == '\n'
                ? position
                : NO_MATCH;
    }

    public boolean isString(int field) {
        return matched[starts[field]] == '"';
    }

    public boolean isNull(int field) {
        return matched[starts[field]] == 'n';
    }

    /** Returns where a value's text begins, within any quotes. */
    public int offset(int field) {
        return starts[field] + (isString(field) ? 1 : 0);
    }

    public int length(int field) {
        return ends[field] - starts[field] - (isString(field) ? 2 : 0);
    }

    public String text(int field) {
        return new String(matched, offset(field), length(field), ISO_8859_1);
    }

    private static int endOfValue(byte[] text, int start) {
        if (at(text, start) == '"') {
            return endOfString(text, start + 1);
        }
        if (at(text, start) <= '9') {
            return endOfNumber(text, start);
        }
        for (byte[] literal : LITERALS) {
            if (literal[0] == text[start]) {
                return skip(literal, text, start);
            }
        }
        return NO_MATCH;
    }

    private static int endOfString(byte[] text, int start) {
        for (int position = start; ; position += Long.BYTES) {
            long word = ByteWords.at(text, position);
            long stops = ByteWords.equalTo(word, '"')
                    | ByteWords.equalTo(word, '\\')
                    | ByteWords.below(word, ' ')
                    | ByteWords.notAscii(word);
            if (stops != 0) {
                int stop = position + ByteWords.before(stops);
                return at(text, stop) == '"' ? stop + 1 : NO_MATCH;
            }
        }
    }

    /** One with an exponent ends before that, and so matches no shape. */
    private static int endOfNumber(byte[] text, int start) {
        int first = at(text, start) == '-' ? start + 1 : start;
        int point = at(text, first) == '0' ? first + 1 : endOfDigits(text, first);
        int end = at(text, point) == '.' ? endOfDigits(text, point + 1) : point;
        return point == first || end == point + 1 || end - start > MAX_NUMBER_BYTES ? NO_MATCH : end;
    }

    private static int endOfDigits(byte[] text, int start) {
        int position = start;
        while (position < text.length && text[position] >= '0' && text[position] <= '9') {
            position++;
        }
        return position;
    }

    private static int skip(byte[] expected, byte[] text, int start) {
        int end = start + expected.length;
        return end <= text.length && Arrays.equals(text, start, end, expected, 0, expected.length) ? end : NO_MATCH;
    }

    private static int at(byte[] text, int position) {
        return position < text.length ? text[position] : '\n';
    }

    private static byte[] bytesOf(String text) {
        return text.getBytes(ISO_8859_1);
    }
}
