package dev.windlass.files;

import dev.windlass.files.Sample.Line;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Placeholders;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the row that names a table's columns.
 *
 * @param required the names that a job's own records need, or none for links
 * @param known the headers of the command's other files
 */
record Header(FileOptions options, List<String> required, Set<List<String>> known) {
    static final int NONE = -1;

    private static final int MAX_ROWS_ABOVE = 30;

    /** Names that stand out from this many rows are a header, and not the file's only link between such ids. */
    private static final int CONVINCING_ROWS = 20;

    private static final Pattern TITLE = Pattern.compile("\\p{L}\\S* |^sep=");
    private static final Predicate<String> WORD =
            Pattern.compile("[\\p{L}_ ]+[0-9]?").asMatchPredicate();
    private static final Predicate<String> NAME =
            WORD.or(Pattern.compile("[^0-9]*").asMatchPredicate());

    Header(FileOptions options, List<String> required) {
        this(options, required, Set.of());
    }

    Header knowing(Set<List<String>> headers) {
        return new Header(options, required, headers);
    }

    /** Returns the last of the first rows that no reading makes a link: one value of several words, or Excel's sep=. */
    static Optional<Line> lastTitleIn(Sample sample) {
        return sample.rows().stream()
                .limit(MAX_ROWS_ABOVE)
                .takeWhile(row -> row.width() == 1
                        && TITLE.matcher(row.cell(0)).find()
                        && !sample.below(row).rows().isEmpty())
                .reduce((_, later) -> later);
    }

    /** Returns the header's place among the sample's rows, or {@link #NONE}. */
    int find(Sample sample) {
        if (Boolean.FALSE.equals(options.header)) {
            return NONE;
        }
        int named = firstNamed(sample);
        if (named == NONE && options.header == null && required.isEmpty()) {
            named = lowerHeader(sample);
        }
        if (named == NONE) {
            // Without the required names a file is refused, so there is nothing to guess.
            return options.header != null || (required.isEmpty() && startsWithHeader(sample)) ? 0 : NONE;
        }
        Line header = sample.rows().get(named);
        for (Line title : sample.rows().subList(0, named)) {
            if ((title.width() == header.width() && !title.cells().contains(""))
                    || startsLikeALink(title, header, sample.below(header))) {
                throw new CommandFailure("%s could be a title or a link. Add --skip-lines %d or --no-header"
                        .formatted(title.describe(), header.number() - 1));
            }
        }
        return named;
    }

    /** A narrower file may have been joined to this one, so a row needs only two values like the ids below the header. */
    private static boolean startsLikeALink(Line row, Line header, Sample below) {
        boolean numbered =
                Role.SRC.columnsIn(header.cells()).stream().anyMatch(src -> below.mostly(src, Sample::hasDigit));
        return Stream.of(row.cell(0), row.cell(1))
                .allMatch(
                        id -> id.matches("\\S*[^\\s:]") && !Dates.looksLikeDate(id) && Sample.hasDigit(id) == numbered);
    }

    /** Returns the second row if its names, unusual as they are, stand out from all below it, or else {@link #NONE}. */
    private static int lowerHeader(Sample sample) {
        Sample rest = sample.below(sample.rows().getFirst());
        if (rest.rows().isEmpty() || sample.rows().getFirst().startsWithNumbers()) {
            return NONE;
        }
        Line second = rest.rows().getFirst();
        Sample below = rest.below(second);
        boolean namesAccounts = Role.accountColumnsIn(second.cells()).size() >= 2
                || (isPair(second) && second.cell(0).length() > 3);
        boolean standsOut = Stream.of(0, 1).allMatch(end -> standsOut(second.cell(end), below.values(end)));
        return namesAccounts && standsOut && !isValue(second.cell(0))
                ? sample.rows().indexOf(second)
                : NONE;
    }

    /** Stops at a second row of names, such as types or descriptions, which is the only text above many numbers. */
    void refuseSecondIn(Sample body) {
        if (options.header != null || !required.isEmpty() || body.rows().size() <= CONVINCING_ROWS) {
            return;
        }
        Line first = body.rows().getFirst();
        Sample below = body.below(first);
        if (first.width() >= 2
                && first.cells().stream().noneMatch(cell -> isValue(cell) || Placeholders.include(cell))
                && !below.rows().isEmpty()
                && below.rows().stream().allMatch(Line::startsWithNumbers)) {
            throw new CommandFailure("%s could be more of a header, or a link. Add --skip-lines %d, or else --header"
                    .formatted(first.describe(), first.number()));
        }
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
        if (known.contains(cells)) {
            return true;
        }
        boolean given = Stream.concat(
                        Stream.of(
                                options.src,
                                options.dst,
                                options.time,
                                options.accounts.isEmpty() ? null : options.accounts.getFirst()),
                        options.optionalColumns().keySet().stream())
                .filter(column -> column != null && !column.equals(FileOptions.NO_COLUMN))
                .anyMatch(name -> !Role.columnsNamed(name, cells).isEmpty());
        return cells.size() >= 2 && cells.stream().noneMatch(Header::isValue) && (given || Role.namesBothEnds(cells));
    }

    private static boolean isValue(String cell) {
        return Sample.isNumber(cell) || Dates.looksLikeDate(cell);
    }

    private static boolean startsWithHeader(Sample sample) {
        Line first = sample.rows().getFirst();
        List<String> cells = first.cells();
        Sample below = sample.below(first);
        if (cells.size() < 2 || below.rows().isEmpty()) {
            return false;
        }
        if (cells.stream().anyMatch(Header::isValue)) {
            if (numbersTheColumns(first, below) || isTheOnlyWordy(first, below)) {
                throw headerOrLink(first);
            }
            return false;
        }
        boolean namesAValue = IntStream.range(0, cells.size())
                .anyMatch(column -> Role.isAnyCalled(first.cell(column)) && below.mostly(column, Header::isValue));
        boolean standsOut =
                IntStream.range(0, cells.size()).anyMatch(at -> standsOut(first.cell(at), below.values(at)));
        // Ids can pair up too, as A1,A2 do.
        boolean unlikeRows = standsOut
                || (first.cell(0).length() > 3 && below.rows().stream().noneMatch(Header::isPair));
        boolean namesAccounts = Role.accountColumnsIn(cells).size() >= 2 || (isPair(first) && unlikeRows);
        boolean convincing = standsOut
                && below.rows().size() >= CONVINCING_ROWS
                && cells.stream().allMatch(NAME);
        if (namesAValue
                || ((namesAccounts || convincing) && !recurs(first.cell(0), below) && !recurs(first.cell(1), below))) {
            return true;
        }
        if (standsOut || isTheOnlyCapitalised(first, below)) {
            throw headerOrLink(first);
        }
        return false;
    }

    private static CommandFailure headerOrLink(Line row) {
        return new CommandFailure(row.describe() + " could be a header or a link. Add --header or --no-header");
    }

    /**
     * Tells whether the first row is a header of column numbers, as a data frame without names writes: 0,1,2. That shows above a
     * column with no other small number.
     */
    private static boolean numbersTheColumns(Line first, Sample below) {
        return IntStream.range(0, first.width()).allMatch(at -> first.cell(at).equals(Integer.toString(at)))
                && IntStream.range(0, first.width())
                        .mapToObj(below::values)
                        .anyMatch(values -> values.size() > 1
                                && values.stream().noneMatch(value -> value.matches("-?[0-9]{1,3}([.,][0-9]+)?")));
    }

    /**
     * Tells whether the first row is the only one with a word, as in {@code HEADER,20240131}. In a wider table such a row is refused
     * for its length or its time.
     */
    private static boolean isTheOnlyWordy(Line first, Sample below) {
        return below.rows().size() >= CONVINCING_ROWS
                && below.usualWidth() == 2
                && first.width() == 2
                && WORD.test(first.cell(0))
                && !Placeholders.include(first.cell(0))
                && below.rows().stream().allMatch(row -> Sample.hasDigit(row.cell(0)) && Sample.hasDigit(row.cell(1)));
    }

    private static boolean isTheOnlyCapitalised(Line first, Sample below) {
        Predicate<String> capitalised = cell -> !cell.isEmpty() && Character.isUpperCase(cell.charAt(0));
        return below.rows().size() > 1
                && Stream.of(0, 1)
                        .allMatch(end -> capitalised.test(first.cell(end))
                                && below.values(end).stream().noneMatch(capitalised));
    }

    private static boolean isPair(Line row) {
        return Role.areOneKind(row.cell(0), row.cell(1)) && !row.cell(0).equals(row.cell(1));
    }

    /** Tells whether a cell is more like a name than any value below it: a word, free of digits, or just no number. */
    private static boolean standsOut(String cell, List<String> values) {
        Predicate<String> likeAName = WORD.test(cell) ? WORD : NAME.test(cell) ? NAME : value -> !isValue(value);
        return !Placeholders.include(cell)
                && !values.isEmpty()
                && values.stream().noneMatch(likeAName);
    }

    /** Tells whether later ids are like this one, as user7 is like user1 and x like u, so that it is no column's name. */
    private static boolean recurs(String cell, Sample below) {
        String stem = cell.replaceAll("([0-9]+|_.)$", "");
        String alike = cell.matches("\\p{L}") ? "\\p{L}" : Pattern.quote(stem) + (stem.equals(cell) ? "" : ".*");
        return Stream.of(0, 1)
                .flatMap(end -> below.values(end).stream())
                .anyMatch(Pattern.compile(alike).asMatchPredicate());
    }
}
