package dev.windlass.files;

import dev.windlass.components.link.AccountId;
import dev.windlass.files.IdKinds.End;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Doubt;
import dev.windlass.text.Excerpts;
import dev.windlass.text.Placeholders;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Keeps a file's ids out if they raise a {@link Doubt}. */
final class DoubtfulIds {
    private static final Pattern SENTINEL = Pattern.compile("-1|-9+|0+");
    private static final int MANY_ROWS = 5;

    private DoubtfulIds() {}

    /**
     * Looks at an id that is not an integer.
     *
     * @throws IllegalArgumentException if its row is to be refused
     * @throws CommandFailure if a program has rewritten it, and so probably its whole column
     */
    static void check(Row row, int column, String prefix, FileOptions options) {
        Doubt doubt = about(row, column).orElse(null);
        if (doubt == null) {
            IdCells.refuseList(row, column, prefix, options);
            return;
        }
        String id = row.text(column);
        String whole = prefix + id;
        // A cluster sees only the whole id. Where none follows, this must refuse what it would.
        boolean needsWhole = options.isLastJudge && Doubt.about(whole).isPresent();
        if (options.takesLiterally(whole) || (!needsWhole && options.takesLiterally(id))) {
            return;
        }
        String named = needsWhole ? whole : id;
        if (doubt == Doubt.REFORMATTED) {
            throw new CommandFailure(
                    "line %d: the id %s %s.".formatted(row.line(), Excerpts.quote(named), doubt.problem())
                            + " Export ids as text, or add --literal-ids to take them as they are spelled");
        }
        throw new IllegalArgumentException(doubt.refusalOf(named));
    }

    /** Like {@link #check}, but the cell may also hold an integer, which passes, or an invalid id, which throws. */
    static void checkAny(Row row, int column, String prefix, FileOptions options) {
        if (!AccountId.parse(row.text(column)).isInteger()) {
            row.requireDecoded(column);
            check(row, column, prefix, options);
        }
    }

    private static Optional<Doubt> about(Row row, int column) {
        return Doubt.about(row.bytes(), row.offset(column), row.length(column));
    }

    /** Tells whether, with no option, an id would have its row refused while the rest of the file goes on. */
    static boolean refusesRow(Row row, int column) {
        return about(row, column).filter(doubt -> doubt != Doubt.REFORMATTED).isPresent();
    }

    /** Stops a file in which a number that often means "none" joins many rows, and is unlike the other ids. */
    static void checkSample(Sample body, List<End> ends, FileOptions options) {
        for (String id : options.missingIds) {
            if (id.matches("[^,\\s]+(,[^,\\s]+)+")) {
                throw new CommandFailure("--missing-id takes one id, and %s looks like more. Repeat the option for each"
                        .formatted(Excerpts.quote(id)));
            }
        }
        List<String> ids =
                ends.stream().flatMap(end -> body.values(end.column()).stream()).toList();
        for (String id :
                ids.stream().filter(SENTINEL.asMatchPredicate()).distinct().toList()) {
            String neighbour = id.startsWith("-") ? "-[0-9]+" : "0*[0-9]{1,4}";
            int rows = ends.stream()
                    .filter(end -> !options.takesLiterally(end.prefix(), id))
                    .mapToInt(end -> Collections.frequency(body.values(end.column()), id))
                    .sum();
            if (rows >= Math.max(MANY_ROWS, body.rows().size() / 100)
                    && !options.missingIds.contains(id)
                    && ids.stream().noneMatch(other -> !other.equals(id) && other.matches(neighbour))) {
                throw new CommandFailure(("the id %1$s is in %2$d of the first rows, and could stand for a missing one."
                                + " Add --missing-id=%1$s to refuse those rows, or --allow-id=%1$s if it is an account")
                        .formatted(id, rows));
            }
        }
    }

    static void refusePlaceholder(String id) {
        if (Placeholders.include(id)) {
            throw new IllegalArgumentException(Doubt.PLACEHOLDER.refusalOf(id));
        }
    }
}
