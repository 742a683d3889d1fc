package dev.windlass.client;

import org.jspecify.annotations.Nullable;

/** How many links one entry of the deny-list has denied. The entry is either an account or a prefix, and the other is null. */
public record DeniedLinks(
        @Nullable String account, @Nullable String prefix, long links) {}
