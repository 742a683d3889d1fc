package dev.windlass.server.security;

import dev.windlass.engine.platform.Metadata;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.User;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restore or a move from reviving a revoked <em>first token</em>, one that comes with a cluster's credentials. A new cluster with the
 * old credentials would accept it again. A backup or an export carries the revocations that came before it, but only the operator knows of later
 * ones.
 */
public final class Revocations {
    /** The words for what brings another cluster's data. */
    private record Carrier(String name, String verb, String unlisted) {
        static final Carrier BACKUP = new Carrier("backup", "restore", "A backup of 0.6.0 or earlier");
        static final Carrier EXPORT = new Carrier("export", "ingest", "An export of 0.7.0");
    }

    private final TokenRegister register;
    private final AtomicReference<Long> restoredAtNanos = new AtomicReference<>();

    public Revocations(Metadata metadata) {
        register = new TokenRegister(metadata);
    }

    /** Returns the revoked tokens' hashes. */
    public List<String> save() throws InterruptedException {
        return register.read().revokedFirst();
    }

    /**
     * Returns the hashes of all tokens that have ever come with the credentials of this cluster, or of one whose data it has taken over. A restore
     * uses them to recognise those credentials.
     */
    public List<String> firstTokens() throws InterruptedException {
        TokenList list = register.read();
        return Stream.concat(list.adopted().stream(), list.inherited().stream())
                .distinct()
                .toList();
    }

    /** Remembers the first tokens of the cluster whose data this one takes over, since it may revoke any of them later. */
    public void inherit(List<String> hashes) throws InterruptedException {
        requireWellFormed(hashes);
        register.update(list -> list.inheriting(hashes));
    }

    /**
     * Does for an export all that the steps of a restore do. It is a 503 until no node can still accept a revoked token.
     *
     * @param ofOrigin the hashes of the exporting cluster's first tokens, or null if the export does not list them
     */
    public void load(User caller, @Nullable List<String> ofOrigin, List<String> revoked, boolean keepsTokens)
            throws InterruptedException {
        requireSpared(Carrier.EXPORT, caller, revoked);
        if (!keepsTokens) {
            requireOtherCredentials(Carrier.EXPORT, ofOrigin, revoked);
        }
        TokenList before = register.read();
        // A load that is run again must spare the tokens that were made since.
        if (!before.inherited().containsAll(revoked) || !before.revokedFirst().containsAll(revoked)) {
            restoredAtNanos.set(null);
            restore(caller, revoked);
        }
        inherit(Objects.requireNonNullElse(ofOrigin, List.of()));
        if (revoked.stream().anyMatch(before::isOwn)) {
            restoredAtNanos.compareAndSet(null, System.nanoTime());
            requireInForce(caller, revoked);
        }
    }

    /** Refuses a list of hashes that is longer than any cluster's. */
    public static void requireFew(List<String> hashes) {
        if (hashes.size() > TokenList.MAX_TOKENS) {
            throw Problem.badRequest("A list of first tokens has at most " + TokenList.MAX_TOKENS);
        }
    }

    private static void requireWellFormed(List<String> hashes) {
        requireFew(hashes);
        if (!hashes.stream().allMatch(hash -> hash.matches("[0-9a-f]{64}"))) {
            throw Problem.badRequest("The list of first tokens is damaged");
        }
    }

    /**
     * Refuses a restore if a token from the credentials works here, and the backed-up cluster may have revoked it after the backup.
     * A token that the backup does not list counts too if it has replaced a listed one, since the same replacement may have happened
     * in that cluster.
     *
     * @param ofOriginal the hashes of the backed-up cluster's first tokens, or null if the backup does not list them
     */
    public void requireOtherCredentials(@Nullable List<String> ofOriginal, List<String> revoked)
            throws InterruptedException {
        requireOtherCredentials(Carrier.BACKUP, ofOriginal, revoked);
    }

    private void requireOtherCredentials(Carrier carrier, @Nullable List<String> ofOriginal, List<String> revoked)
            throws InterruptedException {
        TokenList list = register.read();
        List<String> working = list.tokens().stream()
                .filter(token -> list.adopted().contains(token.sha256()) && !revoked.contains(token.sha256()))
                .map(Token::name)
                .toList();
        boolean mayBeSame = ofOriginal == null || ofOriginal.stream().anyMatch(list::isOwn);
        if (mayBeSame && !working.isEmpty()) {
            String cause = ofOriginal == null
                    ? carrier.unlisted
                            + " does not tell whether this cluster has the credentials of its original. If it has"
                    : "This cluster has the credentials of the %s's original. So".formatted(carrier.name);
            throw new Problem(
                    409,
                    ("%s a token that was revoked after the %s would work again. Start a cluster with new credentials. "
                                    + "Or revoke here any of %s that was revoked since, and %s with --keep-tokens")
                            .formatted(cause, carrier.name, String.join(", ", working), carrier.verb));
        }
    }

    /** Refuses a restore that would shut out the one who runs it, and so perhaps every administrator. */
    public void requireSpared(User caller, List<String> hashes) throws InterruptedException {
        requireSpared(Carrier.BACKUP, caller, hashes);
    }

    private void requireSpared(Carrier carrier, User caller, List<String> hashes) throws InterruptedException {
        requireWellFormed(hashes);
        Optional<Token> own = Optional.ofNullable(caller.name()).flatMap(register.read()::named);
        if (own.isPresent() && hashes.contains(own.get().sha256())) {
            throw new Problem(
                    409,
                    "The token %s had been revoked when the %s was made. Create another with the role admin, and %s with that"
                            .formatted(caller.name(), carrier.name, carrier.verb));
        }
    }

    /**
     * Revokes the tokens that a backup lists as revoked. They have worked since this cluster began, so the tokens that they may have
     * made are revoked too, except the caller's.
     */
    public void restore(User caller, List<String> hashes) throws InterruptedException {
        if (!hashes.isEmpty()) {
            register.update(
                    list -> list.withoutOffspringOf(hashes, caller.name()).withoutFirst(hashes));
            restoredAtNanos.compareAndSet(null, System.nanoTime());
        }
    }

    /** Puts off the end of a restore until no node can still accept those revoked tokens, which could otherwise read the restored data. */
    public void requireInForce(User caller, List<String> hashes) throws InterruptedException {
        if (restoredAtNanos.get() == null) {
            restore(caller, hashes);
        }
        Long since = restoredAtNanos.get();
        if (caller.name() != null && since != null && System.nanoTime() - since < KnownTokens.MAX_AGE.toNanos()) {
            throw new Problem(503, "Waiting until the revocations of tokens hold on every node");
        }
    }
}
