package dev.windlass.server.endpoints;

import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.endpoints.Routes.post;
import static dev.windlass.server.http.Access.ADMIN;

import dev.windlass.server.http.Call;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.server.input.JsonValues;
import dev.windlass.server.security.Revocations;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** The calls by which an export carries the {@link Revocations} of first tokens to the cluster that loads it. */
public record MovedTokens(Backend backend) {
    private static final String FIRST = "first_tokens";
    private static final String REVOKED = "revoked_tokens";

    public List<Route> routes(Lanes lanes) {
        return List.of(
                get("/v1/export/tokens", ADMIN, lanes.lists(), this::list),
                post("/v1/load/tokens", ADMIN, lanes.lists(), this::load)
                        .taking("tokens")
                        .withBody());
    }

    private void list(Call call, Reply reply) throws InterruptedException {
        reply.json(Map.of(
                FIRST,
                backend.revocations().firstTokens(),
                REVOKED,
                backend.revocations().save()));
    }

    private void load(Call call, Reply reply) throws InterruptedException {
        AtomicReference<List<String>> first = new AtomicReference<>();
        AtomicReference<List<String>> revoked = new AtomicReference<>(List.of());
        call.jsonFields(Map.of(
                FIRST, array -> first.set(texts(FIRST, array)), REVOKED, array -> revoked.set(texts(REVOKED, array))));
        boolean keepsTokens = call.parameter("tokens", BackupParts::checkKeep).isPresent();
        backend.revocations().load(call.user(), first.get(), List.copyOf(revoked.get()), keepsTokens);
        reply.json(Map.of());
    }

    private static List<String> texts(String name, JsonParser array) {
        if (array.currentToken() != JsonToken.START_ARRAY) {
            throw new IllegalArgumentException(name + " must be an array");
        }
        List<String> texts = new ArrayList<>();
        while (array.nextToken() != JsonToken.END_ARRAY) {
            texts.add(JsonValues.text(name, array));
            Revocations.requireFew(texts);
        }
        return texts;
    }
}
