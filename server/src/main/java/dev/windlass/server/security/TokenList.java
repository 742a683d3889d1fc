package dev.windlass.server.security;

import static java.util.function.Predicate.not;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.User;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * The tokens that are not revoked, as the metadata holds them. A node's file of first tokens has the same form.
 *
 * @param adopted the hashes of first tokens that no start of a node may bring in: those ever taken in, so that a revoked
 *     one does not come back, and those that were replaced. A node's file has only the latter. A cluster's list starts with
 *     those that it began with, one for each role.
 * @param foreign those of {@code adopted} that only a restore has brought, and that so have never worked in this cluster. Release
 *     0.5.0 drops the field, which at worst makes a restore revoke more.
 * @param inherited the hashes of the first tokens of the clusters from whose backups or exports this one got its data
 */
record TokenList(
        int format,
        List<Token> tokens,
        List<String> adopted,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> foreign,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> inherited) {
    static final int MAX_TOKENS = 1_000;

    /** Format 1 had no expiry, and a release that ignored it would accept a token for ever. */
    private static final int FORMAT = 2;

    private static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    static TokenList of(List<Token> tokens) {
        return new TokenList(FORMAT, tokens, List.of(), List.of(), List.of());
    }

    static TokenList read(Path file) throws IOException {
        return fromJson(Files.readAllBytes(file), file.toString());
    }

    static TokenList fromJson(byte[] json, String source) throws IOException {
        try {
            JsonNode tree = JSON.readTree(json);
            int format = tree.required("format").asInt();
            if (format > FORMAT) {
                throw new IOException("%s has format %d, and this release reads format %d: use a newer Windlass"
                        .formatted(source, format, FORMAT));
            }
            return JSON.treeToValue(tree, TokenList.class);
        } catch (JacksonException e) {
            throw new IOException(source + " is damaged: " + e.getOriginalMessage(), e);
        }
    }

    byte[] toJson() {
        return JSON.writeValueAsBytes(this);
    }

    Optional<Token> named(String name) {
        return tokens.stream().filter(token -> token.name().equals(name)).findAny();
    }

    TokenList with(Token token) {
        if (tokens.contains(token)) {
            return this;
        }
        // An expired token is kept, to tell its holder why it is refused, until its name or its slot is needed.
        List<Token> kept = tokens.stream()
                .filter(old -> !old.hasExpired(token.createdAt())
                        || (!old.name().equals(token.name()) && tokens.size() < MAX_TOKENS))
                .toList();
        if (kept.stream().anyMatch(old -> old.name().equals(token.name()))) {
            throw new Problem(409, "There is a token named " + token.name() + ". Revoke it, or choose another name");
        }
        if (kept.size() >= MAX_TOKENS) {
            throw new Problem(409, "A cluster holds at most " + MAX_TOKENS + " tokens");
        }
        return new TokenList(FORMAT, plus(kept, token), adopted, foreign, inherited);
    }

    /**
     * Adds a token, unless its maker's own token has been revoked. The maker's node may not have heard of that yet,
     * and the new token would outlast the revocation.
     */
    TokenList withOneMadeBy(User maker, Token token) {
        if (!holds(String.valueOf(maker.tokenHash()))) {
            throw new Problem(403, "This token has been revoked");
        }
        return with(token);
    }

    TokenList without(Token token, long nowMillis) {
        List<Token> rest = others(token.name());
        if (!tokens.contains(token)) {
            return this;
        }
        if (rest.stream().noneMatch(other -> other.roles().contains(Role.ADMIN) && !other.hasExpired(nowMillis))) {
            throw new Problem(409, token.name() + " is the last token with the role admin. Create another first");
        }
        return new TokenList(FORMAT, rest, adopted, foreign, inherited);
    }

    /**
     * Adds the first tokens (those from the cluster's credentials) that are new. Each replaces the token of the
     * same name, which is how a lost one is replaced.
     */
    TokenList adopting(TokenList first) {
        TokenList list = this;
        for (Token token : first.tokens) {
            if (!adopted.contains(token.sha256())) {
                list = new TokenList(
                        FORMAT,
                        plus(list.others(token.name()), token),
                        plus(list.adopted, token.sha256()),
                        foreign,
                        inherited);
            }
        }
        return list.barring(first.adopted.stream());
    }

    /** Returns these first tokens with the hashes of the earlier ones that they replace, which some host may still bring. */
    TokenList replacing(TokenList earlier) {
        return barring(
                Stream.concat(earlier.adopted.stream(), earlier.tokens.stream().map(Token::sha256))
                        .filter(hash -> !holds(hash)));
    }

    /**
     * Returns the hashes of the first tokens (those from the cluster's credentials) that have been revoked or
     * replaced.
     */
    List<String> revokedFirst() {
        return adopted.stream().filter(hash -> !holds(hash)).toList();
    }

    /** Revokes first tokens by their hashes, also those that no node has brought yet. */
    TokenList withoutFirst(List<String> hashes) {
        List<Token> rest = tokens.stream()
                .filter(token -> !hashes.contains(token.sha256()))
                .toList();
        List<String> neverHere = Stream.concat(foreign.stream(), hashes.stream().filter(not(adopted::contains)))
                .toList();
        return new TokenList(FORMAT, rest, adopted, neverHere, inherited).barring(hashes.stream());
    }

    /**
     * Revokes all tokens that a revoked first token among {@code hashes} may have created, which is every token
     * that did not come with the credentials. Only the first admin token can create any, so nothing is revoked
     * while the cluster still has its original one, and that is not among {@code hashes}.
     */
    TokenList withoutOffspringOf(List<String> hashes, @Nullable String spared) {
        Predicate<Token> isFirst = token -> adopted.contains(token.sha256());
        List<String> original = adopted.stream().limit(Role.values().length).toList();
        boolean isSound = hashes.stream().noneMatch(this::isOwn)
                || tokens.stream()
                        .filter(token -> original.contains(token.sha256()))
                        .anyMatch(token -> token.roles().contains(Role.ADMIN) && !hashes.contains(token.sha256()));
        return isSound
                ? this
                : new TokenList(
                        FORMAT,
                        tokens.stream()
                                .filter(isFirst.or(token -> token.name().equals(spared)))
                                .toList(),
                        adopted,
                        foreign,
                        inherited);
    }

    TokenList inheriting(List<String> hashes) {
        List<String> all =
                Stream.concat(inherited.stream(), hashes.stream()).distinct().toList();
        return all.equals(inherited) ? this : new TokenList(FORMAT, tokens, adopted, foreign, all);
    }

    /** Tells whether a first token has ever come with this cluster's own credentials. */
    boolean isOwn(String hash) {
        return adopted.contains(hash) && !foreign.contains(hash);
    }

    private TokenList barring(Stream<String> hashes) {
        List<String> barred = Stream.concat(adopted.stream(), hashes).distinct().toList();
        return barred.equals(adopted) ? this : new TokenList(FORMAT, tokens, barred, foreign, inherited);
    }

    boolean holds(String hash) {
        return tokens.stream().anyMatch(token -> token.sha256().equals(hash));
    }

    private List<Token> others(String name) {
        return tokens.stream().filter(token -> !token.name().equals(name)).toList();
    }

    private static <T> List<T> plus(List<T> list, T last) {
        return Stream.concat(list.stream(), Stream.of(last)).toList();
    }
}
