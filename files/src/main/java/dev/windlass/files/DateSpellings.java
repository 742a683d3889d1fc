package dev.windlass.files;

import java.util.List;
import java.util.regex.Pattern;

/** Rewrites the ways in which particular programs spell a time, into one that {@link Dates} reads. */
final class DateSpellings {
    private record Rule(Pattern spelling, String usual) {
        Rule(String spelling, String usual) {
            this(Pattern.compile(spelling), usual);
        }
    }

    private static final List<Rule> RULES = List.of(
            // Browsers put a narrow space before PM.
            new Rule("[\u00a0\u202f]", " "),
            // Oracle's 09.00.00
            new Rule("(?<=[0-9] )([0-9]{2})\\.([0-9]{2})\\.([0-9]{2})", "$1:$2:$3"),
            // ISO 8601's basic form, 20240113T090000Z
            new Rule("^([0-9]{8})T([0-9]{2})([0-9]{2})([0-9]{2})", "$1T$2:$3:$4"),
            // A decimal comma in the seconds
            new Rule("(:[0-9]{2}:[0-9]{2}),([0-9])", "$1.$2"),
            // Java's +01:00[Europe/Berlin], in which the offset says it all
            new Rule("([-+][0-9]{2}:[0-9]{2}|Z)\\[[^\\]]+]$", "$1"),
            // Likewise Go's +0100 CET, and +0100 Europe/Berlin
            new Rule("(:[0-9.]+ ?[-+][0-9]{2}(:?[0-9]{2})?) ([A-Za-z]+/[-+/\\w]+|[A-Z]{2,4}T)$", "$1"));

    private DateSpellings() {}

    static String usual(String time) {
        String text = time;
        for (Rule rule : RULES) {
            text = rule.spelling.matcher(text).replaceAll(rule.usual);
        }
        return text;
    }
}
