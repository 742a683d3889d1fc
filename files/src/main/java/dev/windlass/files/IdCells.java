package dev.windlass.files;

import dev.windlass.text.CommandFailure;
import dev.windlass.text.Doubt;
import dev.windlass.text.Excerpts;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;

/** Stops the command if a column of accounts holds something other than one id as text: a list of ids, or raw bytes. */
final class IdCells {
    /**
     * Matches a list as JSON, Python, NumPy, Spark and PostgreSQL print one. It does not match an IPv6 address, a GUID or a JSON
     * object.
     */
    private static final Pattern IN_BRACKETS = Pattern.compile(
            "(?s)\\[\\s*(['\"].*|[-0-9\\s]+|[^\\]]*,.*)\\]|\\{(?!\\s*(\"[^\"]*\"|'[^']*')\\s*:)([^}]*,.*|'.*')\\}");

    private static final Pattern BETWEEN_ITEMS = Pattern.compile("\\s*[,;|]\\s*");

    /** What an item of a list without brackets looks like. It needs a digit or an @, since names of people and of firms have commas too. */
    private static final Pattern ITEM = Pattern.compile("(?=.*[0-9@])\\S{2,}");

    private static final Pattern NAME_OF_A_LIST =
            Pattern.compile(".*(ids|list|devices|cards|emails|phones|ips|accounts|users|addresses)");
    private static final Pattern NO_TEXT = Pattern.compile("[\\x00-\\x08\\x0e-\\x1f\ufffd]");

    private IdCells() {}

    /** Stops the command if a cell holds a list in brackets. It is cheap enough to call for every row. */
    static void refuseList(Row row, int column, String prefix, FileOptions options) {
        byte first = row.bytes()[row.offset(column)];
        if ((first == '[' || first == '{')
                && IN_BRACKETS.matcher(row.text(column)).matches()
                && !options.takesLiterally(prefix, row.text(column))) {
            throw listIn(row.line(), row.text(column));
        }
    }

    static void checkSample(Layout layout, Sample body, Columns columns, int column, String prefix) {
        if (layout.untyped().contains(column) && body.mostly(column, NO_TEXT.asPredicate())) {
            throw new CommandFailure(
                    "%1$s is a binary column, whose bytes are no text. Add --hex %1$s to read its ids as hexadecimal"
                            .formatted(columns.describe(column)));
        }
        Set<String> values = new HashSet<>(body.values(column));
        boolean isNamedAsList =
                NAME_OF_A_LIST.matcher(Role.plain(columns.nameOf(column))).matches();
        for (Sample.Line line : body.rows()) {
            String value = line.cell(column);
            if (!layout.options().takesLiterally(prefix, value)
                    && values.contains(value)
                    && (IN_BRACKETS.matcher(value).matches() || isBareList(value, isNamedAsList, values))) {
                throw listIn(line.number(), value);
            }
        }
    }

    /**
     * Tells whether a value is a list of ids without brackets. A key of several parts, such as eu7|4711, looks the same, but none of
     * its parts is a whole value elsewhere in the column.
     */
    private static boolean isBareList(String value, boolean isNamedAsList, Set<String> column) {
        if (StringUtils.containsNone(value, ",;|")) {
            return false;
        }
        List<String> items = List.of(BETWEEN_ITEMS.split(value));
        return items.size() > 1
                && Doubt.about(value).isEmpty()
                && items.stream().allMatch(ITEM.asMatchPredicate())
                && (isNamedAsList || items.stream().anyMatch(column::contains));
    }

    private static CommandFailure listIn(long line, String value) {
        return new CommandFailure(
                "line %d: %s looks like a list of ids. Write a row for each, as a data frame's explode does, or add --literal-ids if it is one id"
                        .formatted(line, Excerpts.quote(value)));
    }
}
