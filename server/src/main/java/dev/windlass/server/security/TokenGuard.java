package dev.windlass.server.security;

import dev.windlass.server.http.Access;
import dev.windlass.server.http.Guard;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.User;
import dev.windlass.server.security.AuditLog.Trail;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Lets in the requests whose bearer token has the role that their route needs, and audits them. */
record TokenGuard(KnownTokens tokens, AuditLog audit) implements Guard {
    private static final String SCHEME = "Bearer ";

    @Override
    public Visit admit(Arrival arrival) throws InterruptedException {
        Optional<Token> found = identify(arrival.authorization());
        if (found.isEmpty()) {
            audit.record(Trail.REFUSED, arrival, null, null, 401);
            throw new Problem(
                    401,
                    arrival.authorization() == null
                            ? "This cluster needs a token, in the header Authorization: Bearer, or in WINDLASS_TOKEN"
                            : "The token is not known, or has been revoked");
        }
        Token token = found.get();
        Optional<Role> role = Role.neededFor(arrival.access());
        if (role.isPresent() && !token.roles().contains(role.get())) {
            audit.record(Trail.REFUSED, arrival, token, null, 403);
            throw new Problem(403, "This call needs the role %s, which %s lacks".formatted(role.get(), token.name()));
        }
        if (arrival.access() == Access.ADMIN) {
            // A change must leave a trace also if the node dies before it replies.
            audit.record(Trail.ADMIN, arrival, token, null, null);
        }
        return new Watched(arrival, token);
    }

    private Optional<Token> identify(@Nullable String authorization) throws InterruptedException {
        if (authorization == null || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            return Optional.empty();
        }
        String secret = authorization.substring(SCHEME.length()).strip();
        return Secrets.isWellFormed(secret) ? tokens.find(Secrets.hash(secret)) : Optional.empty();
    }

    private final class Watched implements Visit {
        private final Arrival arrival;
        private final Token token;
        private byte @Nullable [] jsonBody;
        private boolean recorded;

        Watched(Arrival arrival, Token token) {
            this.arrival = arrival;
            this.token = token;
        }

        @Override
        public User user() {
            return new User(token.name(), token.roles().contains(Role.ADMIN));
        }

        @Override
        public void onJsonBody(byte[] body) {
            jsonBody = body;
        }

        @Override
        public void beforeSending() {
            // Streams and waits outlast a revocation. A change that has been made must not be answered with a refusal.
            if (arrival.changesNothing() && !tokens.isStillValid(token)) {
                throw new Problem(401, "The token has been revoked");
            }
            // Ingest and administration go on, or a full disk would keep a leaked token from being revoked.
            if (!recordOnce(200) && arrival.access() == Access.READ) {
                throw new Problem(503, "This node cannot write its audit log, so it answers no reads");
            }
        }

        @Override
        public void onFailure(@Nullable Integer status) {
            recordOnce(status);
            if (Objects.equals(status, 403)) {
                audit.record(Trail.REFUSED, arrival, token, jsonBody, status);
            }
        }

        private boolean recordOnce(@Nullable Integer status) {
            recorded = recorded
                    || switch (arrival.access()) {
                        case PUBLIC, ANY_ROLE -> true;
                        case READ -> audit.record(Trail.READ, arrival, token, jsonBody, status);
                        case INGEST -> audit.record(Trail.INGEST, arrival, token, jsonBody, status);
                        case ADMIN -> audit.record(Trail.ADMIN, arrival, token, jsonBody, status);
                    };
            return recorded;
        }
    }
}
