package dev.windlass.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.files.Sample.Line;
import dev.windlass.files.folders.Part;
import dev.windlass.text.CommandFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * How a file's rows are split, as worked out from its start.
 *
 * @param format the name of the format
 * @param separator null if the format has none
 * @param names the columns' names, if they have any
 * @param headerLine the line of the header, or else of the last title, or 0
 * @param length the number of cells in a whole row, with any empty ones at its end
 * @param body the sample's rows below that
 * @param nested the columns that hold lists or records, which cannot be read
 * @param untyped the columns of bytes that are not said to be text
 * @param part the file, with the columns that it does not hold itself. Each is an {@linkplain Row#extra extra} of every row.
 */
record Layout(
        String format,
        @Nullable Separator separator,
        List<String> names,
        LaterHeaders laterHeaders,
        long headerLine,
        int length,
        Sample body,
        Set<Integer> nested,
        Set<Integer> untyped,
        Part part,
        FileOptions options) {
    private static final int TOP_LINES = 100;
    private static final String JSON_LINES = "JSON lines";

    /** Matches the start of a Pajek, VNA, GDF, GML, DOT, DL or XML file, or of one with a section of vertices. */
    private static final String GRAPH_FILE = "(?i)(\\*(vertices|network|node)\\s|nodedef>|creator \"|dl n ?=|<\\?xml).*"
            + "|(strict |di)*graph( .*)? ?[\\[{]|\\[?(nodes|vertices)[\\]:]?";

    Layout {
        part = part.without(name -> !Role.columnsNamed(name, names).isEmpty());
        body = body.withExtras(part.values());
    }

    private Layout(
            Separator separator, List<String> names, long headerLine, Sample body, Part part, FileOptions options) {
        this(
                separator.word() + "-separated",
                separator,
                names,
                new LaterHeaders(names, options),
                headerLine,
                body.usualLength(),
                body,
                Set.of(),
                Set.of(),
                part,
                options);
    }

    /** For a format that names its columns itself. */
    static Layout ofNamed(
            String format,
            List<String> names,
            Sample body,
            Set<Integer> nested,
            Set<Integer> untyped,
            Part part,
            FileOptions options) {
        return new Layout(
                format,
                null,
                names,
                new LaterHeaders(names, options),
                0,
                names.size(),
                body,
                nested,
                untyped,
                part,
                options);
    }

    static Layout detect(Lines start, Part part, Header finder) {
        FileOptions options = finder.options();
        List<String> top = start.text()
                .lines()
                .map(String::strip)
                .filter(line -> !line.isEmpty() && !JsonRows.isComment(line))
                .limit(TOP_LINES)
                .toList();
        String first = top.isEmpty() ? "" : top.getFirst();
        // An id may start with a brace too, as Windows writes a GUID.
        if (options.separator == null && first.matches("(?s)\\{\\s*[\"'}].*")) {
            return json(start, part, options);
        }
        if (options.separator == null && first.matches("(?s)[\\[({][^\\])}]*(,.*)?|\\[\\s*[{\\[].*")) {
            throw new CommandFailure("it starts with a list in brackets, not with a row or a JSON object on one line."
                    + " Convert it with jq -c, or add --separator comma if the brackets are part of the ids");
        }
        if (first.startsWith("%%MatrixMarket")) {
            long comments = start.text()
                    .lines()
                    .takeWhile(line -> !line.matches("\\s*[0-9].*"))
                    .count();
            throw new CommandFailure("it is a Matrix Market file, whose first row is a size. Add --skip-lines "
                    + (start.firstLine() + comments) + ", and --src-prefix if rows and columns are two kinds of id");
        }
        String belowComments =
                top.stream().filter(line -> !line.startsWith("%")).findFirst().orElse("");
        if (options.separator == null && belowComments.matches(GRAPH_FILE)) {
            throw new CommandFailure("it is a graph file, which lists vertices as well as links. Convert it, or add"
                    + " --skip-lines N if the links are rows below line N");
        }
        return delimited(start, part, finder);
    }

    private static Layout json(Lines start, Part part, FileOptions options) {
        JsonRows rows = new JsonRows(start, List.of());
        Sample sample = Sample.of(rows);
        if (sample.rows().isEmpty()) {
            throw new CommandFailure("no line near the start is a valid JSON object such as {\"src\": 1, \"dst\": 2}");
        }
        List<String> names = new ArrayList<>(rows.names());
        // Add the optional columns, since they may first appear after the sampled rows.
        Stream<String> optional = Stream.of(options.kind, options.weight)
                .filter(key -> key != null && !key.equals(FileOptions.NO_COLUMN) && Role.isAnyCalled(key));
        Stream.concat(optional, options.optionalColumns().keySet().stream().filter(key -> !Sample.isNumber(key)))
                .filter(key -> Role.columnsNamed(key, names).isEmpty()
                        && Role.columnsNamed(key, part.names()).isEmpty())
                .forEach(names::add);
        for (Role role : List.of(Role.KIND, Role.OP)) {
            if (role.columnsIn(names).isEmpty() && role.columnsIn(part.names()).isEmpty()) {
                names.add(role.word());
            }
        }
        return ofNamed(JSON_LINES, names, sample, Set.of(), Set.of(), part, options);
    }

    private static Layout delimited(Lines start, Part part, Header finder) {
        FileOptions options = finder.options();
        Separator separator = options.separator != null ? options.separator : Separator.detect(start, finder);
        Sample sample = separator.sampleOf(start, options);
        if (sample.rows().isEmpty()) {
            throw sample.failure() != null
                    ? sample.failure()
                    : new CommandFailure("it is empty, or has only comments. If ids start with #, add --no-comments");
        }
        Optional<Line> title = Header.lastTitleIn(sample);
        Sample table = title.map(sample::below).orElse(sample);
        int row = finder.find(table);
        if (row == Header.NONE) {
            long lastTitle = title.map(Line::number).orElse(0L);
            return new Layout(separator, namesInComment(table, separator, finder), lastTitle, table, part, options);
        }
        Line header = table.rows().get(row);
        Sample body = table.below(header);
        if (body.usualWidth() > header.length()) {
            throw new CommandFailure("the header, %s has %d names for %d values, as when rows are numbered."
                            .formatted(header.describe(), header.width(), body.usualWidth())
                    + " Add --skip-lines %d, and give --src and --dst as numbers".formatted(header.number()));
        }
        finder.refuseSecondIn(body);
        List<String> names = separator == Separator.SPACE ? withOneNameForEachTime(header, body) : header.cells();
        return new Layout(
                separator.word() + "-separated",
                separator,
                names,
                new LaterHeaders(header.cells(), options),
                header.number(),
                header.length(),
                body,
                Set.of(),
                Set.of(),
                part,
                options);
    }

    /**
     * Returns the header's names with one name for each date and its time of day. In a file separated by spaces those two are read
     * as one value, though the header may name each.
     */
    private static List<String> withOneNameForEachTime(Line header, Sample body) {
        List<String> names = new ArrayList<>(header.cells());
        int length = body.usualLength();
        for (int column = 0; column < length && names.size() > length; column++) {
            if (body.mostly(column, value -> Dates.looksLikeDate(value) && value.contains(" "))
                    && Role.plain(names.get(column)).matches(".*(date|day|datum)")) {
                int spaces = StringUtils.countMatches(body.values(column).getFirst(), ' ');
                names.subList(column + 1, column + 1 + Math.min(spaces, names.size() - length))
                        .clear();
            }
        }
        return names;
    }

    /** Returns the column names from the last comment above the links, where graph collections put the header. */
    private static List<String> namesInComment(Sample sample, Separator separator, Header finder) {
        List<String> cells = sample.comments().isEmpty()
                ? List.of()
                : separator.line(0, sample.comments().getLast(), true).cells();
        boolean named = !Boolean.FALSE.equals(finder.options().header) && finder.isNamed(cells);
        return named && cells.size() == sample.usualWidth() ? cells : List.of();
    }

    /** Tells whether a column is a key of JSON lines that none of the first rows has, so that it may not exist at all. */
    boolean mayLack(int column) {
        return format.equals(JSON_LINES) && body.rows().stream().noneMatch(row -> column < row.length());
    }

    void addFolderColumns(Row row) {
        for (Part.Column column : part.columns()) {
            row.addExtra(column.value().getBytes(UTF_8), Columns.NONE);
        }
    }

    RowSource rows(Lines lines) {
        return separator == null ? new JsonRows(lines, names) : separator.rows(lines, options);
    }

    /**
     * Tells whether a row holds values, and is not blank, a comment, a title or a header.
     *
     * @throws IllegalArgumentException if the row could not be split, and is to be refused
     * @throws CommandFailure if the row shows that the file is not what its start seemed
     */
    boolean holdsValues(Row row) {
        if (row.fault != null) {
            throw new IllegalArgumentException(row.fault);
        }
        return !row.isComment
                && (row.width() > 0 || (separator == null && row.cells() > 0))
                && row.line() > headerLine
                && (separator == null || !laterHeaders.isRepeat(row));
    }

    /** Returns what to add to a row's refusal. With no header, a first row that is no link is most likely a title. */
    String adviceOn(Row row) {
        boolean first = names.isEmpty() && row.line() == body.rows().getFirst().number();
        return first ? ". If this line is a title, add --skip-lines " + row.line() : "";
    }

    String describe() {
        return format + (headerLine > 0 ? ", links below line " + headerLine : "");
    }
}
