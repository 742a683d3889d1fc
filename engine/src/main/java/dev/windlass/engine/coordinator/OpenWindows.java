package dev.windlass.engine.coordinator;

import dev.windlass.engine.closing.Delays;
import org.jspecify.annotations.Nullable;

/**
 * Which windows take input, and what keeps them open.
 *
 * @param delays what they wait for, once there has been a plan on the wall clock
 */
record OpenWindows(Watermark watermark, Delays.@Nullable Saved delays, Holds holds, Replay replay) {
    OpenWindows with(Watermark next) {
        return new OpenWindows(next, delays, holds, replay);
    }

    OpenWindows withDelays(Delays.@Nullable Saved next) {
        return new OpenWindows(watermark, next, holds, replay);
    }

    OpenWindows withHolds(Holds next) {
        return new OpenWindows(watermark, delays, next, replay);
    }

    OpenWindows withReplay(Replay next) {
        return new OpenWindows(watermark, delays, holds, next);
    }
}
