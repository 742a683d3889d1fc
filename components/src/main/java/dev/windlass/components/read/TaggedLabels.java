package dev.windlass.components.read;

import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * The answer to a lookup.
 *
 * @param tags for each account, how many accounts of its ring have each tag. Counts of 0 are left out.
 * @param full the indices of the accounts that have had more neighbours than their caps allow
 */
public record TaggedLabels(Labels labels, List<Map<String, Long>> tags, BitSet full) {
    /** Creates an answer in which no account is marked as full. Exports use it, since they do not report that. */
    public TaggedLabels(Labels labels, List<Map<String, Long>> tags) {
        this(labels, tags, new BitSet(0));
    }
}
