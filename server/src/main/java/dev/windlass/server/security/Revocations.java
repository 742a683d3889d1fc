package dev.windlass.server.security;

import dev.windlass.engine.platform.Metadata;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.User;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restore from reviving a revoked <em>first token</em>, one that comes with a cluster's credentials. A new cluster with the
 * old credentials would accept it again. A backup carries the revocations that came before it, but only the operator knows of later
 * ones.
 */
public final class Revocations {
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
     * Returns the hashes of all tokens that have ever come with this cluster's credentials. A restore uses them to recognise those
     * credentials.
     */
    public List<String> firstTokens() throws InterruptedException {
        return register.read().adopted();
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
        TokenList list = register.read();
        List<String> working = list.tokens().stream()
                .filter(token -> list.adopted().contains(token.sha256()) && !revoked.contains(token.sha256()))
                .map(Token::name)
                .toList();
        boolean mayBeSame = ofOriginal == null
                || list.adopted().stream()
                        .anyMatch(hash ->
                                ofOriginal.contains(hash) && !list.foreign().contains(hash));
        if (mayBeSame && !working.isEmpty()) {
            String cause = ofOriginal == null
                    ? "A backup of 0.6.0 or earlier does not tell whether this cluster has the credentials of its original. If it has"
                    : "This cluster has the credentials of the backup's original. So";
            throw new Problem(
                    409,
                    ("%s a token that was revoked after the backup would work again. Start a cluster with new credentials. "
                                    + "Or revoke here any of %s that was revoked since, and restore with --keep-tokens")
                            .formatted(cause, String.join(", ", working)));
        }
    }

    /** Refuses a restore that would shut out the one who runs it, and so perhaps every administrator. */
    public void requireSpared(User caller, List<String> hashes) throws InterruptedException {
        if (hashes.size() > TokenList.MAX_TOKENS || !hashes.stream().allMatch(hash -> hash.matches("[0-9a-f]{64}"))) {
            throw Problem.badRequest("The backup's list of revoked tokens is damaged");
        }
        Optional<Token> own = Optional.ofNullable(caller.name()).flatMap(register.read()::named);
        if (own.isPresent() && hashes.contains(own.get().sha256())) {
            throw new Problem(
                    409,
                    "The token %s had been revoked when the backup was made. Create another with the role admin, and restore with that"
                            .formatted(caller.name()));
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
            throw new Problem(503, "The restore waits until its revocations of tokens hold on every node");
        }
    }
}
