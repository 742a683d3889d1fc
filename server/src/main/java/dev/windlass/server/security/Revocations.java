package dev.windlass.server.security;

import dev.windlass.engine.platform.Metadata;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.User;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/** Carries the revocations of first tokens through a backup. A new cluster with the old credentials takes those in again. */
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

    /** Those tokens have worked since this cluster began, so what they may have made goes too, but for the caller's token. */
    public void restore(User caller, List<String> hashes) throws InterruptedException {
        if (!hashes.isEmpty()) {
            register.update(
                    list -> list.withoutOffspringOf(hashes, caller.name()).withoutFirst(hashes));
            restoredAtNanos.compareAndSet(null, System.nanoTime());
        }
    }

    /** Puts off the end of a restore until no node can believe those tokens, which would else read what it publishes. */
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
