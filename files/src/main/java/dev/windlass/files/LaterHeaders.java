package dev.windlass.files;

import dev.windlass.files.Sample.Line;
import dev.windlass.text.CommandFailure;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.apache.commons.lang3.Strings;

/** Finds the headers that joining files leaves among the rows. One is harmless only if it is the same as the first. */
final class LaterHeaders {
    private final List<String> names;
    private final FileOptions options;
    private final boolean namesHaveDigits;

    /** A header holds one of these. Looking for them costs a fraction of matching each cell with the usual names. */
    private final String[] signs;

    LaterHeaders(List<String> names, FileOptions options) {
        this.names = names;
        this.options = options;
        namesHaveDigits = String.join("", names).matches("(?s).*[0-9].*");
        signs = Stream.concat(names.stream(), Stream.of(Role.SOURCES.split("\\|")))
                .filter(sign -> !sign.isEmpty())
                .map(sign -> sign.toLowerCase(Locale.ROOT))
                .toArray(String[]::new);
    }

    /**
     * Tells whether a row is the first header again.
     *
     * @throws CommandFailure if it is a different one
     */
    boolean isRepeat(Row row) {
        if ((!namesHaveDigits && row.hasDigit())
                || Boolean.FALSE.equals(options.header)
                || !Strings.CS.containsAny(row.joined().toLowerCase(Locale.ROOT), signs)) {
            return false;
        }
        List<String> cells = row.texts();
        if (cells.equals(names)) {
            return true;
        }
        if (cells.stream().filter(names::contains).distinct().count() >= 2
                || (options.header == null && !row.hasDigit() && Role.namesBothEnds(cells))) {
            throw new CommandFailure("%s is another header, as when files are joined. Read each file on its own, or add"
                            .formatted(new Line(row).describe())
                    + " --skip-lines %d to read from there, or --no-header if it is a link".formatted(row.line() - 1));
        }
        return false;
    }
}
