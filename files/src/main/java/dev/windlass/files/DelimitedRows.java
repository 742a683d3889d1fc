package dev.windlass.files;

import de.siegmar.fastcsv.reader.CommentStrategy;
import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.RecordType;
import dev.windlass.text.CommandFailure;
import java.nio.CharBuffer;
import java.util.Iterator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Rows of separated values, with quotes as in RFC 4180. Spaces around a value are dropped unless they are quoted. */
final class DelimitedRows extends CsvCallbackHandler<Row> implements RowSource {
    private static final char[] SPACE = {' '};
    /** The library knows only a # in the first column. Here a mark needs a space after it, so that %41 stays an id. */
    private static final Pattern COMMENT = Pattern.compile("(?s)([#%]|//)[#%/]*( .*)?|```.*");

    /** What a database's shell prints round a table: rules, and a count of the rows. */
    private static final Pattern FRAME = Pattern.compile("[-+:]{5,}|\\([0-9]+ ?rows? ?(affected)?\\)");

    /** What may follow a time of day. A number such as -1000 may be an amount, so it is left to {@link TimeParts}. */
    private static final Pattern AFTER_CLOCK =
            Pattern.compile("[AaPp][Mm]|Z|UTC|GMT|[-+][01][0-9]:[0-9]{2}|(-0[0-9]|\\+[01][0-9])(00|30|45)|[-+]0[0-9]");

    /** Unicode promises that no text holds this. */
    private static final char NO_QUOTE = '\uffff';

    private static final int DATE_LENGTH = "31-Jan-2024".length();

    private final Row row = new Row();
    private final long linesAbove;
    private final boolean spaceSeparated;
    private final boolean comments;
    private final Iterator<Row> rows;

    DelimitedRows(Lines lines, Separator separator, boolean comments, boolean quotes) {
        this.linesAbove = lines.firstLine() - 1;
        this.spaceSeparated = separator == Separator.SPACE;
        this.comments = comments;
        rows = CsvReader.builder()
                .fieldSeparator(separator.character)
                .quoteCharacter(quotes ? '"' : NO_QUOTE)
                .commentStrategy(comments ? CommentStrategy.READ : CommentStrategy.NONE)
                .skipEmptyLines(false)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .allowUnclosedQuote(false)
                // This selects the slower of the library's two parsers.
                .trimWhitespacesAroundQuotes(quotes && lines.text().indexOf('"') >= 0)
                .maxBufferSize(Row.MAX_CHARS)
                .build(this, lines.text())
                .iterator();
    }

    @Override
    public @Nullable Row next() {
        try {
            return rows.hasNext() ? rows.next() : null;
        } catch (CsvParseException e) {
            throw new CommandFailure(
                    "line " + row.line() + " has a quote that is not closed at the end of its value."
                            + " Write a quote inside a value as two, add --backslash-escapes if it is written as \\\","
                            + " or add --no-quotes if quotes are plain text in this file",
                    e);
        }
    }

    @Override
    public long line() {
        return row.line();
    }

    @Override
    protected void beginRecord(long line) {
        row.begin(linesAbove + line);
    }

    @Override
    protected void addField(char[] chars, int offset, int length, boolean quoted) {
        int from = offset;
        int to = offset + length;
        if (quoted) {
            for (int at = from; at < to; at++) {
                row.spansLines |= chars[at] == '\n' || chars[at] == '\r';
            }
        } else {
            while (from < to && isPadding(chars[from])) {
                from++;
            }
            while (from < to && isPadding(chars[to - 1])) {
                to--;
            }
            if (spaceSeparated && from == to) {
                return;
            }
            if (comments && row.cells() == 0 && from < to && "#%/`".indexOf(chars[from]) >= 0) {
                row.isComment =
                        COMMENT.matcher(new String(chars, from, to - from)).matches();
            } else if (spaceSeparated && continuesDate(chars, from, to)) {
                row.extendCell(SPACE, 0, 1);
                row.extendCell(chars, from, to);
                return;
            }
        }
        row.addCell(chars, from, to);
    }

    /** Also a no-break space, and the byte order mark that joining two files leaves in the middle. */
    private static boolean isPadding(char c) {
        return c == ' ' || c == '\t' || c == '\u00a0' || c == '\ufeff';
    }

    /** Tells whether a value is more of the date before it, which spaces have cut: its time of day, PM or its offset. */
    private boolean continuesDate(char[] chars, int from, int to) {
        int last = row.cells() - 1;
        if (row.length(last) <= DATE_LENGTH) {
            return to - from > 3
                    && (chars[from + 1] == ':' || chars[from + 2] == ':')
                    && Character.isDigit(chars[from])
                    && Dates.looksLikeDate(row.text(last));
        }
        return !Character.isDigit(chars[from])
                && AFTER_CLOCK.matcher(CharBuffer.wrap(chars, from, to - from)).matches()
                && Dates.looksLikeDate(row.text(last))
                && !Dates.hasZone(row.text(last));
    }

    @Override
    protected void setComment(char[] chars, int offset, int length) {
        row.isComment = true;
        row.lostItsMark = true;
        row.addCell(chars, offset, offset + length);
    }

    @Override
    protected void setEmpty() {}

    @Override
    protected Row buildRecord() {
        // Most rows end in a digit or a letter, which spares them the pattern.
        int end = row.offset(row.width() - 1) + row.length(row.width() - 1);
        if (comments
                && end > 0
                && row.bytes()[end - 1] < '0'
                && FRAME.matcher(row.joined()).matches()) {
            row.isComment = true;
        }
        return row;
    }

    @Override
    protected RecordType getRecordType() {
        return RecordType.DATA;
    }

    @Override
    protected int getFieldCount() {
        return row.cells();
    }
}
