package dev.windlass.engine.ingest;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Requester;
import dev.windlass.engine.Submission;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.protocol.TimeLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps ordered submissions in order when their clients have no idempotency key, and so cannot find out what became of
 * one that they gave up on.
 *
 * <p>Such a submission takes a <em>place</em> in a line, checks that its {@link Requester} still waits, and only then
 * is sent. So whatever its client sends later is behind that place. A later submission waits a while for an earlier
 * place to be used, and then cancels it.
 */
final class Places {
    /** A place in the line whose node has died, or whose client has left, holds later submissions up for this long. */
    private static final long PATIENCE_MILLIS = 1_000;

    private record Place(long takenAt, long firstOpen) {}

    private record Logging(CompletableFuture<?> ended, boolean isSmall) {}

    private final Fibers fibers;
    private final Signal freed;
    private final NavigableMap<Long, Place> taken = new TreeMap<>();
    private final List<Logging> logging = new ArrayList<>();
    private long last;

    Places(Fibers fibers) {
        this.fibers = fibers;
        this.freed = new Signal(fibers);
    }

    long take(long firstOpen) {
        // Start at a random number, so that a place given by an earlier owner is not taken for one of this owner's.
        last = last == 0 ? fibers.random().nextLong(1, Long.MAX_VALUE / 2) : last + 1;
        taken.values().removeIf(place -> fibers.now() - place.takenAt() > TimeLimits.ROUTING_MILLIS);
        taken.put(last, new Place(fibers.now(), firstOpen));
        return last;
    }

    /** Tells whether a small submission may get its verdict now, without waiting in {@link #awaitTurn}. */
    boolean isTurnOf(Submission small) {
        return !Submission.isOrdered(small.key()) || (before(small).isEmpty() && overtakenBy(true).length == 0);
    }

    /** Returns once nothing that has an earlier place can be logged after this submission. */
    void awaitTurn(Submission submission, boolean isSmall) {
        if (!Submission.isOrdered(submission.key())) {
            return;
        }
        NavigableMap<Long, Place> earlier = before(submission);
        if (!earlier.isEmpty()) {
            freed.await(earlier::isEmpty, earlier.lastEntry().getValue().takenAt() + PATIENCE_MILLIS - fibers.now());
            earlier.clear();
            freed.raise();
        }
        CompletableFuture<?>[] underWay = overtakenBy(isSmall);
        if (underWay.length > 0 && !fibers.awaitDone(CompletableFuture.allOf(underWay), TimeLimits.RESEND_MILLIS)) {
            throw EngineException.unavailable("An earlier change is still being logged");
        }
    }

    /**
     * Uses up a submission's reserved place in the order, if it has one, as it gets its verdict. Throws if the place
     * has been cancelled.
     */
    void use(Submission submission, boolean isSmall, long firstOpen, CompletableFuture<?> logged) {
        if (submission.place() == 0) {
            return;
        }
        Place place = taken.remove(submission.place());
        freed.raise();
        // Refuse a covering submission, such as a retraction, whose window has closed meanwhile. In a later one it
        // would also cover input that its client sent after giving up.
        if (place == null
                || (Submission.isCovering(submission.key())
                        && firstOpen > Math.max(place.firstOpen(), submission.notBefore()))) {
            throw new EngineException(EngineException.Reason.TURN_PASSED, "The change has lost its place in the order");
        }
        logging.add(new Logging(logged, isSmall));
    }

    /** Returns the places in the line before a submission's. One whose place was cancelled has none to wait for. */
    private NavigableMap<Long, Place> before(Submission submission) {
        long place = submission.place();
        return taken.headMap(place == 0 ? last + 1 : taken.containsKey(place) ? place : 0, false);
    }

    /**
     * Returns the submissions being logged that a new one could overtake. Only small ones are sure to reach the journal
     * in the order of their verdicts.
     */
    private CompletableFuture<?>[] overtakenBy(boolean isSmall) {
        logging.removeIf(each -> each.ended().isDone());
        return logging.stream()
                .filter(each -> !(isSmall && each.isSmall()))
                .map(Logging::ended)
                .toArray(CompletableFuture<?>[]::new);
    }
}
