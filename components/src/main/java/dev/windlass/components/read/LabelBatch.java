package dev.windlass.components.read;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The answer to many callers' lookups. If no node answers for a partition, only the accounts that need that partition go unanswered.
 *
 * @param found the results. Those of {@code unanswered} accounts are meaningless.
 * @param failure why some accounts are unanswered, or null if none is
 * @param longestBytes the most bytes that one account's label and tags take
 */
public record LabelBatch(
        TaggedLabels found, BitSet unanswered, @Nullable RuntimeException failure, int longestBytes) {
    /** Returns the failure if any account with an index from {@code from} up to {@code to} is unanswered, and otherwise null. */
    public @Nullable RuntimeException failureIn(int from, int to) {
        int first = failure == null ? -1 : unanswered.nextSetBit(from);
        return first >= 0 && first < to ? failure : null;
    }
}
