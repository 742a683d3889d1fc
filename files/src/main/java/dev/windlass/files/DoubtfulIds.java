package dev.windlass.files;

import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;

/**
 * Keeps out ids that are almost surely accidents. One NULL on many rows would join all their accounts, and 7.0 would
 * split account 7 in two. None is ever mended, since over HTTP the same text names an account of its own.
 */
final class DoubtfulIds {
    private static final Set<String> PLACEHOLDERS = Set.of(("|null|nil|none|nan|na|n/a|n.a|\\n|inf|infinity|undefined"
                    + "|unknown|redacted|masked|missing|blank|empty|not set|not available|object object|true|false|total|grand total")
            .split("\\|", -1));

    /** What pandas writes for a missing time. In any other case it is a name. */
    private static final String NOT_A_TIME = "NaT";

    private static final String WRAPPING = "<>()[]{}\"'-\u2013\u2014?._* ";
    private static final Pattern ERROR_OR_ZEROS = Pattern.compile("#[A-Z/0]+[!?]|#N/A|(0x)?0[-0:]{11,}|0\\.0\\.0\\.0");

    private static final Pattern REFORMATTED = Pattern.compile("-?[0-9]+[.,]0+|-?[0-9]([.,][0-9]+)?[eE]\\+[0-9]+"
            + "|-?[0-9]\\.[0-9]+[eE][0-9]+|-?[1-9][0-9]{0,2}([,\u00a0\u202f][0-9]{3})+(\\.0+)?|[\uff10-\uff19]+");

    /** A line end can only be inside quotes, where it was meant. The joiners are part of some scripts and of emoji. */
    private static final Pattern STRAY = Pattern.compile("[\\p{Cc}\\p{Cf}&&[^\r\n\u200c\u200d]]|\\s#\\s");

    private static final Pattern SENTINEL = Pattern.compile("-1|-9+|0+");
    private static final int MANY_ROWS = 5;

    private DoubtfulIds() {}

    /** Also in brackets, escaped, and after a prefix that was put before whatever the column held, as in card:None. */
    static boolean isPlaceholder(String id) {
        // Most values end in a digit from 1 to 9, and no placeholder does.
        if (!id.isEmpty() && id.charAt(id.length() - 1) > '0' && id.charAt(id.length() - 1) <= '9') {
            return false;
        }
        String word = StringUtils.strip(id.substring(id.lastIndexOf(':') + 1), WRAPPING);
        return PLACEHOLDERS.contains(word.toLowerCase(Locale.ROOT).replace("\\\\", "\\"))
                || word.equals(NOT_A_TIME)
                || ((id.startsWith("#") || id.startsWith("0"))
                        && ERROR_OR_ZEROS.matcher(id).matches());
    }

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
            marked |= b == '.' || b == ',' || b == '+';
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
        if (!Character.isLetter(id.charAt(0)) && REFORMATTED.matcher(id).matches()) {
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
        if (isPlaceholder(id)) {
            throw refusal(id, "is a placeholder");
        }
    }

    private static IllegalArgumentException refusal(String id, String problem) {
        return new IllegalArgumentException("%1$s %2$s. If it is an account, add --allow-id %1$s or --literal-ids"
                .formatted(Excerpts.quote(id), problem));
    }
}
