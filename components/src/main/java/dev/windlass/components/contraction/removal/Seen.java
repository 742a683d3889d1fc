package dev.windlass.components.contraction.removal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Matches the distinct links whose sightings all lie from one time up to, but not including, another.
 *
 * @param others whether it is for all kinds but those listed
 */
public record Seen(long from, long to, List<String> kinds, boolean others) {
    /** A null kind stands for all. */
    public static Seen of(long from, long to, @Nullable String kind) {
        return new Seen(from, to, kind == null ? List.of() : List.of(kind), kind == null);
    }

    boolean covers(long firstTime, long lastTime) {
        return from <= firstTime && lastTime < to;
    }

    boolean isFor(byte[] kind) {
        return kinds.isEmpty() ? others : others != kinds.contains(new String(kind, UTF_8));
    }
}
