package dev.windlass.cluster;

/** Why a node's process should end, and the status that tells its supervisor whether to start it again. */
public record Departure(int exitStatus, String reason) {
    /** The statuses are EX_TEMPFAIL and EX_CONFIG of sysexits.h. */
    public static final int START_AGAIN = 75;

    public static final int STAY_DOWN = 78;
}
