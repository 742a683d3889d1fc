package dev.windlass.components.contraction.removal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A retraction's range of time. It matches the distinct links whose sightings all lie from {@code from} up to, but not
 * including, {@code to}.
 *
 * @param others whether it is for all kinds except {@code kinds}, instead of for those
 */
public record Seen(long from, long to, List<String> kinds, boolean others) {
    /** Returns a range for one kind of link, or for all kinds if {@code kind} is null. */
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
