package dev.windlass.components.read;

import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * The answer to a lookup.
 *
 * @param tags for each account, how many accounts of its component have each tag, without the zeros
 * @param full the places of the accounts that have more neighbours than their caps allow
 */
public record TaggedLabels(Labels labels, List<Map<String, Long>> tags, BitSet full) {
    /** For an export, which does not tell which accounts are full. */
    public TaggedLabels(Labels labels, List<Map<String, Long>> tags) {
        this(labels, tags, new BitSet(0));
    }
}
