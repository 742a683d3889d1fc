package dev.windlass.cli.remote.ingest.sending;

import dev.windlass.api.Rows;
import dev.windlass.client.Status;
import dev.windlass.client.Verdict;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.DateRange;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * How far a file may take the manual clock. The watermark never moves back, so a few rows from a fast clock must not drag it past
 * the present, nor a few with a wrong year past the rest of their file. A replay that counts its own time may pass the present.
 *
 * <p>It decides what the cluster is asked to accept and to close, and nothing about the batches, which are the same at any time.
 */
public final class WatermarkLimit {
    private static final String TOO_FAR_AHEAD =
            "its time has not come. If that is meant, and before the year 10000, send it in a file with nothing from the past";

    private static final String PAST_THE_REST =
            "its time is far past the rest of the file, and would close all windows between. If that is meant, send it in a file of its own";

    /** A gap between rows' times counts as a leap if it is this many times as long as any gap before it. */
    private static final int GAPS_PER_LEAP = 10;

    /**
     * Up to one in this many of a file's rows may be taken to have mistaken times, if those can wait in open
     * windows. That share is generous, since rows that wait lose nothing.
     */
    private static final int ROWS_PER_WAITING_STRAY = 10;

    private static final Duration LEAST_LEAP_TO_REFUSE = Duration.ofDays(1);

    /** In a file that starts in the past, a time that is further in the future than this is taken for a mistake. */
    private static final Duration MAX_REPLAY_AHEAD = Duration.ofDays(1);

    private static final int FEW_ROWS = 10;
    private static final int ROWS_PER_STRAY = 100;

    /** This many rows fit in open windows on any cluster, so the watermark need not move to make room for them. */
    private static final int ROWS_THAT_CAN_WAIT = 10_000;

    private final Status cluster;
    private final long nowMillis;
    private final boolean moreFollows;
    private final Consumer<String> notices;
    private final LongAdder strandedRows = new LongAdder();
    private final LongAccumulator lastStranded = new LongAccumulator(Math::max, 0);

    /**
     * The time from which rows are refused, because they follow a suspicious jump in the file's times and may not
     * wait in open windows.
     */
    private volatile long refusedFrom = Long.MAX_VALUE;

    private OptionalLong restampedAhead = OptionalLong.empty();
    private boolean trustsAllTimes;
    private long rowsNoted;
    private long firstWindow;
    private long lastWindow;
    private long longestGap = 1;
    private boolean hasLeapt;
    private OptionalLong limit = OptionalLong.empty();
    private boolean leavesPresentOpen;
    private OptionalLong lastToClose = OptionalLong.empty();

    /** Creates the limit for a file. {@code moreFollows} says that live traffic may come after it. */
    public WatermarkLimit(Status cluster, long nowMillis, boolean moreFollows, Consumer<String> notices) {
        this.notices = notices;
        this.cluster = cluster;
        this.nowMillis = nowMillis;
        this.moreFollows = moreFollows;
    }

    /**
     * Returns the limit for loading an export, which lets windows close up to {@code lastWindow}. No row's time is doubted, since a
     * cluster has already published them all.
     */
    public static WatermarkLimit ofExport(Status cluster, long lastWindow) {
        WatermarkLimit watermarkLimit =
                new WatermarkLimit(cluster, System.currentTimeMillis(), /* moreFollows= */ false, _ -> {});
        watermarkLimit.trustsAllTimes = true;
        watermarkLimit.lastToClose = OptionalLong.of(lastWindow);
        return watermarkLimit;
    }

    /** Notes the next rows, in the order of their windows and before they are sent. */
    public void note(long window, long rows, long rowsInFile) {
        if (trustsAllTimes) {
            return;
        }
        if (limit.isEmpty() && window > cluster.windowOf(nowMillis)) {
            limit = OptionalLong.of(cluster.windowOf(latestTime(rowsInFile - rowsNoted, rowsInFile)));
            leavesPresentOpen = moreFollows && rowsInFile - rowsNoted <= ROWS_THAT_CAN_WAIT && isPresentOpen();
        }
        if (limit.isEmpty() && !hasLeapt && cluster.isOnManualClock()) {
            noteGapBefore(window, rowsInFile);
        }
        if (window <= limit.orElse(window) && !leavesPresentOpen && !hasLeapt) {
            lastToClose = OptionalLong.of(window);
        }
        rowsNoted += rows;
    }

    /**
     * Notes the window of the last link, or -1, once all rows are noted. If more links follow, the tags after it must not close those
     * links' windows, and so wait in open ones.
     *
     * @throws CommandFailure if too many would wait
     */
    public void noteEndOfLinks(long window, long laterTags) {
        if (!moreFollows || !cluster.isOnManualClock()) {
            return;
        }
        if (laterTags > ROWS_THAT_CAN_WAIT) {
            throw new CommandFailure(
                    "%d rows of tags are later than the last link, and only %d can wait in open windows. Send them with the links of their time"
                            .formatted(laterTags, ROWS_THAT_CAN_WAIT));
        }
        if (lastToClose.orElse(-1) > window) {
            lastToClose = window < 0 ? OptionalLong.empty() : OptionalLong.of(window);
        }
    }

    /**
     * Counts rows that this run would refuse for their times, but that an earlier run has already had accepted. Any
     * thread may call it.
     */
    public void noteVerdict(Rows rows, Verdict verdict) {
        if (refusedFrom != Long.MAX_VALUE) {
            Verdicts.accepted(verdict, rows).stream()
                    .mapToLong(row -> rows.get(row, LateRows.TIME))
                    .filter(time -> time >= refusedFrom)
                    .forEach(time -> {
                        strandedRows.increment();
                        lastStranded.accumulate(cluster.windowOf(time));
                    });
        }
    }

    /**
     * Notes the latest time that restamping gave to a row, so that the file may close that row's window too. The time
     * can be in the future: a restamped row is put after every retracted range of time, and such a range may extend to
     * a link that was dated by a clock that is ahead. The window then stays open if closing it would also close the
     * window of the present, or leap past the open windows that come first.
     */
    public void noteRestamped(long time) {
        long window = cluster.windowOf(time);
        if (window <= lastToClose.orElse(-1)) {
            return;
        }
        // Unless a retracted range reaches a link from a fast clock, it ends with the first open window. So a restamped
        // time beyond the next window is a jump.
        boolean leaps = window > Objects.requireNonNullElse(cluster.firstOpenWindow(), 0L) + 1;
        if (window > cluster.windowOf(nowMillis) && (isPresentOpen() || leaps)) {
            restampedAhead = OptionalLong.of(time);
        } else {
            lastToClose = OptionalLong.of(window);
        }
    }

    /** Explains any accepted rows that the file may not publish. They cannot be refused any more, and to close their windows cannot be undone. */
    public Optional<String> adviceOnStranded() {
        if (restampedAhead.isPresent() && cluster.isOnManualClock() && !moreFollows) {
            return Optional.of(
                    "The restamped rows are not published. A retraction reaches until %s, so they wait for that time, and the present stays open."
                            .formatted(Instant.ofEpochMilli(restampedAhead.orElseThrow())));
        }
        return strandedRows.sum() == 0
                ? Optional.empty()
                : Optional.of(
                        ("%d of the accepted rows are not published. An earlier run left them waiting, far past the rest of the file."
                                        + " If their times are right, run 'windlass watermark %s', which closes all windows up to theirs for good.")
                                .formatted(
                                        strandedRows.sum(),
                                        Instant.ofEpochMilli(Pipeline.endOf(cluster, lastStranded.get()))));
    }

    /** Returns the last window so far that has rows and that the file may close. */
    public OptionalLong lastToClose() {
        return lastToClose;
    }

    /**
     * Returns the last window whose rows are to be accepted. That is as many windows past the limit as the wall
     * clock would accept past the present.
     */
    long lastToAccept() {
        if (refusesAfterLeap()) {
            return lastWindow + cluster.futureWindows();
        }
        return limit.isEmpty() ? Long.MAX_VALUE : limit.orElseThrow() + cluster.futureWindows();
    }

    public String explain(Verdict.Rejection rejection) {
        if (!cluster.isOnManualClock() || !rejection.reason().equals("future")) {
            return rejection.explanation();
        }
        return refusesAfterLeap() ? PAST_THE_REST : TOO_FAR_AHEAD;
    }

    /**
     * Tells whether rows after a leap in time are refused. With no traffic to follow they cannot wait in open windows, since the
     * command ends with all its links published.
     */
    private boolean refusesAfterLeap() {
        return hasLeapt && !moreFollows;
    }

    private void noteGapBefore(long window, long rowsInFile) {
        long gap = window - lastWindow;
        long rowsLeft = rowsInFile - rowsNoted;
        if (rowsNoted <= rowsInFile / ROWS_PER_WAITING_STRAY) {
            // The first rows may have stray times too, so gaps among them are not judged.
            firstWindow = window;
        } else if (gap / GAPS_PER_LEAP >= longestGap
                && gap > cluster.futureWindows()
                && (moreFollows || !isAcceptedAnyway(window))
                && areStraysAfter(gap, rowsLeft, rowsInFile)) {
            hasLeapt = true;
            refusedFrom = moreFollows ? Long.MAX_VALUE : cluster.startOf(window);
            if (moreFollows) {
                notices.accept(
                        "%d row(s), from %s on, are far past the rest of the file. They wait in their own windows, and close none."
                                .formatted(rowsLeft, Instant.ofEpochMilli(cluster.startOf(window))));
            }
            return;
        } else {
            longestGap = Math.max(longestGap, gap);
        }
        lastWindow = window;
    }

    /**
     * Tells whether the cluster accepts a window's rows whatever the watermark. Such rows cannot be refused, so they must be
     * published. A file that has grown has them after its old rows.
     */
    private boolean isAcceptedAnyway(long window) {
        return window - cluster.futureWindows() <= Objects.requireNonNullElse(cluster.firstOpenWindow(), 0L);
    }

    private boolean areStraysAfter(long gap, long rowsLeft, long rowsInFile) {
        return moreFollows
                ? rowsLeft <= Math.min(ROWS_THAT_CAN_WAIT, rowsInFile / ROWS_PER_WAITING_STRAY)
                : rowsLeft <= Math.min(FEW_ROWS, rowsInFile / ROWS_PER_STRAY)
                        && gap
                                > Math.max(
                                        lastWindow - firstWindow, LEAST_LEAP_TO_REFUSE.toMillis() / cluster.windowMs());
    }

    /** Tells whether the window of the present time is still open. If not, the file continues a replay. */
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
