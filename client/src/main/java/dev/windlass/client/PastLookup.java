package dev.windlass.client;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An account as the last window that ends by some time shows it. An account that was unseen then has a null label and the size 0.
 *
 * @param status 404 if that window is not published, and 410 if it is no longer kept. Only {@code account} is set then. Otherwise it is null.
 * @param full whether the id had passed its cap by then
 */
public record PastLookup(
        String account,
        @Nullable Integer status,
        long window,
        long asOf,
        @Nullable String label,
        long size,
        Map<String, Long> tags,
        boolean full) {
    public PastLookup {
        tags = Objects.requireNonNullElse(tags, Map.of());
    }

    /** {@code before} is in milliseconds since 1970. */
    public record Query(String account, long before) {}
}
