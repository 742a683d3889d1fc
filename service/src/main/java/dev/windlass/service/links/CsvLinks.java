package dev.windlass.service.links;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.components.link.LinkRows;
import dev.windlass.server.input.Batch;
import dev.windlass.text.ByteWords;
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

    private final byte[] body;
    private int position;

    private final int[] offsets = new int[COLUMNS.size()];
    private final int[] lengths = new int[COLUMNS.size()];
    private int fields;
    private boolean textAfterQuote;

    CsvLinks(byte[] body, int start) {
        this.body = body;
        this.position = start;
    }

    void readInto(Batch batch) {
        boolean first = true;
        while (position < body.length) {
            if (atFieldEnd() && body[position] != ',') {
                position++; // The end of a line, or a blank one.
                continue;
            }
            splitRow(batch.size());
            if (!first || !isHeader()) {
                addLink(batch);
            }
            first = false;
        }
    }

    private void addLink(Batch batch) {
        try {
            if (fields < REQUIRED_FIELDS || fields > COLUMNS.size()) {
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
            batch.addInvalid(e);
        }
        batch.noteReadTo(position, body.length);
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
        fields = 0;
        textAfterQuote = false;
        while (true) {
            boolean isQuoted = position < body.length && body[position] == '"';
            int start = isQuoted ? position + 1 : position;
            int end = isQuoted ? unquote(index) : skipField();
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
        throw new IllegalArgumentException(
                "The body is cut or malformed: a quote in link " + index + " is never closed");
    }

    private boolean atFieldEnd() {
        if (position == body.length) {
            return true;
        }
        byte next = body[position];
        return next == ',' || next == '\n' || next == '\r';
    }
}
