package dev.windlass.client;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Manages a secured cluster's tokens. Each call needs the role {@code admin}. */
public final class Tokens {
    /** The longest that a revocation takes to hold on every node. */
    private static final Duration LONGEST_REVOCATION = Duration.ofSeconds(30);

    private record Listing(List<Token> tokens) {}

    private record Creation(String token) {}

    private record Revocation(long holdsEverywhereInMs) {}

    private final Transport transport;

    Tokens(Transport transport) {
        this.transport = transport;
    }

    public List<Token> list() {
        return transport.json(Call.get("/v1/tokens"), Listing.class).tokens();
    }

    /**
     * Returns the secret of a new token. A name that is taken is a 409, also if an attempt whose reply was lost has taken
     * it: revoke that token, and create it again.
     */
    public String create(String name, List<String> roles) {
        return create(name, roles, null);
    }

    /** Like {@link #create(String, List)}, for a token that expires after a time, unless that is null. */
    public String create(String name, List<String> roles, @Nullable Duration ttl) {
        Call call = Call.postJson("/v1/tokens/" + Call.escape(name), Map.of())
                .with("roles", String.join(",", roles))
                .with("ttl", ttl == null ? null : ttl.toMillis() + "ms");
        return transport.json(call, Creation.class).token();
    }

    /** Returns how long some node may still accept the token. A name that was unknown or revoked before this call is a 404. */
    public Duration revoke(String name) {
        // Check first that the token exists. A retry finds no token if an attempt whose reply was lost has revoked it,
        // and only this check tells that from a wrong name.
        boolean existed = list().stream().anyMatch(token -> token.name().equals(name));
        Call call = Call.postJson("/v1/tokens/" + Call.escape(name) + "/revoke", Map.of());
        try {
            return Duration.ofMillis(transport.json(call, Revocation.class).holdsEverywhereInMs());
        } catch (WindlassException e) {
            if (existed && e.status() == 404) {
                return LONGEST_REVOCATION;
            }
            throw e;
        }
    }
}
