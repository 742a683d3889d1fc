package dev.windlass.components.contraction.tags;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.PercentEscapes;
import java.util.Arrays;
import java.util.List;

/**
 * The rules that give ids a tag by their prefix. A cluster keeps those that it was created with.
 *
 * @param rules each {@code NAME=PREFIX}, in any order. A name may have several prefixes.
 */
public record TagPrefixes(List<String> rules) {
    /** The job's parameter, which {@code --tag-prefix} sets: the rules, percent-encoded, with commas between them. */
    public static final String PARAMETER = "tag-prefixes";

    public static final TagPrefixes NONE = new TagPrefixes(List.of());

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
                Arrays.stream(text.split(",", -1)).map(PercentEscapes::decode).toList());
    }

    public List<String> names() {
        return rules.stream().map(TagPrefixes::nameOf).distinct().toList();
    }

    static String nameOf(String rule) {
        return rule.substring(0, rule.indexOf('='));
    }

    static String prefixOf(String rule) {
        return rule.substring(rule.indexOf('=') + 1);
    }
}
