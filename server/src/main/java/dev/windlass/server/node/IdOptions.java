package dev.windlass.server.node;

import static java.util.Objects.requireNonNullElse;

import dev.windlass.server.input.IdRule;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for an {@link IdRule}. */
final class IdOptions {
    @Option(
            names = "--allow-id",
            paramLabel = "ID",
            split = ",",
            description = "An account that looks like a placeholder for a missing value, as NA does.")
    private @Nullable List<String> allowed;

    /**
     * Takes links that name placeholders. It is off because a null that is taken for an account joins all its links into
     * one ring. Turn it on if every sender means each id as it is spelled. It bears on meaning, so there is no figure. See
     * journal/bugs/files/one-rule-for-links.md.
     */
    @Option(
            names = "--literal-ids",
            negatable = true,
            description = "Take every id as it is spelled, even null. Default: only if created before 0.5.0.")
    private @Nullable Boolean literal;

    /** Returns the rule that these options give, or the other if both were left out. */
    IdRule over(IdRule other) {
        return allowed == null && literal == null
                ? other
                : new IdRule(Boolean.TRUE.equals(literal), new TreeSet<>(requireNonNullElse(allowed, List.of())));
    }
}
