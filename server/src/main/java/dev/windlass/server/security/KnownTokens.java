package dev.windlass.server.security;

import dev.windlass.server.http.Problem;
import dev.windlass.server.stored.BothClocks;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * A node's copy of the valid tokens. It is trusted only for {@link #MAX_AGE}, which bounds how long a revoked token
 * can still work.
 */
final class KnownTokens {
    static final Duration MAX_AGE = Duration.ofSeconds(30);

    /**
     * While the copy of the tokens is younger than this, a token that it lacks is refused without asking the
     * voters.
     */
    static final Duration FRESH = Duration.ofSeconds(1);

    /**
     * The most calls that may wait for the voters to be asked about a token. It bounds the threads that callers
     * without a valid token can hold.
     */
    private static final int MAX_WAITING = 8;

    /**
     * The most unknown tokens that are queued to be checked again. It bounds the heap that their callers can hold
     * while the voters are asked.
     */
    private static final int MAX_SECOND_LOOKS = 256;

    /**
     * A copy of the valid tokens. Its age counts from before the read was sent, so a pause on the way cannot make
     * it look younger.
     */
    private record Copy(Map<String, Token> byHash, BothClocks.Moment asked) {}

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
    private final BothClocks clocks;
    private volatile Copy copy;
    private volatile boolean lastReadFailed;

    KnownTokens(TokenRegister register, BothClocks clocks) throws InterruptedException {
        this.register = register;
        this.clocks = clocks;
        this.copy = read();
    }

    /** Looks for a token that may be newer than the copy. Throws a 503 if this node cannot be sure. */
    Optional<Token> find(String sha256) throws InterruptedException {
        Copy seen = copy;
        // Renew a copy that is too old now. After a suspend or a step of the wall clock, the usual renewal may be
        // seconds away.
        if (isOlderThan(seen, seen.byHash.containsKey(sha256) ? MAX_AGE : FRESH) && !hasFailedToRenew(seen)) {
            refreshForStranger();
        }
        return Optional.ofNullable(believedCopy().byHash.get(sha256));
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

    /**
     * Runs {@code look} in the background once the copy of the tokens is {@link #FRESH}, unless too many such tasks
     * wait or the voters do not answer. It never blocks.
     */
    void onceFresh(Runnable look) {
        secondLooks.execute(() -> {
            try {
                refreshUnlessFresh();
                look.run();
            } catch (Problem | InterruptedException _) {
                // Drop the queued checks too. Each would wait for the voters in turn, and be of no use by then.
                secondLooks.getQueue().clear();
            }
        });
    }

    /** Tells whether a token is still valid, without waiting. Throws a 503 if this node cannot be sure. */
    boolean isStillValid(Token token) {
        return believedCopy().byHash.containsKey(token.sha256());
    }

    synchronized void refresh() throws InterruptedException {
        try {
            copy = read();
            lastReadFailed = false;
        } catch (Problem noAnswer) {
            lastReadFailed = true;
            throw noAnswer;
        }
    }

    /**
     * Tells whether the copy is too old and the last read of the tokens failed. Such a node is cut off, so it
     * refuses at once, and leaves it to the usual renewal to notice the voters' return.
     */
    private boolean hasFailedToRenew(Copy seen) {
        return lastReadFailed && isOlderThan(seen, MAX_AGE);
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
        return clocks.isOlder(seen.asked, age);
    }

    private Copy read() throws InterruptedException {
        BothClocks.Moment asked = clocks.now();
        return new Copy(
                register.read().tokens().stream()
                        .collect(Collectors.toUnmodifiableMap(Token::sha256, token -> token, (first, _) -> first)),
                asked);
    }
}
