package dev.windlass.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.components.link.LinkRows;
import dev.windlass.text.Excerpts;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * The links that {@code --link} makes from one row of a file, or from one Kafka record.
 *
 * @param fields the columns or fields that hold their ends, each once
 */
public record LinkRules(List<String> fields, List<Rule> rules) {
    private static final int MOST = 64;

    /** One link to make. {@code src} and {@code dst} are indices into the {@code fields}. The kind may be empty. */
    public record Rule(int src, int dst, String kind) {
        private boolean isIn(IntPredicate hasValue) {
            return hasValue.test(src) && hasValue.test(dst);
        }
    }

    /** Reads the options' values, or throws an {@link IllegalArgumentException}. */
    public static LinkRules parse(List<String> options) {
        if (options.size() > MOST) {
            throw new IllegalArgumentException("--link can be given up to " + MOST + " times");
        }
        List<String> fields = new ArrayList<>();
        List<Rule> rules = new ArrayList<>();
        for (String option : options.stream().distinct().toList()) {
            List<String> parts = List.of(option.split("\\s*,\\s*", -1));
            if (parts.size() < 2 || parts.size() > 3 || parts.contains("")) {
                throw new IllegalArgumentException(
                        "--link takes FIELD,FIELD or FIELD,FIELD,KIND, not " + Excerpts.quote(option));
            }
            String kind = parts.size() == 3 ? parts.getLast() : "";
            if (kind.getBytes(UTF_8).length > LinkRows.MAX_KIND_BYTES) {
                throw new IllegalArgumentException(
                        "The kind of a --link has up to " + LinkRows.MAX_KIND_BYTES + " bytes");
            }
            rules.add(new Rule(placeOf(parts.get(0), fields), placeOf(parts.get(1), fields), kind));
        }
        return new LinkRules(List.copyOf(fields), List.copyOf(rules));
    }

    private static int placeOf(String field, List<String> fields) {
        if (!fields.contains(field)) {
            fields.add(field);
        }
        return fields.indexOf(field);
    }

    /** Tells whether a record has values for both ends of at least one rule. {@code hasValue} tests a field by its index. */
    boolean giveAny(IntPredicate hasValue) {
        for (Rule rule : rules) {
            if (rule.isIn(hasValue)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Makes a record's links. A payment may have no device, so a link that lacks an end is left out. If one link is refused, the
     * record's others are still made.
     *
     * @param hasValue tells whether the record has a value for the field with an index
     * @param maker makes one link, or refuses it with an {@link IllegalArgumentException}
     * @return the reason for each refused link
     */
    public List<String> make(IntPredicate hasValue, Consumer<Rule> maker) {
        List<String> refusals = new ArrayList<>();
        for (Rule rule : rules) {
            try {
                if (rule.isIn(hasValue)) {
                    maker.accept(rule);
                }
            } catch (IllegalArgumentException e) {
                refusals.add(String.valueOf(e.getMessage()));
            }
        }
        return refusals;
    }
}
