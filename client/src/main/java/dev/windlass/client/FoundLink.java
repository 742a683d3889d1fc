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
    /** A server omits {@code binds} from its reply when it is true, so null means true. */
    public FoundLink {
        binds = Objects.requireNonNullElse(binds, true);
    }
}
