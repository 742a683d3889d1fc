package dev.windlass.server.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.windlass.text.Doubt;
import dev.windlass.text.Placeholders;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Which ids a cluster accepts although they look like accidents (see {@link Doubt}). The names of the components are part of the
 * stored form.
 *
 * @param literal whether it accepts all ids
 * @param strict whether it refuses an id for any doubt. Otherwise it refuses only plain {@link Placeholders}, as 0.5.0 and 0.6.0
 *     did.
 * @param allowed the ids that it accepts in any case
 */
public record IdRule(
        boolean literal,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean strict,
        SortedSet<String> allowed) {
    /** The rule of a new cluster. */
    public static final IdRule STRICT = new IdRule(false, true, new TreeSet<>());

    /** The rule of a cluster that 0.5.0 or 0.6.0 created. */
    public static final IdRule NO_PLACEHOLDERS = new IdRule(false, false, new TreeSet<>());

    /** The rule of every cluster that a release before 0.5.0 created. */
    public static final IdRule LITERAL = new IdRule(true, false, new TreeSet<>());

    public IdRule {
        allowed = Collections.unmodifiableSortedSet(new TreeSet<>(allowed));
    }

    /** Returns the rule that takes what either takes. */
    public IdRule or(IdRule other) {
        SortedSet<String> both = new TreeSet<>(allowed);
        both.addAll(other.allowed);
        return new IdRule(literal || other.literal, strict && other.strict, both);
    }

    public boolean refuses(byte[] utf8, int offset, int length) {
        return !literal
                && (strict ? Doubt.about(utf8, offset, length).isPresent() : Placeholders.include(utf8, offset, length))
                && !allowed.contains(new String(utf8, offset, length, UTF_8));
    }

    /**
     * Fills in the field {@code ids} of JSON that an older release has stored: a missing rule accepts all ids, and a rule without
     * {@code strict} is not strict.
     */
    public static void completeIn(ObjectNode holder) {
        if (!holder.has("ids")) {
            holder.set("ids", JsonMapper.shared().valueToTree(LITERAL));
        }
        if (holder.get("ids") instanceof ObjectNode rule && !rule.has("strict")) {
            rule.put("strict", false);
        }
    }

    /** Returns the options that give this rule, whatever the cluster's was. */
    public List<String> arguments() {
        return Stream.concat(
                        Stream.of(
                                literal ? "--literal-ids" : "--no-literal-ids",
                                strict ? "--strict-ids" : "--no-strict-ids"),
                        allowed.stream().map(id -> "--allow-id=" + id))
                .toList();
    }
}
