package dev.windlass.cli.remote;

import dev.windlass.client.Status;
import dev.windlass.client.Verdict;
import dev.windlass.text.DateRange;
import java.time.Duration;
import java.util.Objects;
import java.util.OptionalLong;

/**
 * How far a file may take the manual clock. The watermark never moves back, so a few rows from a fast clock must not drag it past
 * the present. A replay that counts its own time may.
 *
 * <p>It decides what the cluster is asked to accept and to close, and nothing about the batches, which are the same at any time.
 */
final class Horizon {
    private static final String TOO_FAR_AHEAD =
            "its time has not come. If that is meant, and before the year 10000, send it in a file with nothing from the past";

    /** Beyond this, a time in a file that starts in the past is a mistake. */
    private static final Duration MAX_REPLAY_AHEAD = Duration.ofDays(1);

    private static final int FEW_ROWS = 10;
    private static final int ROWS_PER_STRAY = 100;

    /** So many rows can wait in their open windows on any cluster, and so need no watermark to make room. */
    private static final int ROWS_THAT_CAN_WAIT = 10_000;

    private final Status cluster;
    private final long nowMillis;
    private final boolean moreFollows;
    private long rowsNoted;
    private OptionalLong limit = OptionalLong.empty();
    private boolean leavesPresentOpen;
    private OptionalLong lastToClose = OptionalLong.empty();

    /** {@code moreFollows} says that live traffic may come after the file. */
    Horizon(Status cluster, long nowMillis, boolean moreFollows) {
        this.cluster = cluster;
        this.nowMillis = nowMillis;
        this.moreFollows = moreFollows;
    }

    /** Notes the next rows, in the order of their windows and before they are sent. */
    void note(long window, long rows, long rowsInFile) {
        if (limit.isEmpty() && window > cluster.windowOf(nowMillis)) {
            limit = OptionalLong.of(cluster.windowOf(latestTime(rowsInFile - rowsNoted, rowsInFile)));
            leavesPresentOpen = moreFollows && rowsInFile - rowsNoted <= ROWS_THAT_CAN_WAIT && isPresentOpen();
        }
        if (window <= limit.orElse(window) && !leavesPresentOpen) {
            lastToClose = OptionalLong.of(window);
        }
        rowsNoted += rows;
    }

    /** Returns the last window so far that has rows and that the file may close. */
    OptionalLong lastToClose() {
        return lastToClose;
    }

    /** Returns the last window whose rows are to be accepted. The wall clock would take as many. */
    long lastToAccept() {
        return limit.isEmpty() ? Long.MAX_VALUE : limit.orElseThrow() + cluster.futureWindows();
    }

    String explain(Verdict.Rejection rejection) {
        return cluster.isOnManualClock() && rejection.reason().equals("future")
                ? TOO_FAR_AHEAD
                : rejection.explanation();
    }

    /** If it is not, the file goes on with a replay. */
    private boolean isPresentOpen() {
        return Objects.requireNonNullElse(cluster.firstOpenWindow(), 0L) <= cluster.windowOf(nowMillis);
    }

    private long latestTime(long rowsAhead, long rowsInFile) {
        if (rowsAhead == rowsInFile) {
            return DateRange.END_MILLIS - 1;
        }
        boolean areStrays = rowsAhead <= rowsInFile / 2
                && (moreFollows || rowsAhead <= Math.max(FEW_ROWS, rowsInFile / ROWS_PER_STRAY));
        return areStrays ? nowMillis : nowMillis + MAX_REPLAY_AHEAD.toMillis();
    }
}
