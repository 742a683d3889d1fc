package dev.windlass.server.files;

import dev.windlass.server.CommandFailure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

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

    /** Returns the values of one line. */
    List<String> split(String line) {
        List<Sample.Line> rows =
                Sample.of(new DelimitedRows(new Lines(1, line), this, false)).rows();
        return rows.isEmpty() ? List.of() : rows.getFirst().cells();
    }

    /** How well a separator explains a sample. The components are in order of weight. */
    private record Fit(Separator separator, boolean namesColumns, long numericRows, long splitRows) {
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
            Sample sample = Sample.of(
                    new DelimitedRows(start, candidate, header.options().hasComments()));
            boolean named = header.firstNamed(sample) != Header.NONE;
            long split = sample.rows().stream().filter(row -> row.width() >= 2).count();
            long numeric = sample.rows().stream()
                    .filter(Sample.Line::startsWithNumbers)
                    .count();
            if (named || (split > 0 && 2 * split >= sample.rows().size())) {
                fits.add(new Fit(candidate, named, numeric, split));
            }
        }
        fits.sort(Fit.ORDER.reversed());
        if (fits.size() > 1 && Fit.ORDER.compare(fits.get(0), fits.get(1)) == 0) {
            throw new CommandFailure("its values could be separated in two ways. Add --separator %s or --separator %s"
                    .formatted(
                            fits.get(0).separator.word(), fits.get(1).separator.word()));
        }
        return fits.isEmpty() ? COMMA : fits.getFirst().separator;
    }
}
