package dev.windlass.cli.remote;

import java.time.Duration;
import java.util.function.Supplier;

/**
 * Limits how many batches, or how many bytes of pages, may be under way. They share one network link, so sending
 * more than it carries only makes each take longer, until all time out and start again. The limit doubles with each
 * round of quick replies, and falls with each slow one.
 */
public final class InFlightLimit {
    /** A call counts as quick below this time, which is half the time after which a client gives up on a silent request. */
    private static final Duration QUICK = Duration.ofSeconds(2);

    private final int most;
    private int allowed = 1;
    private long sizeUnderWay;

    public InFlightLimit(int most) {
        this.most = most;
    }

    public synchronized int allowed() {
        return allowed;
    }

    /** Makes a call once its size fits beside the calls under way, or there are none, and notes how long it took. */
    public <T> T call(int size, Supplier<T> call) {
        int allowedAtStart = awaitTurn(size);
        long startNanos = System.nanoTime();
        try {
            return call.get();
        } finally {
            end(Duration.ofNanos(System.nanoTime() - startNanos), allowedAtStart, size);
        }
    }

    /**
     * Adjusts the limit by how long a batch has taken.
     *
     * @param underWay the limit when the batch started, so that several slow batches of one round lower it only once
     */
    public void note(Duration taken, int underWay) {
        note(taken, underWay, 1);
    }

    private synchronized void note(Duration taken, int underWay, int size) {
        if (taken.compareTo(QUICK) > 0) {
            allowed = Math.clamp(underWay * QUICK.toMillis() / taken.toMillis(), 1, allowed);
        } else {
            allowed = Math.clamp(Math.min((long) allowed + size, 2L * underWay), allowed, most);
        }
    }

    private synchronized int awaitTurn(int size) {
        try {
            while (sizeUnderWay > 0 && sizeUnderWay + size > allowed) {
                wait();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("Interrupted while waiting for the line", e);
        }
        sizeUnderWay += size;
        return Math.max(allowed, size);
    }

    private synchronized void end(Duration taken, int allowedAtStart, int size) {
        note(taken, allowedAtStart, size);
        sizeUnderWay -= size;
        notifyAll();
    }
}
