package dev.windlass.engine.protocol;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.Keeping;
import dev.windlass.engine.Kept;
import dev.windlass.engine.state.Version;
import org.jspecify.annotations.Nullable;

/**
 * How far the windows have come. All of it is durable before any node hears of it.
 *
 * @param epoch the current plan's
 * @param firstOpen every earlier window is closed
 * @param published this window and all earlier ones are published
 * @param lastPass the last pass that any of their commits holds
 * @param passes how many passes the next window has had
 * @param origin the backup that the cluster starts from, if any
 * @param kept what has not expired, unless 0.3.0 stored the control record
 * @param emptyBefore all earlier windows were published without input
 * @param replayedBelow all earlier windows belong to a restored cluster's replay, even if they run after it has gone live
 * @param liveAt the cluster's time at its switch to the wall clock, or 0 if there has been none
 */
public record Progress(
        long epoch,
        ClockMode clock,
        long firstOpen,
        long published,
        Version lastPass,
        int passes,
        @Nullable Origin origin,
        Voters voters,
        @Nullable Kept kept,
        long emptyBefore,
        long replayedBelow,
        long liveAt) {
    public Publication publication() {
        return new Publication(published, epoch, voters, kept == null ? Kept.ALL : kept);
    }

    /** Returns what a node keeps by its own settings, while the control record is one that 0.3.0 stored. */
    Kept keptBy(Keeping own) {
        Kept bySettings = Kept.by(own, published);
        return origin == null || isRestoring() ? bySettings : bySettings.and(Kept.afterRestoring(origin.window()));
    }

    public boolean isRestoring() {
        return origin != null && origin.window() > published;
    }

    /** Tells whether the cluster has begun a restore, and has not gone live since. */
    public boolean isReplaying() {
        return origin != null && origin.announced() && clock == ClockMode.MANUAL;
    }

    /** Tells whether the cluster began empty in order to restore the given backup. */
    public boolean comesFrom(long backup) {
        return origin != null && origin.empty() && origin.backup() == backup;
    }
}
