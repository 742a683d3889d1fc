package dev.windlass.simulation.check;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineSettings;
import dev.windlass.simulation.world.Machine;
import dev.windlass.simulation.world.World;

/** What clients can know of the watermark, from the calls that they have made and from the true time. */
public final class Watermark {
    /** How wrong the clocks of most voters may be. */
    public static final long MAX_CLOCK_ERROR_MILLIS = 300;

    /** A node may believe its own clock while that is no further ahead of the cluster's. */
    private static final long MAX_TRUSTED_LEAD_MILLIS = 10_000;

    private final World world;
    private final EngineSettings settings;
    private boolean mayFollowWallClock;
    private long requested;
    private long confirmed;

    Watermark(World world, EngineSettings settings) {
        this.world = world;
        this.settings = settings;
        this.mayFollowWallClock = settings.clock() == ClockMode.WALL;
    }

    public boolean mayFollowWallClock() {
        return mayFollowWallClock;
    }

    /** Returns the time that an honest producer would put on a record now. */
    public long now() {
        return mayFollowWallClock ? Machine.START_MILLIS + world.millis() : confirmed;
    }

    /** Returns a time that the watermark cannot have passed. */
    long atMost() {
        return mayFollowWallClock
                ? now() + MAX_CLOCK_ERROR_MILLIS - settings.grace().toMillis()
                : requested;
    }

    /** Returns a time that no node can take the present to have passed, or 0 on the manual clock. */
    long presentAtMost() {
        return mayFollowWallClock ? now() + MAX_CLOCK_ERROR_MILLIS + MAX_TRUSTED_LEAD_MILLIS : 0;
    }

    /** Returns the latest time to which a call has moved the watermark. */
    public long confirmed() {
        return confirmed;
    }

    /** Returns the latest window that can have been published. */
    long lastClosableWindow() {
        return settings.windowOf(atMost()) - 1;
    }

    /** Returns the latest window that should be closed by now. */
    long lastDueWindow() {
        return settings.windowOf(mayFollowWallClock ? atMost() - 2 * MAX_CLOCK_ERROR_MILLIS : confirmed) - 1;
    }

    void request(long time) {
        requested = Math.max(requested, time);
    }

    void confirm(long time) {
        confirmed = Math.max(confirmed, time);
    }

    void requestWallClock() {
        mayFollowWallClock = true;
    }
}
