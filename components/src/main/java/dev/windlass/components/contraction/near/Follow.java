package dev.windlass.components.contraction.near;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.components.link.LinkRows;
import java.util.List;

/**
 * Which links a search follows.
 *
 * @param kinds the kinds to follow, or an empty list for all. The empty string stands for links without a kind.
 * @param maxDegree an account with more neighbours by those links is <em>busy</em>, and the search does not go on from it
 * @param onlyBinding whether to leave out the links that do not bind, that is, do not make rings
 */
public record Follow(List<String> kinds, int maxDegree, boolean onlyBinding) {
    public static final int MAX_KINDS = 64;

    /** The {@code maxDegree} of a search that goes on from every account, however many neighbours it has. */
    public static final int ANY_DEGREE = Integer.MAX_VALUE;

    /** Follows exactly the links that make rings. */
    public static final Follow BINDING = new Follow(List.of(), ANY_DEGREE, true);

    /** Throws {@link IllegalArgumentException} for kinds that are too many or too long. */
    public Follow {
        kinds = kinds.stream().distinct().toList();
        if (kinds.size() > MAX_KINDS) {
            throw new IllegalArgumentException("A search follows at most " + MAX_KINDS + " kinds, or else all");
        }
        if (kinds.stream().anyMatch(kind -> kind.getBytes(UTF_8).length > LinkRows.MAX_KIND_BYTES)) {
            throw new IllegalArgumentException("A kind has at most " + LinkRows.MAX_KIND_BYTES + " bytes");
        }
    }

    /** Follows links whether they bind or not. */
    public Follow(List<String> kinds, int maxDegree) {
        this(kinds, maxDegree, false);
    }
}
