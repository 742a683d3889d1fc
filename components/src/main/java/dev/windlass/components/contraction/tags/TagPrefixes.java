package dev.windlass.components.contraction.tags;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.components.link.AccountId;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The tags that ids have by how they start. A cluster keeps those that it was made with.
 *
 * @param rules each {@code NAME=PREFIX}, in any order. A name may have several prefixes.
 */
public record TagPrefixes(List<String> rules) {
    /** The job's parameter, which {@code --tag-prefix} sets: the rules, percent-encoded, with commas between them. */
    public static final String PARAMETER = "tag-prefixes";

    public static final TagPrefixes NONE = new TagPrefixes(List.of());

    private static final Pattern ESCAPE = Pattern.compile("%([0-9A-F]{2})");

    /** Throws {@link IllegalArgumentException} for a rule that is not valid. */
    public TagPrefixes {
        if (rules.size() > TagRows.MAX_TAGS) {
            throw new IllegalArgumentException("a cluster takes at most " + TagRows.MAX_TAGS + " prefixes");
        }
        for (String rule : rules) {
            if (!rule.contains("=") || prefixOf(rule).isEmpty()) {
                throw new IllegalArgumentException("it must be NAME=PREFIX, as in card=card:");
            }
            TagRows.checkName(nameOf(rule));
            AccountId.parse(prefixOf(rule));
        }
        rules = rules.stream().distinct().sorted().toList();
    }

    public static TagPrefixes fromParameter(String text) {
        return new TagPrefixes(
                Arrays.stream(text.split(",", -1)).map(TagPrefixes::unescape).toList());
    }

    public List<String> names() {
        return rules.stream().map(TagPrefixes::nameOf).distinct().toList();
    }

    private static String unescape(String rule) {
        String bytes = ESCAPE.matcher(new String(rule.getBytes(UTF_8), ISO_8859_1))
                .replaceAll(
                        escape -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 16))));
        return new String(bytes.getBytes(ISO_8859_1), UTF_8);
    }

    static String nameOf(String rule) {
        return rule.substring(0, rule.indexOf('='));
    }

    static String prefixOf(String rule) {
        return rule.substring(rule.indexOf('=') + 1);
    }
}
