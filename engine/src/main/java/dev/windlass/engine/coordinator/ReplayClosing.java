package dev.windlass.engine.coordinator;

import static java.util.stream.Collectors.joining;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.ReplayStage;
import dev.windlass.engine.WriterMark;
import dev.windlass.engine.writers.Writers;
import java.time.Instant;
import java.util.List;

/**
 * Closes the windows of a restored cluster until it goes live. Its senders each send again what the backup lacks. They cannot know of
 * each other, so none of them may close a window.
 *
 * <pre>
 * AWAITING_SENDERS  nothing closes                                   -> FOLLOWING_MARKS when an admin says that all are there
 * FOLLOWING_MARKS   windows close up to the least mark, or with no   -> NONE at the switch to the wall clock, for which no
 *                   writer left up to the greatest that was given       writer may be over a minute behind
 * </pre>
 *
 * <p>{@link Writers} stores the marks, and lets no writer lapse until it has passed the moment of the switch.
 */
record ReplayClosing(EngineSettings settings, WriterHandlers writers) {
    /**
     * A writer whose mark is more than this far behind the present blocks the switch to the wall clock, unless it has lately
     * reported {@code caught_up}.
     */
    private static final long LIVE_LAG_MILLIS = 60_000;

    private static final int MAX_NAMED_WRITERS = 10;

    /** Returns the control record with every window closed that the marks allow. */
    Control advance(Control control, long now) {
        if (control.replayStage() != ReplayStage.FOLLOWING_MARKS) {
            return control;
        }
        // An idle writer's mark may be ahead of the clock. If the backup was of a live cluster, leave the present
        // window open, or this one could not go live.
        long limit = control.replay().wasLive() ? settings.windowOf(now) : EngineSettings.LAST_WINDOW + 1;
        long below = Math.min(writers.firstNotReplayed(), limit);
        return below > control.watermark().firstOpen()
                ? control.withWatermark(control.watermark().closedBelow(below, now, now))
                : control;
    }

    /**
     * Returns the writers of a replay whose marks are before a watermark, and so forbid it. A watermark that closes nothing is
     * always allowed, so that the call can be repeated.
     */
    List<WriterMark> passedBy(long watermark, Control control) {
        boolean moves = watermark > settings.startOf(control.watermark().firstOpen());
        return control.progress().isReplaying() && moves ? writers.marksBefore(watermark) : List.of();
    }

    /** Returns the writers of a replay that are too far behind the present to allow the switch to the wall clock. */
    List<WriterMark> farBehind(long now, Control control) {
        return control.progress().isReplaying() ? writers.notCaughtUpSince(now - LIVE_LAG_MILLIS) : List.of();
    }

    void requireNonePassedBy(long watermark, Control control) {
        requireNone(
                passedBy(watermark, control),
                "The watermark " + Instant.ofEpochMilli(watermark)
                        + " would make links late, since it is past the marks of");
    }

    void requireNoneFarBehind(long now, Control control) {
        requireNone(farBehind(now, control), "The replay is not over, since these writers are over a minute behind:");
    }

    private static void requireNone(List<WriterMark> behind, String refusal) {
        if (behind.isEmpty()) {
            return;
        }
        String named = behind.stream()
                .limit(MAX_NAMED_WRITERS)
                .map(writer -> "'" + writer.name() + "' at " + Instant.ofEpochMilli(writer.mark()))
                .collect(joining(", "));
        int others = behind.size() - MAX_NAMED_WRITERS;
        throw new EngineException(
                EngineException.Reason.WRONG_CLOCK,
                refusal + " " + named + (others > 0 ? " and " + others + " more" : "")
                        + ". Let them go on, or end one that will not come back with 'windlass replay --end NAME'");
    }
}
