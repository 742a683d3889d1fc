package dev.windlass.files;

import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Stops the command at a row of a table of compared pairs that says that its two records are not the same. As a link, that row would
 * join them. The user must choose the rows that count, with {@code --where}. Any thread may use it.
 */
final class NonMatches {
    private static final String JUDGE =
            "(is|are|isa|aretwo|clerical|manual|human|true|gold|final|predicted|pred|review|reviewed)*";
    private static final String SAMENESS =
            "(match|matched|matches|same(entity|person|user|customer|account|as|cluster)?|link|linked|related|connected)";
    private static final String MEASURE = "(score|prob|proba|probability|confidence|similarity|sim|likelihood)";
    private static final String RULING =
            "(label|flag|status|result|decision|verdict|outcome|class|type|prediction|judgement|judgment)";

    /**
     * Matches column names that say, in any table, whether the pair is the same. A name such as cvv_match is about something else,
     * and does not match.
     */
    private static final Pattern ABOUT_SAMENESS =
            Pattern.compile(JUDGE + SAMENESS + "(" + RULING + "|" + MEASURE + "|weight)?|groundtruth");

    /** Matches names such as link_type or link_score. They describe a link, and do not say whether the row is one. */
    private static final Pattern ABOUT_A_LINK = Pattern.compile("link(type|weight|score|class|label)?");

    /**
     * Matches names that judge the pair only if its two ends are records being compared. In a table of payments, a label says
     * whether it was fraud.
     */
    private static final Pattern ABOUT_RECORDS = Pattern.compile(JUDGE + "((dup|dupe|duplicate|duplicated|equal)"
            + RULING + "?|" + MEASURE + "|label|class|prediction|decision|verdict|y|target)|gold|truth");

    private static final Pattern ANY_RULING =
            Pattern.compile(JUDGE + "(" + RULING + "|kind|relation|relationship|review|resolution)");
    private static final Pattern NEGATED = Pattern.compile(
            "(?i)(no|non|not|un|mis|false)[-_ ]?(a |the )?(match|same|dup|link|related).*|different|distinct");

    /** A column of the type BIT has a byte, which may be in hexadecimal. */
    private static final Pattern NO =
            Pattern.compile("(?i)false|f|no|n|neg|negative|reject|rejected|false[-_ ]?positive|\\x00|0x00");

    private static final Pattern OF_A_RECORD = Pattern.compile(
            "(l|r|left|right)(table)?_?id|.*(_[lr]|_?(left|right))|(left|right)_.*|(\\w*id|record|rec)_?[12ab]",
            Pattern.CASE_INSENSITIVE);

    /**
     * How to tell from a column's value that a pair is no match.
     *
     * @param remedy the rest of the {@code --where} condition, after the column's name, that selects the matches
     */
    private record Verdict(Predicate<String> saysNo, boolean onlyByWords, String remedy) {}

    private final Map<Integer, Verdict> verdicts = new TreeMap<>();
    private final Columns columns;
    private final NeededCells needed;
    private final boolean comparesRecords;

    /** Whether the user has said which rows are links. */
    private final boolean areChosen;

    NonMatches(Layout layout, Columns columns, Set<Integer> ends, Set<Integer> filtered) {
        this.columns = columns;
        comparesRecords =
                ends.size() == 2 && ends.stream().map(columns::nameOf).allMatch(OF_A_RECORD.asMatchPredicate());
        for (int column : columns.named()) {
            if (!ends.contains(column) && column != columns.of(Role.WEIGHT) && column != columns.of(Role.TIME)) {
                verdictUnder(columns.nameOf(column), () -> layout.body().values(column))
                        .ifPresent(verdict -> verdicts.put(column, verdict));
            }
        }
        areChosen = FileOptions.NO_COLUMN.equals(layout.options().op)
                || filtered.stream().anyMatch(column -> verdicts.containsKey(column) && !isPlainRuling(column));
        if (areChosen) {
            verdicts.clear();
        }
        verdicts.keySet().removeAll(filtered);
        Set<Integer> plainVerdicts = new HashSet<>(verdicts.keySet());
        plainVerdicts.removeIf(column -> Objects.requireNonNull(verdicts.get(column)).onlyByWords);
        needed = new NeededCells(layout, columns, plainVerdicts);
    }

    /** Tells whether a column of this name could say, in some table, that a pair is no match. */
    static boolean mayJudge(String name) {
        String plain = Role.plain(name);
        return Stream.of(ABOUT_SAMENESS, ABOUT_RECORDS, ANY_RULING, ABOUT_A_LINK)
                .anyMatch(names -> names.matcher(plain).matches());
    }

    private Optional<Verdict> verdictUnder(String columnName, Supplier<List<String>> firstValues) {
        String name = Role.plain(columnName);
        boolean isAboutALink = ABOUT_A_LINK.matcher(name).matches();
        if ((ABOUT_SAMENESS.matcher(name).matches() && !isAboutALink)
                || (comparesRecords && ABOUT_RECORDS.matcher(name).matches())) {
            return Optional.of(verdictIn(name, firstValues.get()));
        }
        return ANY_RULING.matcher(name).matches() || isAboutALink
                ? Optional.of(new Verdict(NonMatches::isNegated, /* onlyByWords= */ true, "= VALUE"))
                : Optional.empty();
    }

    /**
     * Tells whether a column's name is a general one, such as status. A condition on such a column may be about anything, while one
     * on a score or a verdict shows that the user has chosen the matches.
     */
    private boolean isPlainRuling(int column) {
        String name = Role.plain(columns.nameOf(column));
        return ANY_RULING.matcher(name).matches()
                && !ABOUT_RECORDS.matcher(name).matches();
    }

    /**
     * Works out from a column's name and first values which values mean "no match". A weight is the logarithm of the odds, so below
     * 0. Any other number is a flag, a fraction or a percentage, so below half.
     */
    private static Verdict verdictIn(String name, List<String> first) {
        boolean isPercentage = name.matches(".*" + MEASURE) && first.stream().anyMatch(value -> numberIn(value) > 1);
        double half = name.endsWith("weight") ? 0 : isPercentage ? 50 : 0.5;
        String remedy = first.stream().anyMatch(Sample::isNumber)
                ? ">= " + (isPercentage ? "50" : half == 0 ? "0" : "0.5")
                : "= VALUE";
        if (first.stream().anyMatch(value -> value.equalsIgnoreCase("false"))) {
            remedy = "= true";
        }
        return new Verdict(
                value -> numberIn(value) < half || NO.matcher(value).matches() || isNegated(value),
                /* onlyByWords= */ false,
                remedy);
    }

    /** Parses a number with a decimal point or comma, or returns NaN if the text is not a number. */
    private static double numberIn(String value) {
        return Sample.isNumber(value) ? Double.parseDouble(value.replace(',', '.')) : Double.NaN;
    }

    private static boolean isNegated(String value) {
        return NEGATED.matcher(value).matches();
    }

    /**
     * A quick test of whether a cell could be a word such as "no match". Most files have a kind or a status, and a regular
     * expression for each row would cost more than reading it.
     */
    private static boolean mayBeNegated(Row row, int column) {
        if (row.length(column) < 2) {
            return false;
        }
        int lowerCase = 'a' - 'A';
        int first = row.bytes()[row.offset(column)] | lowerCase;
        int second = row.bytes()[row.offset(column) + 1] | lowerCase;
        return switch (first) {
            case 'n' -> second == 'o';
            case 'u' -> second == 'n';
            case 'm', 'd' -> second == 'i';
            case 'f' -> second == 'a';
            default -> first == ' ';
        };
    }

    Set<Integer> columns() {
        return verdicts.keySet();
    }

    void check(Row row) {
        needed.check(row);
        verdicts.forEach((column, verdict) -> {
            if ((verdict.onlyByWords ? mayBeNegated(row, column) : row.length(column) > 0)
                    && verdict.saysNo.test(row.text(column).strip())) {
                throw stopAt(row, row.text(column), columns.nameOf(column), columns.describe(column), verdict);
            }
        });
        if (!areChosen) {
            row.lateVerdicts.forEach((key, value) -> verdictUnder(key, () -> List.of(value))
                    .filter(verdict -> verdict.saysNo.test(value.strip()))
                    .ifPresent(verdict -> {
                        throw stopAt(row, value, key, Excerpts.quote(key), verdict);
                    }));
        }
    }

    private static CommandFailure stopAt(Row row, String value, String name, String column, Verdict verdict) {
        return new CommandFailure(
                "line %d has %s in %s, which may say that its two accounts are no match. Choose the rows that are links, as with --where '%s %s', or add --op none if all are"
                        .formatted(row.line(), Excerpts.quote(value), column, name, verdict.remedy));
    }
}
