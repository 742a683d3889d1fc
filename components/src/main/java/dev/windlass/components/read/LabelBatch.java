package dev.windlass.components.read;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The answer to many callers' lookups. A partition that no node answers for fails only those that need it.
 *
 * @param found what it says of an {@code unanswered} account means nothing
 * @param failure why there are such accounts, or null if there are none
 * @param longestBytes the most that one account's label and tags take
 */
public record LabelBatch(
        TaggedLabels found, BitSet unanswered, @Nullable RuntimeException failure, int longestBytes) {
    /** Returns why any of the accounts from one place up to another has no answer, or null if all have one. */
    public @Nullable RuntimeException failureIn(int from, int to) {
        int first = failure == null ? -1 : unanswered.nextSetBit(from);
        return first >= 0 && first < to ? failure : null;
    }
}
