package dev.windlass.client;

import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an automatic writer's mark back while its program sends a restored cluster what the backup lacks. Those links may come in any
 * order and at any pace, so neither their times nor a silence tell whether more will follow. Safe for use by many threads.
 *
 * <p>The mark stays where the program has put it, until the program or an admin says that it has <i>caught up</i>. From then on
 * {@link Progress} has the mark, as on a live cluster.
 */
final class ReplayProgress {
    /** For this long after a batch of old links, the program is taken to be in the middle of them. */
    static final long STILL_SENDING_MILLIS = 5_000;

    /**
     * A link counts as current if it is at most this old, even with a shorter grace, since a program may take that long to hand a
     * link over.
     */
    private static final long LEAST_FRESH_MILLIS = 1_000;

    private enum Stage {
        /** The cluster has not yet replied to a mark, so it is not known whether it is replaying. */
        UNKNOWN,
        BEHIND,
        /** The program has sent all its old links, but the cluster still counts the writer as replaying. */
        CAUGHT_UP,
        NO_REPLAY
    }

    private final LongSupplier millis;
    private final Runnable onWaitingInThePresent;
    private volatile Stage stage = Stage.UNKNOWN;
    private long sentUntil;
    private int batchesUnderWay;
    private int oldBatchesUnderWay;
    private long oldBatchEndedAt = Long.MIN_VALUE;
    private boolean lacksLastVerdict;
    private boolean hasSentCurrentLinks;

    /**
     * Creates the progress of a program that has not yet heard whether its cluster is replaying.
     *
     * @param millis a monotonic clock
     * @param onWaitingInThePresent is run once, when a program that is behind first sends links of the present
     */
    ReplayProgress(LongSupplier millis, Runnable onWaitingInThePresent) {
        this.millis = millis;
        this.onWaitingInThePresent = onWaitingInThePresent;
    }

    /** Updates the stage from the cluster's reply to a mark, which says whether this writer is replaying. */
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

    boolean isBehind() {
        return stage == Stage.BEHIND;
    }

    synchronized void noteCaughtUp() {
        stage = stage == Stage.NO_REPLAY ? stage : Stage.CAUGHT_UP;
    }

    /**
     * Notes that an admin has ended the writer, which counts as having caught up. If the program is still sending old links, the
     * admin was mistaken, and nothing changes.
     */
    synchronized void noteEnded() {
        if (oldBatchesUnderWay == 0 && oldBatchEndedAt <= millis.getAsLong() - STILL_SENDING_MILLIS) {
            noteCaughtUp();
        }
    }

    /** Tells whether the program is in the middle of its replay, so that it would leave links unsent if it stopped now. */
    synchronized boolean isInterrupted() {
        return stage == Stage.BEHIND && (batchesUnderWay > 0 || lacksLastVerdict);
    }

    synchronized void noteSentUntil(long time) {
        sentUntil = Math.max(sentUntil, time);
    }

    /** Returns the time before which the program has said that it has sent all its links, or 0. */
    synchronized long sentUntil() {
        return sentUntil;
    }

    /** Notes that a batch is being sent. When that has ended, call the returned consumer with whether the batch got its verdict. */
    Consumer<Boolean> beginBatch(Supplier<LongStream> times, Progress.@Nullable Timing timing) {
        Stage known = stage;
        if (known == Stage.NO_REPLAY || known == Stage.CAUGHT_UP) {
            return _ -> {};
        }
        long now = millis.getAsLong();
        boolean isFresh = timing != null
                && isMostlyFrom(times, now + timing.offset() - Math.max(timing.slack(), LEAST_FRESH_MILLIS));
        synchronized (this) {
            batchesUnderWay++;
            oldBatchesUnderWay += isFresh ? 0 : 1;
            if (isFresh && isBehind() && !hasSentCurrentLinks) {
                hasSentCurrentLinks = true;
                onWaitingInThePresent.run();
            }
        }
        return hasVerdict -> endBatch(isFresh, hasVerdict);
    }

    private synchronized void endBatch(boolean isFresh, boolean hasVerdict) {
        lacksLastVerdict = !hasVerdict;
        batchesUnderWay--;
        if (!isFresh) {
            oldBatchEndedAt = millis.getAsLong();
            oldBatchesUnderWay--;
        }
    }

    /**
     * Tells whether most of the times are at or after {@code from}. A majority is enough, since a live feed may have a few late
     * links in every batch.
     */
    private static boolean isMostlyFrom(Supplier<LongStream> times, long from) {
        return times.get().map(time -> time >= from ? 1 : -1).sum() > 0;
    }
}
