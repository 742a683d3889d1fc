package dev.windlass.components.common;

import dev.windlass.components.link.AccountId;
import java.util.Map;

/** A component's root: its address, and the component's label, size and counts of tags. */
public record Root(long address, AccountId label, long size, Map<String, Long> tags) {}
