package dev.windlass.server.files;

import dev.windlass.server.CommandFailure;
import dev.windlass.server.files.Sample.Line;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where a table's links begin, and what its columns are called.
 *
 * @param names empty if the table has no header
 * @param rowsAbove how many of the sample's rows are titles or the header
 */
record Header(List<String> names, int rowsAbove) {
    static final int MAX_ROWS_ABOVE = 30;

    /** Two words above this many pairs of numbers are a header, and not the file's only link between two texts. */
    private static final int CONVINCING_ROWS = 20;

    private static final Pattern WORDS = Pattern.compile("[\\p{L}_ ]+[0-9]?");

    static Header find(Sample sample, Separator separator, FileOptions options) {
        List<Line> rows = sample.rows();
        boolean mayHaveOne = !Boolean.FALSE.equals(options.header);
        for (int row = 0; mayHaveOne && row < Math.min(rows.size(), MAX_ROWS_ABOVE); row++) {
            if (rows.get(row).startsWithNumbers()) {
                break;
            }
            if (isNamed(rows.get(row), options)) {
                return at(sample, row);
            }
        }
        // The later rows show what a link looks like, whatever stands at the top.
        Sample body = sample.from(rows.size() / 2);
        int first = 0;
        while (first < rows.size() - 1 && isTitle(rows.get(first), body)) {
            first++;
        }
        if (rows.isEmpty() || !mayHaveOne) {
            return new Header(List.of(), first);
        }
        if (options.header != null || looksLikeHeader(rows.get(first), sample.from(first + 1), body)) {
            return at(sample, first);
        }
        return new Header(namesInComment(sample, separator, options), first);
    }

    /** Tells whether a row holds a column name that the user gave, or usual names for both ends of a link. */
    static boolean isNamed(Line row, FileOptions options) {
        List<String> given = Stream.of(options.src, options.dst, options.time)
                .filter(Objects::nonNull)
                .filter(column -> !Sample.isNumber(column) && !column.equals(FileOptions.NO_COLUMN))
                .toList();
        return row.width() >= 2
                && !holdsValues(row)
                && (given.stream()
                                .anyMatch(name ->
                                        !Role.columnsNamed(name, row.cells()).isEmpty())
                        || (!Role.SRC.columnsIn(row.cells()).isEmpty()
                                && !Role.DST.columnsIn(row.cells()).isEmpty()));
    }

    private static Header at(Sample sample, int row) {
        return new Header(sample.rows().get(row).cells(), row + 1);
    }

    private static boolean holdsValues(Line row) {
        return row.cells().stream().anyMatch(cell -> Sample.isNumber(cell) || Dates.looksLikeDate(cell));
    }

    private static boolean isTitle(Line row, Sample body) {
        if (Sample.isNumber(row.cell(0))) {
            return false;
        }
        return row.cells().stream().filter(cell -> !cell.isEmpty()).count() < 2
                || (row.width() != body.usualWidth() && isUnlike(row, body, 0));
    }

    /** Tells whether the body has numbers or dates in a column from {@code from} on, and the row has none in any. */
    private static boolean isUnlike(Line row, Sample body, int from) {
        List<Integer> numbers = IntStream.range(0, body.usualWidth())
                .filter(column -> body.mostly(column, Sample::isNumber))
                .boxed()
                .toList();
        List<Integer> dates = IntStream.range(0, body.usualWidth())
                .filter(column -> body.mostly(column, Dates::looksLikeDate))
                .boxed()
                .toList();
        return (!dates.isEmpty() || numbers.stream().anyMatch(column -> column >= from))
                && numbers.stream().map(row::cell).noneMatch(Sample::isNumber)
                && dates.stream().map(row::cell).noneMatch(Dates::looksLikeDate);
    }

    private static boolean looksLikeHeader(Line row, Sample below, Sample body) {
        if (holdsValues(row) || below.rows().isEmpty()) {
            return false;
        }
        long usualNames = Stream.of(Role.values())
                .filter(role -> !Role.columnsNamed(role.word(), row.cells()).isEmpty())
                .count();
        if (usualNames >= 2 || (isUnlike(row, body, 2) && !row.cell(2).isEmpty())) {
            return true;
        }
        if (Role.accountColumnsIn(row.cells()).size() >= 2
                && !recurs(row.cell(0), below)
                && !recurs(row.cell(1), below)) {
            return true;
        }
        boolean wordsAboveNumbers = WORDS.matcher(row.cell(0)).matches()
                && WORDS.matcher(row.cell(1)).matches()
                && below.rows().stream().allMatch(Line::startsWithNumbers);
        if (wordsAboveNumbers && below.rows().size() < CONVINCING_ROWS) {
            throw new CommandFailure(row.describe() + " could be a header or a link. Add --header or --no-header");
        }
        return wordsAboveNumbers;
    }

    /** Tells whether later ids are like this one, as user7 is like user1, so that it is not a column's name. */
    private static boolean recurs(String cell, Sample below) {
        String stem = cell.replaceAll("([0-9]+|_.)$", "");
        return Stream.concat(below.values(0).stream(), below.values(1).stream())
                .anyMatch(id -> stem.equals(cell) ? id.equals(cell) : id.startsWith(stem));
    }

    /** Graph collections put the header in the last comment above the links. */
    private static List<String> namesInComment(Sample sample, Separator separator, FileOptions options) {
        if (sample.comments().isEmpty()) {
            return List.of();
        }
        return Sample.delimited(sample.comments().getLast(), separator, false).rows().stream()
                .filter(line -> isNamed(line, options) && line.width() == sample.usualWidth())
                .map(Line::cells)
                .findFirst()
                .orElse(List.of());
    }
}
