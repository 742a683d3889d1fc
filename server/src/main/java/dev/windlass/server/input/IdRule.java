package dev.windlass.server.input;

import dev.windlass.text.Placeholders;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Which {@linkplain Placeholders placeholders} a cluster takes as ids. The names of the components are part of the stored form.
 *
 * @param literal whether it takes them all
 * @param allowed those that it takes otherwise
 */
public record IdRule(boolean literal, SortedSet<String> allowed) {
    public static final IdRule NO_PLACEHOLDERS = new IdRule(false, new TreeSet<>());

    /** The rule of every cluster that a release before 0.5.0 created. */
    public static final IdRule LITERAL = new IdRule(true, new TreeSet<>());

    public IdRule {
        allowed = Collections.unmodifiableSortedSet(new TreeSet<>(allowed));
    }

    /** Returns the rule that takes what either takes. */
    public IdRule or(IdRule other) {
        SortedSet<String> both = new TreeSet<>(allowed);
        both.addAll(other.allowed);
        return new IdRule(literal || other.literal, both);
    }

    /** Returns the options that give this rule, whatever the cluster's was. */
    public List<String> arguments() {
        return Stream.concat(
                        Stream.of(literal ? "--literal-ids" : "--no-literal-ids"),
                        allowed.stream().map(id -> "--allow-id=" + id))
                .toList();
    }
}
