package dev.windlass.client;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An account as it was in the last window that ends by a given time. An account that did not exist then has a null label and the
 * size 0.
 *
 * @param status null on success. It is 404 if that window is not published, and 410 if it is no longer kept, and only
 *     {@code account} is set then.
 * @param full whether the id had exceeded its cap by then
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
