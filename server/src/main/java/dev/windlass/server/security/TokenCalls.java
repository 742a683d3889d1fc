package dev.windlass.server.security;

import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.User;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The calls that list, create and revoke tokens. */
record TokenCalls(TokenRegister register, KnownTokens known) {
    record Listed(String name, List<Role> roles, long createdAt) {}

    void list(Reply reply) throws InterruptedException {
        List<Listed> tokens = register.read().tokens().stream()
                .map(token -> new Listed(token.name(), token.roles(), token.createdAt()))
                .toList();
        reply.json(Map.of("tokens", tokens));
    }

    void create(Call call, Reply reply) throws InterruptedException {
        String name = call.argument(User::checkName);
        List<Role> roles = call.requiredParameter(
                "roles", text -> Stream.of(text.split(",", -1)).map(Role::parse).toList());
        String secret = Secrets.create();
        Token token = new Token(name, roles, System.currentTimeMillis(), Secrets.hash(secret));
        register.update(list -> list.with(token));
        // After this long, no node refuses the token on the word of a copy from before it was made.
        Thread.sleep(KnownTokens.FRESH);
        reply.json(Map.of("name", name, "roles", token.roles(), "token", secret));
    }

    void revoke(Call call, Reply reply) throws InterruptedException {
        String name = call.argument(User::checkName);
        Token token = register.read().named(name).orElseThrow(() -> new Problem(404, "No token is named " + name));
        register.update(list -> list.without(token));
        known.refresh();
        reply.json(Map.of("name", name, "holds_everywhere_in_ms", KnownTokens.MAX_AGE.toMillis()));
    }
}
