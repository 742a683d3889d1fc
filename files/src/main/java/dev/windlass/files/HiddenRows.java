package dev.windlass.files;

import dev.windlass.files.Sample.Line;
import dev.windlass.text.CommandFailure;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Stops a file at a line that its syntax hides, in a comment or between quotes, if it could be a row. For any thread. */
final class HiddenRows {
    private final Layout layout;
    private final Separator separator;
    private final boolean startsWithId;

    /** What a value looks like in each column that is read. */
    private final Map<Integer, Predicate<String>> shapes;

    private final int leastCells;
    private final int mostValues;
    private final int length;

    /**
     * @param read the columns that are read
     * @param ids those of them whose values may be any text
     */
    HiddenRows(Layout layout, Separator separator, Set<Integer> read, Set<Integer> ids) {
        this.layout = layout;
        this.separator = separator;
        startsWithId = ids.contains(0);
        shapes = read.stream().collect(Collectors.toMap(column -> column, layout.body()::shapeOf));
        leastCells =
                Math.max(2, ids.stream().mapToInt(column -> column + 1).max().orElse(0));
        mostValues = Math.max(layout.names().size(), layout.body().usualWidth());
        length = Math.max(leastCells, layout.names().isEmpty() ? layout.body().usualLength() : mostValues);
    }

    /** @throws IllegalArgumentException if the line is a row whose id is a spreadsheet's error, such as #N/A */
    void check(Row row) {
        if (row.isComment && row.line() > layout.headerLine() && layout.options().comments == null) {
            checkComment(row);
        } else if (row.spansLines && layout.options().quotes == null) {
            checkQuoted(row);
        }
    }

    private void checkComment(Row row) {
        Sample body = layout.body();
        boolean belowBareRows =
                layout.names().isEmpty() && row.line() > body.rows().getFirst().number();
        if (belowBareRows && body.comments().size() < 2 && row.text(0).matches("(?i) *(edges|links)?:? *")) {
            throw new CommandFailure("line %1$d could end a list of vertices. Add --skip-lines %1$d, or else --comments"
                    .formatted(row.line()));
        }
        Line line = row.lostItsMark ? separator.line(row.line(), "#" + row.text(0), true) : new Line(row);
        if (line.length() < leastCells || Role.namesBothEnds(line.cells())) {
            return;
        }
        if (!startsWithId) {
            if (looksLikeARow(line) || (line.length() == length && line.cell(0).matches("(?s)#[^\\s#].*"))) {
                throw commentOrRow(line);
            }
        } else if (line.width() <= mostValues && line.cell(0).matches("(?s)#[^\\s#].*")) {
            // No id is a bare mark, or starts with one and a space.
            if (line.length() >= length || looksLikeARow(line)) {
                DoubtfulIds.refusePlaceholder(line.cell(0));
                throw commentOrRow(line);
            }
        }
    }

    private static CommandFailure commentOrRow(Line line) {
        return new CommandFailure(line.describe() + " could be a comment or a row. Add --comments or --no-comments");
    }

    /** Databases write tabs and pipes with no quoting, so two stray quotes would swallow every row between them. */
    private void checkQuoted(Row row) {
        List<String> lines = row.joined(separator.character).lines().toList();
        List<Line> filled = lines.stream()
                .filter(text -> !text.isBlank())
                .map(text -> separator.line(0, text, false))
                .toList();
        // One line of an address may have just enough commas by chance, so it must also have a digit where ids do.
        boolean areAllWhole = filled.size() > 1
                && filled.stream().allMatch(line -> line.length() == length)
                && (separator != Separator.COMMA || filled.size() > 2 || hasANumberedId(filled.getLast()));
        for (int i = 1; i < lines.size(); i++) {
            Line line = separator.line(row.line() + i, lines.get(i), false);
            if (line.length() >= length && (areAllWhole || looksLikeARow(line))) {
                throw new CommandFailure("%s could be a row, or part of a value whose quote opens in line %d."
                                .formatted(line.describe(), row.line())
                        + " Add --no-quotes if quotes are plain text in this file, or else --quotes");
            }
        }
    }

    private boolean hasANumberedId(Line line) {
        return shapes.keySet().stream()
                .anyMatch(column ->
                        Sample.hasDigit(line.cell(column)) && layout.body().mostly(column, Sample::hasDigit));
    }

    private boolean looksLikeARow(Line line) {
        return shapes.entrySet().stream().allMatch(shape -> shape.getValue().test(line.cell(shape.getKey())));
    }
}
