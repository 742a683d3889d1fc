package dev.windlass.kafka.source.time;

import org.jspecify.annotations.Nullable;

/**
 * A jump of a partition's time across a span that has no links. That was a quiet period, or else the links after it come from a fast
 * clock. Only the records that follow can tell: see {@link RecordsAfterLeap}.
 *
 * @param from the time before the jump
 * @param isSeen false for a partition's first time, before which there may or may not be such a span
 */
public record Leap(long from, boolean isSeen) {
    Leap and(@Nullable Leap other) {
        return other == null ? this : new Leap(Math.min(from, other.from), isSeen || other.isSeen);
    }
}
