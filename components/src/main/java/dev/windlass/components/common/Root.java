package dev.windlass.components.common;

import dev.windlass.components.link.AccountId;
import java.util.Map;

/** The account that stands for a component. */
public record Root(long address, AccountId label, long size, Map<String, Long> tags) {}
