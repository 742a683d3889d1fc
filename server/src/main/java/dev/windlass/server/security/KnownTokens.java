package dev.windlass.server.security;

import dev.windlass.server.http.Problem;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** A node's copy of the valid tokens. It is believed only for {@link #MAX_AGE}, which so bounds a revocation. */
final class KnownTokens {
    static final Duration MAX_AGE = Duration.ofSeconds(30);

    /** A copy that is this young is believed also about the tokens that it lacks. */
    static final Duration FRESH = Duration.ofSeconds(1);

    /** Bounds the threads that callers without a valid token can hold. */
    private static final int MAX_WAITING = 8;

    /** Bounds the heap that they can hold while the voters are asked. */
    private static final int MAX_SECOND_LOOKS = 256;

    /** Its age counts from before the read was sent, so a pause on the way cannot make it look younger. */
    private record Copy(Map<String, Token> byHash, long askedNanos) {}

    private final Semaphore waiting = new Semaphore(MAX_WAITING);
    private final ThreadPoolExecutor secondLooks = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(MAX_SECOND_LOOKS),
            Thread.ofPlatform().name("new-tokens").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    private final TokenRegister register;
    private final LongSupplier nanoClock;
    private volatile Copy copy;

    KnownTokens(TokenRegister register, LongSupplier nanoClock) throws InterruptedException {
        this.register = register;
        this.nanoClock = nanoClock;
        this.copy = read();
    }

    /** Looks for a token that may be newer than the copy. Throws a 503 if this node cannot be sure. */
    Optional<Token> find(String sha256) throws InterruptedException {
        Copy seen = believedCopy();
        if (!seen.byHash.containsKey(sha256) && isOlderThan(seen, FRESH)) {
            refreshForStranger();
        }
        return Optional.ofNullable(copy.byHash.get(sha256));
    }

    /** Looks only in the copy, and finds nothing in one that is too old. */
    Optional<Token> findAtOnce(String sha256) {
        Copy seen = copy;
        return isOlderThan(seen, MAX_AGE) ? Optional.empty() : Optional.ofNullable(seen.byHash.get(sha256));
    }

    /** Looks only in the copy, however old. */
    Optional<Token> findLastKnown(String sha256) {
        return Optional.ofNullable(copy.byHash.get(sha256));
    }

    /** Never waits. Takes a second look once the copy is {@link #FRESH}, unless too many wait or the voters do not answer. */
    void onceFresh(Runnable look) {
        secondLooks.execute(() -> {
            try {
                refreshUnlessFresh();
                look.run();
            } catch (Problem | InterruptedException _) {
                // Each of the others would wait for the voters in its turn, and be of no use by then.
                secondLooks.getQueue().clear();
            }
        });
    }

    /** Never waits. Throws a 503 if this node cannot be sure. */
    boolean isStillValid(Token token) {
        return believedCopy().byHash.containsKey(token.sha256());
    }

    synchronized void refresh() throws InterruptedException {
        copy = read();
    }

    private void refreshForStranger() throws InterruptedException {
        if (!waiting.tryAcquire()) {
            throw new Problem(503, "This node is busy checking tokens that it does not know");
        }
        try {
            refreshUnlessFresh();
        } finally {
            waiting.release();
        }
    }

    private synchronized void refreshUnlessFresh() throws InterruptedException {
        if (isOlderThan(copy, FRESH)) {
            refresh();
        }
    }

    private Copy believedCopy() {
        Copy seen = copy;
        if (isOlderThan(seen, MAX_AGE)) {
            throw new Problem(
                    503,
                    "This node has not reached the voters for %d s, so it cannot tell which tokens are revoked"
                            .formatted(MAX_AGE.toSeconds()));
        }
        return seen;
    }

    private boolean isOlderThan(Copy seen, Duration age) {
        return nanoClock.getAsLong() - seen.askedNanos >= age.toNanos();
    }

    private Copy read() throws InterruptedException {
        long askedNanos = nanoClock.getAsLong();
        return new Copy(
                register.read().tokens().stream()
                        .collect(Collectors.toUnmodifiableMap(Token::sha256, token -> token, (first, _) -> first)),
                askedNanos);
    }
}
