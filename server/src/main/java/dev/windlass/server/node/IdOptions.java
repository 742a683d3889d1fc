package dev.windlass.server.node;

import static java.util.Objects.requireNonNullElse;

import dev.windlass.server.input.IdRule;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for an {@link IdRule}. */
final class IdOptions {
    @Option(
            names = "--allow-id",
            paramLabel = "ID",
            split = ",",
            description = "An account that looks like a mistake, as NA or 7.0.")
    private @Nullable List<String> allowed;

    /**
     * Takes links that name placeholders. It is off because a null that is taken for an account joins all its links
     * into one ring. Turn it on if every sender means each id as it is spelled. It affects results and not speed,
     * so nothing was measured. See journal/bugs/files/one-rule-for-links.md.
     */
    @Option(
            names = "--literal-ids",
            negatable = true,
            description = "Take every id as it is spelled, even null. Default: only if created before 0.5.0.")
    private @Nullable Boolean literal;

    /**
     * Refuses more kinds of ids that look like accidents. It stays off in an existing cluster until its operator has checked, since
     * that may have accounts such as 7.0, whose next links it must not refuse. It affects meaning and not speed. See
     * journal/decisions/files/one-judge-of-ids.md.
     */
    @Option(
            names = "--strict-ids",
            negatable = true,
            description =
                    "Also refuse ids such as 7.0, and the hash of an empty text. Default: unless created before 0.7.0.")
    private @Nullable Boolean strict;

    /** Returns the {@link Choice}s that these options make. */
    Stream<String> named() {
        return Stream.of(
                        allowed == null ? null : Choice.ALLOW_ID,
                        literal == null ? null : Choice.LITERAL_IDS,
                        strict == null ? null : Choice.STRICT_IDS)
                .filter(Objects::nonNull);
    }

    /**
     * Returns the given rule, changed by these options. Either form of {@code --literal-ids} also drops the ids
     * that the rule allowed.
     */
    IdRule over(IdRule other) {
        return new IdRule(
                requireNonNullElse(literal, other.literal()),
                requireNonNullElse(strict, other.strict()),
                new TreeSet<>(requireNonNullElse(allowed, literal == null ? other.allowed() : List.<String>of())));
    }
}
