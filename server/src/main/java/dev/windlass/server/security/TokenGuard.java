package dev.windlass.server.security;

import dev.windlass.server.http.Access;
import dev.windlass.server.http.Guard;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.User;
import dev.windlass.server.security.AuditLog.Kind;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Lets in the requests whose bearer token has the role that their route needs, and audits them. */
record TokenGuard(KnownTokens tokens, Function<Kind, AuditLog> audit, InstantSource clock) implements Guard {
    private static final String SCHEME = "Bearer ";

    /**
     * The most of a change's body that the audit log records. It is enough for a whole list of usual ids, since the record is of no
     * use without its accounts.
     */
    private static final int MAX_CHANGE_CHARS = 512 << 10;

    @Override
    public Visit admit(Arrival arrival) throws InterruptedException {
        Optional<Token> found = identify(arrival.authorization());
        if (found.isEmpty()) {
            throw refusal(
                    arrival,
                    null,
                    401,
                    arrival.authorization() == null
                            ? "This cluster needs a token, in the header Authorization: Bearer, or in WINDLASS_TOKEN"
                            : "The token is not known, or has been revoked");
        }
        Token token = found.get();
        if (token.hasExpired(clock.millis())) {
            throw refusal(arrival, token, 401, expiryOf(token));
        }
        List<Role> roles = Role.allowedFor(arrival.access());
        if (Collections.disjoint(roles, token.roles())) {
            throw refusal(
                    arrival,
                    token,
                    403,
                    "This call needs the role %s, which %s lacks"
                            .formatted(
                                    roles.stream().map(Role::toString).collect(Collectors.joining(" or ")),
                                    token.name()));
        }
        Optional<Kind> kind = kindOf(arrival);
        if (roles.equals(List.of(Role.READ)) && audit.apply(kind.orElseThrow()).isFullFor(token)) {
            throw new Problem(
                    503,
                    "This node's audit log '%s' has reached --audit-size, and %s has had its part of it for today"
                            .formatted(kind.orElseThrow().word(), token.name()));
        }
        if (kind.equals(Optional.of(Kind.ADMIN))) {
            announceChange(new AuditLine(arrival, token, null));
        }
        return new Watched(arrival, token, kind);
    }

    /**
     * Only reads and batches with a known token are let in without waiting. Unknown tokens wait for the voters, and
     * refusals and changes wait for the audit log.
     */
    @Override
    public boolean admitsAtOnce(Arrival arrival) {
        return (arrival.access() == Access.READ || arrival.access() == Access.INGEST)
                && hashOf(arrival.authorization())
                        .flatMap(tokens::findAtOnce)
                        .filter(token -> allows(token, arrival))
                        .isPresent();
    }

    /** Behaves like the interface's default method, but looks the token up only once. */
    @Override
    public @Nullable Visit tryAdmit(Arrival arrival) {
        if (arrival.access() != Access.READ && arrival.access() != Access.INGEST) {
            return null;
        }
        return hashOf(arrival.authorization())
                .flatMap(tokens::findAtOnce)
                .filter(token -> allows(token, arrival)
                        && !(arrival.access() == Access.READ
                                && audit.apply(Kind.READ).isFullFor(token)))
                .map(token -> new Watched(arrival, token, kindOf(arrival)))
                .orElse(null);
    }

    @Override
    public boolean isStranger(Arrival arrival) {
        return hashOf(arrival.authorization())
                .flatMap(tokens::findLastKnown)
                .filter(token -> allows(token, arrival))
                .isEmpty();
    }

    @Override
    public boolean knows(@Nullable String authorization) {
        return hashOf(authorization)
                .flatMap(tokens::findLastKnown)
                .filter(token -> !token.hasExpired(clock.millis()))
                .isPresent();
    }

    /** Checks an unknown token again in the background, but only for a batch: windows wait for no other call. */
    @Override
    public void ifTokenIsNew(Arrival arrival, Runnable task) {
        if (arrival.access() == Access.INGEST && hashOf(arrival.authorization()).isPresent()) {
            tokens.onceFresh(() -> {
                if (!isStranger(arrival)) {
                    task.run();
                }
            });
        }
    }

    private boolean allows(Token token, Arrival arrival) {
        return !token.hasExpired(clock.millis())
                && !Collections.disjoint(Role.allowedFor(arrival.access()), token.roles());
    }

    private static Optional<Kind> kindOf(Arrival arrival) {
        return switch (arrival.access()) {
            case PUBLIC, ANY_ROLE -> Optional.empty();
            case READ, READ_OR_ADMIN -> Optional.of(Kind.READ);
            case INGEST, INGEST_OR_ADMIN -> Optional.of(Kind.INGEST);
            case OWN_LISTS, ADMIN -> Optional.of(arrival.changesNothing() ? Kind.READ : Kind.ADMIN);
        };
    }

    /** Logs a change before it is made, so that it leaves a trace even if the node dies before it replies. */
    private void announceChange(AuditLine line) {
        AuditLog log = audit.apply(Kind.ADMIN);
        if (line.call().access() == Access.ADMIN) {
            // An admin's call goes on even if it cannot be logged, or a full disk would keep a leaked token from being
            // revoked.
            log.record(line);
        } else if (!log.tryRecord(line)) {
            throw new Problem(503, "This node cannot write its audit log, so it changes no watchlist");
        }
    }

    private Problem refusal(Arrival arrival, @Nullable Token token, int status, String detail) {
        audit.apply(Kind.REFUSED).record(new AuditLine(arrival, token, status));
        return new Problem(status, detail);
    }

    private static String expiryOf(Token token) {
        return "The token %s expired at %s"
                .formatted(token.name(), Instant.ofEpochMilli(Objects.requireNonNull(token.expiresAt())));
    }

    private Optional<Token> identify(@Nullable String authorization) throws InterruptedException {
        Optional<String> hash = hashOf(authorization);
        return hash.isPresent() ? tokens.find(hash.get()) : Optional.empty();
    }

    private static Optional<String> hashOf(@Nullable String authorization) {
        if (authorization == null || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            return Optional.empty();
        }
        String secret = authorization.substring(SCHEME.length()).strip();
        return Secrets.isWellFormed(secret) ? Optional.of(Secrets.hash(secret)) : Optional.empty();
    }

    private final class Watched implements Visit {
        private final Arrival arrival;
        private final Token token;
        private byte @Nullable [] jsonBody;

        /** The log in which this call's outcome has yet to be recorded, if any. */
        private Optional<Kind> owed;

        private AuditLog.@Nullable Group prepared;
        private int successStatus = 200;
        private int lookups;

        Watched(Arrival arrival, Token token, Optional<Kind> kind) {
            this.arrival = arrival;
            this.token = token;
            this.owed = kind;
        }

        @Override
        public User user() {
            return new User(token.name(), token.roles().contains(Role.ADMIN), token.sha256());
        }

        @Override
        public boolean tryReading() {
            AuditLog log = audit.apply(Kind.READ);
            boolean may = user().isAdmin() || (token.roles().contains(Role.READ) && !log.isFullFor(token));
            return may && log.tryRecord(lineFor(Kind.READ, 200));
        }

        @Override
        public void afterBody() {
            requireValidToken();
        }

        @Override
        public void onJsonBody(byte[] body) {
            jsonBody = body;
            if (owed.equals(Optional.of(Kind.ADMIN))) {
                announceChange(lineFor(Kind.ADMIN, null));
            }
        }

        @Override
        public void onLookups(int count, Supplier<byte[]> json) {
            lookups = count;
            jsonBody = audit.apply(Kind.READ).countsOnly() ? null : json.get();
        }

        @Override
        public void prepareSending() {
            if (arrival.access().isRead() && owed.isPresent()) {
                try {
                    requireValidToken();
                    prepared = audit.apply(Kind.READ).add(lineFor(Kind.READ, 200));
                } catch (Problem _) {
                    // Ignored here: the problem is thrown again just before the reply is sent.
                }
            }
        }

        @Override
        public void noteStatus(int status) {
            successStatus = status;
        }

        @Override
        public void beforeSending() {
            // Check the token again before each part of a read, since streams and waits can outlast its revocation. A
            // change that has been made must not be answered with a refusal.
            if (arrival.changesNothing() && prepared == null) {
                requireValidToken();
            }
            if (!arrival.access().isRead() || owed.isEmpty()) {
                recordOutcome(successStatus);
                return;
            }
            owed = Optional.empty();
            AuditLog log = audit.apply(Kind.READ);
            if (!log.write(prepared != null ? prepared : log.add(lineFor(Kind.READ, 200)))) {
                throw new Problem(503, "This node cannot write its audit log, so it answers no reads");
            }
        }

        @Override
        public void onFailure(@Nullable Integer status) {
            recordOutcome(status);
            if (Objects.equals(status, 403)) {
                audit.apply(Kind.REFUSED).record(lineFor(Kind.REFUSED, status));
            }
        }

        private void requireValidToken() {
            if (!tokens.isStillValid(token)) {
                throw new Problem(401, "The token has been revoked");
            }
            if (token.hasExpired(clock.millis())) {
                throw new Problem(401, expiryOf(token));
            }
        }

        private void recordOutcome(@Nullable Integer status) {
            owed.ifPresent(kind -> audit.apply(kind).record(lineFor(kind, status)));
            owed = Optional.empty();
        }

        private AuditLine lineFor(Kind kind, @Nullable Integer status) {
            int maxChars = kind == Kind.ADMIN || lookups > 0 ? MAX_CHANGE_CHARS : AuditLine.MAX_TEXT_CHARS;
            return new AuditLine(arrival, token, status, jsonBody, maxChars, Math.max(1, lookups));
        }
    }
}
