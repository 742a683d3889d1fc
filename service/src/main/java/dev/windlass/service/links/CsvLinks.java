package dev.windlass.service.links;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.components.link.LinkRows;
import dev.windlass.server.input.Batch;
import dev.windlass.text.ByteWords;
import dev.windlass.text.StrayQuotes;
import dev.windlass.text.Times;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Reads RFC 4180 rows of {@code src,dst,time[,kind]}. It works on the body's bytes, in place, so that ids reach their
 * rows without ever being decoded, and bad UTF-8 spoils one link only.
 */
final class CsvLinks {
    private static final List<String> COLUMNS = List.of("src", "dst", "time", "kind");
    private static final int SRC = 0;
    private static final int DST = 1;
    private static final int TIME = 2;
    private static final int KIND = 3;
    private static final int SHORTEST_TIME_IN_WORDS = "1970-01-01T00:00Z".length();
    private static final int REQUIRED_FIELDS = 3;

    /** No valid link needs as many. */
    private static final int MAX_ROW_BYTES = 1_024;

    private final byte[] body;
    private int position;
    private int rowStart;

    private final int[] offsets = new int[COLUMNS.size()];
    private final int[] lengths = new int[COLUMNS.size()];
    private int fields;
    private boolean textAfterQuote;

    /** Counts from 1, and stays at a row's first line until the row has been read. */
    private int line = 1;

    private int quotedLineEnds;
    private boolean commaInQuotedLines;

    CsvLinks(byte[] body, int start) {
        this.body = body;
        this.position = start;
    }

    void readInto(Batch batch) {
        boolean first = true;
        while (position < body.length) {
            if (atFieldEnd() && body[position] != ',') {
                line += endsLine(position++, body.length) ? 1 : 0;
                continue;
            }
            splitRow(batch.size());
            if (!first || !isHeader()) {
                addLink(batch);
            }
            first = false;
            line += quotedLineEnds;
        }
    }

    private void addLink(Batch batch) {
        boolean hasItsFields = fields >= REQUIRED_FIELDS && fields <= COLUMNS.size();
        if (commaInQuotedLines
                && hasItsFields
                && position - rowStart < MAX_ROW_BYTES
                && StrayQuotes.mayJoinRows(rowText())) {
            throw new IllegalArgumentException(unknownEnds() + ". If that is one link, put both its ids in quotes");
        }
        try {
            if (!hasItsFields) {
                throw new IllegalArgumentException("Expected src,dst,time[,kind], but found " + fields + " field(s)");
            }
            if (textAfterQuote) {
                throw new IllegalArgumentException("Text follows the closing quote of a field");
            }
            if (lengths[TIME] >= SHORTEST_TIME_IN_WORDS) {
                batch.noteNotPlain();
            }
            LinkRows.add(
                    batch.rows(),
                    body,
                    offsets[SRC],
                    lengths[SRC],
                    offsets[DST],
                    lengths[DST],
                    Times.parseMillis(body, offsets[TIME], lengths[TIME]),
                    offsets[KIND],
                    fields > KIND ? lengths[KIND] : 0);
        } catch (IllegalArgumentException e) {
            // Two stray quotes make one row of all between them. Those rows' commas are then in its text, or give it
            // too many fields.
            if (quotedLineEnds > 0 && (textAfterQuote || !hasItsFields || (commaInQuotedLines && hidesRowEnd()))) {
                throw new IllegalArgumentException(unknownEnds(), e);
            }
            batch.addInvalid(e);
        }
        batch.noteReadTo(position, body.length);
    }

    private String unknownEnds() {
        return "The body is malformed: a quote on line %d is closed only on line %d, so the ends of its rows are not known. Put a field that has a quote in quotes, and double its own"
                .formatted(line, line + quotedLineEnds);
    }

    /** Tells whether a line that ends within quotes would be a row by itself. */
    private boolean hidesRowEnd() {
        return rowText().lines().limit(quotedLineEnds).anyMatch(StrayQuotes::startsLikeARow);
    }

    private String rowText() {
        return new String(body, rowStart, position - rowStart, UTF_8);
    }

    /** Refuses our columns in another order, whose rows would otherwise become wrong links for ever. */
    private boolean isHeader() {
        List<String> names = IntStream.range(0, Math.min(fields, COLUMNS.size()))
                .mapToObj(field -> new String(body, offsets[field], lengths[field], UTF_8))
                .map(name -> name.strip().toLowerCase(Locale.ROOT))
                .toList();
        if (!names.containsAll(COLUMNS.subList(0, REQUIRED_FIELDS))) {
            return false;
        }
        if (fields > COLUMNS.size() || !names.equals(COLUMNS.subList(0, fields))) {
            throw new IllegalArgumentException("The header must be src,dst,time or src,dst,time,kind, in that order");
        }
        return true;
    }

    /** Finds the fields of the row at {@link #position}, and moves to its end. */
    private void splitRow(int index) {
        rowStart = position;
        fields = 0;
        textAfterQuote = false;
        quotedLineEnds = 0;
        commaInQuotedLines = false;
        while (true) {
            boolean isQuoted = position < body.length && body[position] == '"';
            int start = isQuoted ? position + 1 : position;
            int end = isQuoted ? unquote(index) : skipField();
            if (isQuoted) {
                noteQuotedLines(start, end);
            }
            if (fields < offsets.length) {
                offsets[fields] = start;
                lengths[fields] = end - start;
            }
            fields++;
            if (position == body.length || body[position] != ',') {
                return;
            }
            position++;
        }
    }

    private void noteQuotedLines(int start, int end) {
        int lineEnds = 0;
        boolean hasComma = false;
        for (int at = start; at < end; at++) {
            lineEnds += endsLine(at, end) ? 1 : 0;
            hasComma |= body[at] == ',';
        }
        quotedLineEnds += lineEnds;
        commaInQuotedLines |= hasComma && lineEnds > 0;
    }

    private boolean endsLine(int at, int end) {
        return body[at] == '\n' || (body[at] == '\r' && (at + 1 == end || body[at + 1] != '\n'));
    }

    private int skipField() {
        for (int next = position; ; next += Long.BYTES) {
            long word = ByteWords.at(body, next);
            long ends = ByteWords.equalTo(word, ',') | ByteWords.equalTo(word, '\n') | ByteWords.equalTo(word, '\r');
            if (ends != 0) {
                position = next + ByteWords.before(ends);
                return position;
            }
        }
    }

    /** Makes the doubled quotes of a quoted field single, and returns where its text then ends. */
    private int unquote(int index) {
        position++;
        while (position < body.length) {
            long quotes = ByteWords.equalTo(ByteWords.at(body, position), '"');
            if (quotes != 0) {
                position += ByteWords.before(quotes);
                break;
            }
            position += Long.BYTES;
        }
        int end = position;
        while (position < body.length) {
            byte next = body[position++];
            if (next == '"') {
                if (position == body.length || body[position] != '"') {
                    textAfterQuote |= !atFieldEnd();
                    skipField();
                    return end;
                }
                position++;
            }
            body[end++] = next;
        }
        throw new IllegalArgumentException("The body is cut or malformed: a quote in link " + index + ", on line "
                + (line + quotedLineEnds) + ", is never closed");
    }

    private boolean atFieldEnd() {
        if (position == body.length) {
            return true;
        }
        byte next = body[position];
        return next == ',' || next == '\n' || next == '\r';
    }
}
