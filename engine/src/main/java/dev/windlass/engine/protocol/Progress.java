package dev.windlass.engine.protocol;

import dev.windlass.engine.ClockMode;
import org.jspecify.annotations.Nullable;

/**
 * How far the windows have come. All of it is durable before any node hears of it.
 *
 * @param epoch the current plan's
 * @param firstOpen every earlier window is closed
 * @param published this window and all earlier ones are published
 * @param passes how many passes the window after that has had
 * @param origin the backup that the cluster starts from, if any
 */
public record Progress(
        long epoch,
        ClockMode clock,
        long firstOpen,
        long published,
        int passes,
        @Nullable Origin origin) {
    public boolean isRestoring() {
        return origin != null && origin.window() > published;
    }

    /** Tells whether the cluster has been set aside for that backup. */
    public boolean comesFrom(long backup) {
        return origin != null && origin.empty() && origin.backup() == backup;
    }
}
