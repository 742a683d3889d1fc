package dev.windlass.engine.coordinator;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.protocol.Commit;
import java.util.ArrayList;
import java.util.List;

/**
 * Which windows are closed.
 *
 * @param closings when those that are not published yet were closed
 */
record Watermark(ClockMode clock, long firstOpen, List<Closing> closings) {
    /** The most closings that are recorded. Beyond that, windows share the times of an earlier closing. */
    private static final int MAX_CLOSINGS = 256;

    /** The closing of the windows before {@code below}. The times are those of {@link Commit}. */
    record Closing(long below, long watermarkAt, long closedAt, long retryWaitMillis) {}

    /** Closes windows that have waited for no retries. */
    Watermark closedBelow(long window, long watermarkAt, long closedAt) {
        return with(new Closing(window, watermarkAt, closedAt, 0));
    }

    Watermark with(Closing closing) {
        List<Closing> all = new ArrayList<>(closings);
        Closing timed = all.size() < MAX_CLOSINGS ? closing : all.removeLast();
        all.add(new Closing(closing.below(), timed.watermarkAt(), timed.closedAt(), timed.retryWaitMillis()));
        return new Watermark(clock, closing.below(), all);
    }

    Closing closingOf(long window) {
        return closings.stream()
                .filter(closing -> closing.below() > window)
                .findFirst()
                .orElseThrow();
    }

    Watermark afterPublishing(long window) {
        return new Watermark(
                clock,
                firstOpen,
                closings.stream()
                        .filter(closing -> closing.below() > window + 1)
                        .toList());
    }
}
