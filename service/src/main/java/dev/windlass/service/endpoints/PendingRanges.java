package dev.windlass.service.endpoints;

import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.engine.EngineException;
import dev.windlass.server.endpoints.Backend;
import java.util.OptionalLong;

/** Limits the retractions with {@code seen} that are pending, since every partition holds them all and tests each link against each. */
final class PendingRanges {
    static final int MOST = 20_000;

    /** Counting reads all ordered input that is not published, so a node takes so many between two counts. */
    private static final int TAKEN_PER_COUNT = 400;

    private final Backend backend;
    private OptionalLong countedIn = OptionalLong.empty();
    private long counted;
    private long takenSince = TAKEN_PER_COUNT;

    PendingRanges(Backend backend) {
        this.backend = backend;
    }

    /** Counts a new one, or refuses it. Only a published window makes room. */
    synchronized void admit() {
        if (takenSince >= TAKEN_PER_COUNT
                || (isFull()
                        && (takenSince > 0 || !backend.engine().latestWindow().equals(countedIn)))) {
            count();
        }
        if (isFull()) {
            throw new EngineException(
                    EngineException.Reason.OVERLOADED,
                    "The cluster takes " + MOST
                            + " pending retractions with seen. Send this one again when some have been applied");
        }
        takenSince++;
    }

    private boolean isFull() {
        return counted + takenSince >= MOST;
    }

    private void count() {
        OptionalLong latest = backend.engine().latestWindow();
        long[] pending = {
            latest.isEmpty() ? 0 : new RetractionReader(backend.engine().open(latest.getAsLong())).pendingWithSeen()
        };
        Retracting.readWaiting(
                backend,
                latest.orElse(-1) + 1,
                each -> pending[0] += each.summary().seen() == null ? 0 : 1);
        countedIn = latest;
        counted = pending[0];
        takenSince = 0;
    }
}
