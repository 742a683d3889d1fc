package dev.windlass.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.client.Retractions.Match;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Finds which of the retractions from {@link Retractions#matchesFrom} concern a link. It compares digests of ids, as the manual
 * defines them. Any thread may use it.
 */
public final class Matches {
    private final Map<Long, List<Match>> byAccount = new HashMap<>();
    private final Map<Long, List<Match>> byPair = new HashMap<>();
    private final Map<Long, List<Match>> byKind = new HashMap<>();
    private final List<Match> ofAllLinks = new ArrayList<>();

    public Matches(List<Match> matches) {
        for (Match match : matches) {
            Map<Long, List<Match>> index = switch (match.by()) {
                case "account" -> byAccount;
                case "pair" -> byPair;
                default -> byKind;
            };
            Long digest = match.digest();
            (digest == null ? ofAllLinks : index.computeIfAbsent(digest, _ -> new ArrayList<>())).add(match);
        }
    }

    /**
     * Returns the retractions that name one of a link's accounts, its pair or its kind, or that apply to all links. The link's time
     * is not checked.
     */
    public Stream<Match> concerning(Link link) {
        long src = digest(link.src());
        long dst = digest(link.dst());
        String kind = Objects.requireNonNullElse(link.kind(), "");
        String pair = Math.min(src, dst) + "," + Math.max(src, dst);
        return Stream.of(
                        byAccount.get(src),
                        byAccount.get(dst),
                        byPair.get(digest(pair)),
                        byPair.get(digest(pair + "," + kind)),
                        byKind.get(digest(kind)),
                        ofAllLinks)
                .filter(Objects::nonNull)
                .flatMap(List::stream);
    }

    private static long digest(String text) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)))
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("Every Java platform has SHA-256", e);
        }
    }
}
