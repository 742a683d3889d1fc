package dev.windlass.client;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A stored link that a {@link Search} has followed.
 *
 * @param time its first sighting, in milliseconds since 1970
 * @param binds false if its kind or a cap keeps it from putting its accounts into one ring
 */
public record FoundLink(
        String src, String dst, long time, @Nullable String kind, Boolean binds) {
    /** A node leaves {@code binds} out where it is true. */
    public FoundLink {
        binds = Objects.requireNonNullElse(binds, true);
    }
}
