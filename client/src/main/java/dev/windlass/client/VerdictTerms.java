package dev.windlass.client;

import java.util.List;
import java.util.Objects;

/**
 * What decided the verdict on a batch that had a {@link Turn}.
 *
 * @param from earlier links were late, or were restamped to this time
 * @param until links from this time on were too far ahead
 * @param allRead whether every link was well formed
 * @param deniedAccounts those entries of the deny-list that the batch met, each as a
 *     {@linkplain java.util.UUID#nameUUIDFromBytes UUID} of its UTF-8
 * @param placeholders the indexes of the links that named a placeholder id, such as {@code null}
 */
public record VerdictTerms(
        long from,
        long until,
        boolean allRead,
        List<String> deniedAccounts,
        List<String> deniedPrefixes,
        List<Integer> placeholders) {
    /** The cluster leaves out an empty list. */
    public VerdictTerms {
        deniedAccounts = Objects.requireNonNullElse(deniedAccounts, List.of());
        deniedPrefixes = Objects.requireNonNullElse(deniedPrefixes, List.of());
        placeholders = Objects.requireNonNullElse(placeholders, List.of());
    }
}
