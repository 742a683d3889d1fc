package dev.windlass.simulation.world;

/** A run went wrong. The message holds the seed that replays it, its faults and the end of its log. */
public final class SimulationFailure extends AssertionError {
    private static final int SHOWN_LINES = 60;

    SimulationFailure(long seed, RunLog log, Throwable cause) {
        super(
                "Seed " + seed + " failed: " + cause + "\nFaults:\n" + log.faults() + "\nThe end of the log:\n"
                        + log.lastLines(SHOWN_LINES),
                cause);
    }
}
