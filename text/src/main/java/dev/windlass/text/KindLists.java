package dev.windlass.text;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** Reads the kinds of link that an option names. Commas separate them, and {@code \,} is a comma within one. */
public final class KindLists {
    private static final Pattern BETWEEN_KINDS = Pattern.compile("(?<!\\\\),");

    /**
     * Matches a kind that is surely a mistake, and that no link would have: one with a space or a quote at either end, or a lone
     * {@code *}.
     */
    private static final Pattern MISTYPED_KIND = Pattern.compile("^[\\s'\"]|[\\s'\"]$|^\\*$");

    private KindLists() {}

    /** Returns the kinds in all of an option's values, or throws an {@link IllegalArgumentException} if one is mistyped. */
    public static List<String> parse(String option, List<String> lists) {
        return lists.stream().flatMap(list -> kindsIn(option, list).stream()).toList();
    }

    /** Like {@link #parse}, for an option that takes one kind. */
    public static String parseOne(String option, String text) {
        List<String> kinds = kindsIn(option, text);
        if (kinds.size() > 1) {
            throw new IllegalArgumentException(
                    "%s takes one kind, and %s looks like more. Write \\, for a comma within a kind"
                            .formatted(option, Excerpts.quote(text)));
        }
        return kinds.getFirst();
    }

    private static List<String> kindsIn(String option, String list) {
        List<String> kinds = Arrays.stream(BETWEEN_KINDS.split(list, -1))
                .map(kind -> kind.replace("\\,", ","))
                .toList();
        if (kinds.stream().anyMatch(kind -> MISTYPED_KIND.matcher(kind).find())) {
            throw new IllegalArgumentException(
                    "%s takes kinds with only commas between them, as in card,device, and not %s. Leave it out for all kinds"
                            .formatted(option, Excerpts.quote(list)));
        }
        return kinds;
    }
}
