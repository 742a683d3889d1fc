package dev.windlass.text;

import java.util.regex.Pattern;

/** Checks the prefixes of ids that options give as {@code NAME=PREFIX}. */
public final class Prefixes {
    /** More after a comma, another NAME=PREFIX after any other separator, or a comment. */
    private static final Pattern MORE_THAN_ONE = Pattern.compile(",.|[\\s;|&].*=|\\s#.", Pattern.DOTALL);

    private Prefixes() {}

    /** Returns the prefix, or throws an {@link IllegalArgumentException} for a list, which would be taken for one long prefix. */
    public static String requireOne(String option, String prefix) {
        if (MORE_THAN_ONE.matcher(prefix).find()) {
            throw new IllegalArgumentException("%s takes one prefix, and %s looks like more. Repeat the option for each"
                    .formatted(option, Excerpts.quote(prefix)));
        }
        return prefix;
    }

    /** Throws an {@link IllegalArgumentException} if a prefix that ids are matched against is meant as a pattern. It would match none. */
    public static void requireNoStar(String option, String prefix) {
        if (prefix.contains("*")) {
            throw new IllegalArgumentException(
                    "%s takes the start of ids, and %s would match only ids with a *. A prefix needs no star, as in device:"
                            .formatted(option, Excerpts.quote(prefix)));
        }
    }
}
