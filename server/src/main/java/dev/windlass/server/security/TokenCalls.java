package dev.windlass.server.security;

import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.User;
import dev.windlass.text.Durations;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The calls that list, create and revoke tokens. */
record TokenCalls(TokenRegister register, KnownTokens known) {
    private static final Duration MAX_TTL = Duration.ofDays(3_650);

    record Listed(
            String name,
            List<Role> roles,
            long createdAt,
            @Nullable Long expiresAt) {}

    record Created(String name, List<Role> roles, @Nullable Long expiresAt, String token) {}

    void list(Reply reply) throws InterruptedException {
        List<Listed> tokens = register.read().tokens().stream()
                .map(token -> new Listed(token.name(), token.roles(), token.createdAt(), token.expiresAt()))
                .toList();
        reply.json(Map.of("tokens", tokens));
    }

    void create(Call call, Reply reply) throws InterruptedException {
        String name = call.argument(User::checkName);
        List<Role> roles = call.requiredParameter(
                "roles", text -> Stream.of(text.split(",", -1)).map(Role::parse).toList());
        String secret = Secrets.create();
        long now = System.currentTimeMillis();
        Long expiresAt = call.parameter("ttl", TokenCalls::parseTtl)
                .map(ttl -> now + ttl.toMillis())
                .orElse(null);
        Token token = new Token(name, roles, now, expiresAt, Secrets.hash(secret));
        register.update(list -> list.withOneMadeBy(call.user(), token));
        // Wait before replying, so that no node refuses the new token because of a copy of the tokens from before it
        // was made.
        Thread.sleep(KnownTokens.FRESH);
        reply.json(new Created(name, token.roles(), expiresAt, secret));
    }

    void revoke(Call call, Reply reply) throws InterruptedException {
        String name = call.argument(User::checkName);
        Token token = register.read().named(name).orElseThrow(() -> new Problem(404, "No token is named " + name));
        register.update(list -> list.without(token, System.currentTimeMillis()));
        known.refresh();
        reply.json(Map.of("name", name, "holds_everywhere_in_ms", KnownTokens.MAX_AGE.toMillis()));
    }

    private static Duration parseTtl(String text) {
        Duration ttl = Durations.parse(text);
        if (ttl.isZero() || ttl.compareTo(MAX_TTL) > 0) {
            throw new IllegalArgumentException("it must be above 0, and at most " + Durations.format(MAX_TTL));
        }
        return ttl;
    }
}
