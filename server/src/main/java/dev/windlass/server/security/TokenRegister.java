package dev.windlass.server.security;

import dev.windlass.engine.Requester;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.server.http.Problem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.UnaryOperator;

/** The cluster's one {@link TokenList}, in its metadata. A call that the voters do not answer throws a 503. */
record TokenRegister(Metadata metadata) {
    private static final String KEY = "server.tokens";
    private static final int MAX_ATTEMPTS = 10;

    TokenList read() throws InterruptedException {
        return decode(await(metadata.read(KEY)));
    }

    /** Applies a change, which must do nothing the second time: a write that fails may still have happened. */
    void update(UnaryOperator<TokenList> change) throws InterruptedException {
        for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
            Optional<Metadata.Versioned> stored = await(metadata.read(KEY));
            TokenList before = decode(stored);
            TokenList after = change.apply(before);
            if (after.equals(before)) {
                return;
            }
            Requester.requireCurrentWaiting();
            int version = stored.map(Metadata.Versioned::version).orElse(Metadata.ABSENT);
            if (await(metadata.compareAndSet(KEY, version, after.toJson()).exceptionally(_ -> false))) {
                return;
            }
        }
        throw new Problem(503, "The change to the tokens could not be confirmed");
    }

    private static TokenList decode(Optional<Metadata.Versioned> stored) {
        try {
            return stored.isEmpty()
                    ? TokenList.of(List.of())
                    : TokenList.fromJson(stored.get().value(), "The cluster's list of tokens");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static <T> T await(CompletableFuture<T> answer) throws InterruptedException {
        try {
            return answer.get();
        } catch (ExecutionException _) {
            throw new Problem(503, "This node cannot reach the voters, which keep the tokens");
        }
    }
}
