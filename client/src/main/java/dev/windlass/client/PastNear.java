package dev.windlass.client;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Counts of what was {@linkplain Near near} an account, in the last window that ends by a given time.
 *
 * @param status null on success. It is 404 if that window is not published, and 410 if it is no longer kept, and only
 *     {@code account} is set then.
 * @param reached how many accounts the search found, which is 0 if the account did not exist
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
