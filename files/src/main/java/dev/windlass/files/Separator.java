package dev.windlass.files;

import dev.windlass.text.CommandFailure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** What stands between a row's values. */
enum Separator {
    COMMA(','),
    SEMICOLON(';'),
    TAB('\t'),
    PIPE('|'),
    /** One space or many. */
    SPACE(' ');

    final char character;

    Separator(char character) {
        this.character = character;
    }

    String word() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Splits one line, in which nothing starts a comment. */
    Sample.Line line(long number, String text, boolean quotes) {
        List<Sample.Line> rows = Sample.of(new DelimitedRows(new Lines(number, text), this, false, quotes))
                .rows();
        if (rows.isEmpty() && quotes) {
            return line(number, text, false);
        }
        return rows.isEmpty() ? new Sample.Line(number, List.of(), 0) : rows.getFirst();
    }

    Sample sampleOf(Lines start, FileOptions options) {
        return Sample.of(rows(start, options));
    }

    RowSource rows(Lines lines, FileOptions options) {
        return new DelimitedRows(
                options.backslashEscapes ? lines.unescaped() : lines, this, options.hasComments(), options.hasQuotes());
    }

    /** How well a separator explains a sample. The components are in order of weight. */
    private record Fit(Separator separator, boolean namesColumns, long numericRows, long splitRows, Sample sample) {
        static final Comparator<Fit> ORDER = Comparator.comparing(Fit::namesColumns)
                .thenComparingLong(Fit::numericRows)
                // Spaces are common inside values, and tabs are rare there.
                .thenComparing(fit -> fit.separator != SPACE)
                .thenComparingLong(Fit::splitRows)
                .thenComparing(fit -> fit.separator == TAB);
    }

    /** Returns the separator that best explains the start of a file, and refuses to choose between equals. */
    static Separator detect(Lines start, Header header) {
        List<Fit> fits = new ArrayList<>();
        for (Separator candidate : values()) {
            if (start.text().startsWith("sep=" + candidate.character)) {
                return candidate;
            }
            if (start.text().indexOf(candidate.character) < 0) {
                continue;
            }
            Sample sample = candidate.sampleOf(start, header.options());
            boolean named = header.firstNamed(sample) != Header.NONE;
            long split = sample.rows().stream().filter(row -> row.width() >= 2).count();
            long numeric = sample.rows().stream()
                    .filter(Sample.Line::startsWithNumbers)
                    .count();
            if (named || (split > 0 && 2 * split >= sample.rows().size())) {
                fits.add(new Fit(candidate, named, numeric, split, sample));
            }
        }
        fits.sort(Fit.ORDER.reversed());
        if (fits.isEmpty()) {
            return COMMA;
        }
        Fit best = fits.getFirst();
        for (Fit other : fits.subList(1, fits.size())) {
            if (Fit.ORDER.compare(best, other) == 0 || (!best.namesColumns && isAsGood(other, best))) {
                throw new CommandFailure(
                        "its values could be separated in two ways. Add --separator %s or --separator %s"
                                .formatted(best.separator.word(), other.separator.word()));
            }
        }
        if (best.separator == SPACE && best.sample.mostRows(Separator::isCutInsideATime)) {
            throw new CommandFailure("its only spaces seem to be inside times. Convert it so that commas or tabs"
                    + " separate its values, or add --separator space");
        }
        return best.separator;
    }

    /** Spaces stand inside values as well as between them, so the order of fits does not settle a choice with them. */
    private static boolean isAsGood(Fit other, Fit best) {
        if (other.separator == SPACE) {
            // Two whole values come before the first comma, say, which may then be part of a later value.
            return other.sample.mostRows(row -> best.separator.firstIn(row) >= 2
                    && row.cell(best.separator.firstIn(row)).charAt(0) != best.separator.character);
        }
        // The numbers may be groups of digits, as in a card's, unless the comma is in a fraction or in attributes.
        return best.separator == SPACE
                && best.sample.mostRows(row -> other.separator.firstIn(row) >= 0
                        && !Sample.isNumber(row.cell(other.separator.firstIn(row)))
                        && !Dates.looksLikeDate(row.cell(2))
                        && !row.cell(2).startsWith("{"));
    }

    /** Returns the first cell that holds this separator, or -1. */
    private int firstIn(Sample.Line row) {
        return IntStream.range(0, row.width())
                .filter(cell -> row.cell(cell).indexOf(character) >= 0)
                .findFirst()
                .orElse(-1);
    }

    private static boolean isCutInsideATime(Sample.Line row) {
        return row.cell(0).matches(".*[0-9][-/.][0-9]+") && row.cell(1).matches("[0-9]{1,2}:[0-9]{2}.*");
    }
}
