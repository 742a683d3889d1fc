package dev.windlass.client;

import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an automatic writer's mark back while its program sends a restored cluster what the backup lacks. Those links may come in any
 * order and at any pace, so the clock says nothing about them. Safe for use by many threads.
 *
 * <p>The mark stays where the program has put it, until the program has <i>caught up</i>: it says so, or it has sent links of the present,
 * and for a few seconds since no older ones. From then on {@link Progress} has the mark, as on a live cluster.
 */
final class ReplayProgress {
    /** Lets the threads of a program come to the end of their old links one after another. */
    static final long SETTLING_MILLIS = 5_000;

    /** A program takes up to this long to hand over a fresh link, however short the grace. */
    private static final long LEAST_FRESH_MILLIS = 1_000;

    private static final long NEVER = Long.MAX_VALUE;

    private enum Stage {
        /** The cluster has not answered a mark yet. */
        UNKNOWN,
        BEHIND,
        /** The cluster still counts the writer as replaying. */
        CAUGHT_UP,
        NO_REPLAY
    }

    private final LongSupplier millis;
    private volatile Stage stage = Stage.UNKNOWN;
    private long sentUntil;
    private int oldBatchesUnderWay;
    private long oldBatchEndedAt = Long.MIN_VALUE;
    private boolean lacksLastVerdict;

    /** When the first batch of the present came that no old one has followed. */
    private long freshSince = NEVER;

    /** {@code millis} is a monotonic clock. */
    ReplayProgress(LongSupplier millis) {
        this.millis = millis;
    }

    /** Takes in what the cluster has answered to a mark. */
    synchronized void learn(boolean isReplaying) {
        if (!isReplaying) {
            stage = Stage.NO_REPLAY;
        } else if (stage != Stage.CAUGHT_UP) {
            stage = Stage.BEHIND;
        }
    }

    boolean isReplaying() {
        return stage == Stage.BEHIND || stage == Stage.CAUGHT_UP;
    }

    synchronized boolean isBehind() {
        if (stage == Stage.BEHIND && oldBatchesUnderWay == 0 && millis.getAsLong() - SETTLING_MILLIS >= freshSince) {
            stage = Stage.CAUGHT_UP;
        }
        return stage == Stage.BEHIND;
    }

    synchronized void noteCaughtUp() {
        stage = stage == Stage.BEHIND ? Stage.CAUGHT_UP : stage;
    }

    /** Takes in that an admin has ended the writer. If the program is still sending old links, that was a mistake. */
    synchronized void noteEnded() {
        if (oldBatchesUnderWay == 0 && oldBatchEndedAt <= millis.getAsLong() - SETTLING_MILLIS) {
            noteCaughtUp();
        }
    }

    /** Tells whether a program that stops now has surely not sent all its old links. */
    synchronized boolean isInterrupted() {
        return stage == Stage.BEHIND && (oldBatchesUnderWay > 0 || lacksLastVerdict);
    }

    synchronized void noteSentUntil(long time) {
        sentUntil = Math.max(sentUntil, time);
    }

    /** Returns the time before which the program has said that it has sent all its links, or 0. */
    synchronized long sentUntil() {
        return sentUntil;
    }

    /** Notes that a batch is being sent, until the result is told whether it has its verdict. */
    Consumer<Boolean> beginBatch(Supplier<LongStream> times, Progress.@Nullable Timing timing) {
        Stage known = stage;
        if (known == Stage.NO_REPLAY || known == Stage.CAUGHT_UP) {
            return _ -> {};
        }
        long now = millis.getAsLong();
        boolean isFresh = timing != null
                && isMostlyFrom(times, now + timing.offset() - Math.max(timing.slack(), LEAST_FRESH_MILLIS));
        synchronized (this) {
            if (isFresh) {
                freshSince = Math.min(freshSince, now);
                return _ -> {};
            }
            oldBatchesUnderWay++;
            return this::endOldBatch;
        }
    }

    private synchronized void endOldBatch(boolean hasVerdict) {
        lacksLastVerdict = !hasVerdict;
        oldBatchEndedAt = millis.getAsLong();
        oldBatchesUnderWay--;
        freshSince = NEVER;
    }

    /** A live feed may have a few late links in every batch. */
    private static boolean isMostlyFrom(Supplier<LongStream> times, long from) {
        return times.get().map(time -> time >= from ? 1 : -1).sum() > 0;
    }
}
