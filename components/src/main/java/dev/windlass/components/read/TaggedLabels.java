package dev.windlass.components.read;

import java.util.List;
import java.util.Map;

/**
 * The answer to a lookup.
 *
 * @param tags for each account, how many accounts of its component have each tag, without the zeros
 */
public record TaggedLabels(Labels labels, List<Map<String, Long>> tags) {}
