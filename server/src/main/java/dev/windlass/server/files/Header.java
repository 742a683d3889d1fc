package dev.windlass.server.files;

import dev.windlass.server.CommandFailure;
import dev.windlass.server.files.Sample.Line;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the row that names a table's columns.
 *
 * @param required the names that a job's own records need, or none for links
 */
record Header(FileOptions options, List<String> required) {
    static final int NONE = -1;

    private static final int MAX_ROWS_ABOVE = 30;

    /** Words above this many rows that have none are a header, and not the file's only link between two words. */
    private static final int CONVINCING_ROWS = 20;

    private static final Pattern WORDS = Pattern.compile("[\\p{L}_ ]+[0-9]?");
    private static final Pattern SEVERAL_WORDS = Pattern.compile("\\p{L}\\S* ");

    /** Returns how many of the first rows are one value of several words, which no reading makes a link. */
    static int titlesIn(Sample sample) {
        return (int) sample.rows().stream()
                .limit(Math.min(sample.rows().size() - 1, MAX_ROWS_ABOVE))
                .takeWhile(row ->
                        row.width() == 1 && SEVERAL_WORDS.matcher(row.cell(0)).find())
                .count();
    }

    /** Returns the header's place among the sample's rows, or {@link #NONE}. */
    int find(Sample sample) {
        if (Boolean.FALSE.equals(options.header)) {
            return NONE;
        }
        int named = firstNamed(sample);
        if (named == NONE) {
            // Without the required names a file is refused, so there is nothing to guess.
            return options.header != null || (required.isEmpty() && startsWithHeader(sample)) ? 0 : NONE;
        }
        Line header = sample.rows().get(named);
        for (Line title : sample.rows().subList(0, named)) {
            if (title.width() == header.width() && !title.cells().contains("")) {
                throw new CommandFailure("%s could be a title or a link. Add --skip-lines %d or --no-header"
                        .formatted(title.describe(), header.number() - 1));
            }
        }
        return named;
    }

    /** Returns the first row near the top that {@link #isNamed}, or {@link #NONE}. */
    int firstNamed(Sample sample) {
        return IntStream.range(0, Math.min(sample.rows().size(), MAX_ROWS_ABOVE))
                .takeWhile(row -> !sample.rows().get(row).startsWithNumbers())
                .filter(row -> isNamed(sample.rows().get(row).cells()))
                .findFirst()
                .orElse(NONE);
    }

    /** Tells whether cells hold the required names, one that the user gave, or usual names for both ends of a link. */
    boolean isNamed(List<String> cells) {
        if (!required.isEmpty()) {
            return cells.containsAll(required);
        }
        boolean given = Stream.of(options.src, options.dst, options.time)
                .filter(column -> column != null && !column.equals(FileOptions.NO_COLUMN))
                .anyMatch(name -> !Role.columnsNamed(name, cells).isEmpty());
        return cells.size() >= 2 && cells.stream().noneMatch(Header::isValue) && (given || Role.namesBothEnds(cells));
    }

    private static boolean isValue(String cell) {
        return Sample.isNumber(cell) || Dates.looksLikeDate(cell);
    }

    private static boolean startsWithHeader(Sample sample) {
        Line first = sample.rows().getFirst();
        Sample below = sample.from(1);
        if (first.width() < 2
                || below.rows().isEmpty()
                || first.cells().stream().anyMatch(Header::isValue)) {
            return false;
        }
        boolean namesAValue = IntStream.range(0, first.width())
                .anyMatch(column -> Role.isAnyCalled(first.cell(column)) && below.mostly(column, Header::isValue));
        boolean namesAccounts = Role.accountColumnsIn(first.cells()).size() >= 2
                && !recurs(first.cell(0), below)
                && !recurs(first.cell(1), below);
        boolean standsOut = IntStream.range(0, first.width())
                .anyMatch(column -> isWord(first.cell(column))
                        && !below.values(column).isEmpty()
                        && below.values(column).stream().noneMatch(Header::isWord));
        if (namesAValue || namesAccounts || !standsOut) {
            return namesAValue || namesAccounts;
        }
        boolean allWords = first.cells().stream().allMatch(Header::isWord);
        if (!allWords || below.rows().size() < CONVINCING_ROWS) {
            throw new CommandFailure(first.describe() + " could be a header or a link. Add --header or --no-header");
        }
        return true;
    }

    private static boolean isWord(String cell) {
        return WORDS.matcher(cell).matches() && !DoubtfulIds.isPlaceholder(cell);
    }

    /** Tells whether later ids are like this one, as user7 is like user1, so that it is not a column's name. */
    private static boolean recurs(String cell, Sample below) {
        String stem = cell.replaceAll("([0-9]+|_.)$", "");
        return Stream.concat(below.values(0).stream(), below.values(1).stream())
                .anyMatch(id -> stem.equals(cell) ? id.equals(cell) : id.startsWith(stem));
    }
}
