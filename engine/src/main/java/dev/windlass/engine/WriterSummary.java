package dev.windlass.engine;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The named writers and the holds, in the status.
 *
 * @param awaited the one that keeps a due window open, if any
 * @param recentLapses how many writers have lapsed in the last 15 minutes, as far as this coordinator has seen
 */
public record WriterSummary(
        int writers, int holds, @Nullable Awaited awaited, int recentLapses, ReplayStage replay) {
    public static final WriterSummary NONE = new WriterSummary(0, 0, null, 0, ReplayStage.NONE);

    /** Names the writer that keeps a due window open, unless a hold is further behind. */
    public Optional<String> awaitedWriter() {
        return Optional.ofNullable(awaited).filter(first -> !first.hold()).map(Awaited::name);
    }

    /**
     * The writer or hold with the earliest mark, for which windows are waiting.
     *
     * @param leftMillis the time until it lapses, unless it calls again
     * @param replays whether it takes part in a replay, and so cannot lapse
     */
    public record Awaited(String name, boolean hold, boolean sole, long mark, long leftMillis, boolean replays) {}
}
