package dev.windlass.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A token of a secured cluster, without its secret.
 *
 * @param roles some of {@code read}, {@code ingest} and {@code admin}
 * @param createdAt milliseconds since 1970
 * @param expiresAt from when it is refused, or null for never
 */
public record Token(
        String name,
        List<String> roles,
        long createdAt,
        @Nullable Long expiresAt) {}
