package dev.windlass.files;

import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import dev.windlass.text.Placeholders;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Keeps out ids that are almost surely accidents. One NULL on many rows would join all their accounts, and 7.0 would
 * split account 7 in two. None is ever mended, since over HTTP the same text names an account of its own.
 */
final class DoubtfulIds {
    /** In threes, or as in India. */
    private static final String GROUPED = "[1-9][0-9]{0,2}((,[0-9]{2})*,[0-9]{3}|([,.'\u2019\\h][0-9]{3})+)";

    private static final Pattern REFORMATTED = Pattern.compile("-?(\\p{Sc}\\h?)?(" + GROUPED
            + "([.,]0+)?|[0-9]+[.,]0+)(\\h?\\p{Sc})?"
            + "|-?[0-9]([.,][0-9]+)?[eE]\\+[0-9]+|-?[0-9]\\.[0-9]+[eE][0-9]+|[\uff10-\uff19]+");

    private static final Pattern IP_ADDRESS = Pattern.compile("[0-9]{1,3}(\\.([01][0-9]{2}|2[0-4][0-9]|25[0-5])){3}");

    /** A line end can only be inside quotes, where it was meant. The joiners are part of some scripts and of emoji. */
    private static final Pattern STRAY = Pattern.compile("[\\p{Cc}\\p{Cf}&&[^\r\n\u200c\u200d]]|\\s#\\s");

    private static final Pattern SENTINEL = Pattern.compile("-1|-9+|0+");
    private static final int MANY_ROWS = 5;

    private DoubtfulIds() {}

    /**
     * Looks at an id that is not an integer.
     *
     * @throws IllegalArgumentException if its row is to be refused
     * @throws CommandFailure if a program has rewritten it, and so probably its whole column
     */
    static void check(Row row, int column, FileOptions options) {
        // One pass over the bytes clears most ids, such as card:17. A pattern would cost more than reading their row.
        boolean printable = true;
        boolean numbered = false;
        boolean marked = false;
        for (int at = row.offset(column), end = at + row.length(column); at < end; at++) {
            byte b = row.bytes()[at];
            printable &= b > ' ' && b < Byte.MAX_VALUE;
            numbered = (numbered && b != ':') || (b >= '1' && b <= '9');
            marked |= b == '.' || b == ',' || b == '+' || b == '\'';
        }
        if (options.literalIds || (printable && numbered && !marked)) {
            return;
        }
        String id = row.text(column);
        if (options.allowedIds.contains(id)) {
            return;
        }
        refusePlaceholder(id);
        if (!printable && STRAY.matcher(id).find()) {
            throw refusal(id, "holds an invisible character or a comment");
        }
        if (!Character.isLetter(id.charAt(0))
                && REFORMATTED.matcher(id).matches()
                && !IP_ADDRESS.matcher(id).matches()) {
            throw new CommandFailure("line %d: the id %s is a number that a spreadsheet or data frame has reformatted."
                            .formatted(row.line(), Excerpts.quote(id))
                    + " Export ids as text, or add --literal-ids to take them as they are spelled");
        }
    }

    /** Stops a file in which a number that often means "none" joins many rows, and is unlike the other ids. */
    static void checkSample(Sample body, List<Integer> ends, FileOptions options) {
        List<String> ids =
                ends.stream().flatMap(end -> body.values(end).stream()).toList();
        for (String id :
                ids.stream().filter(SENTINEL.asMatchPredicate()).distinct().toList()) {
            String neighbour = id.startsWith("-") ? "-[0-9]+" : "0*[0-9]{1,4}";
            int rows = Collections.frequency(ids, id);
            if (rows >= Math.max(MANY_ROWS, body.rows().size() / 100)
                    && !options.takesLiterally(id)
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
            throw refusal(id, "is a placeholder");
        }
    }

    private static IllegalArgumentException refusal(String id, String problem) {
        return new IllegalArgumentException("%1$s %2$s. If it is an account, add --allow-id %1$s or --literal-ids"
                .formatted(Excerpts.quote(id), problem));
    }
}
