package dev.windlass.client;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What was {@linkplain Near near} an account in the last window that ends by some time, as counts.
 *
 * @param status 404 if that window is not published, and 410 if it is no longer kept. Only {@code account} is set then. Otherwise it is null.
 * @param reached how many accounts the search took, which is 0 if the account was unseen
 */
public record PastNear(
        String account,
        @Nullable Integer status,
        long window,
        long asOf,
        int reached,
        boolean complete,
        Map<String, List<Integer>> tags) {
    public PastNear {
        tags = Objects.requireNonNullElse(tags, Map.of());
    }
}
