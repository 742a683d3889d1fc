package dev.windlass.engine.protocol;

/**
 * The time-outs and retries that clients are assumed to use. Windows wait as long as these need and no longer, so that
 * no record is late through the cluster's fault.
 */
public final class Retries {
    /** A client gives up on a request after this long, and then avoids that node until it answers again. */
    public static final long TIMEOUT_MILLIS = 4_000;

    /**
     * A client sends a request again within 2 s of a time-out or a refusal. The other 250 ms are for the request to
     * arrive.
     */
    public static final long RETRY_MILLIS = 2_250;

    /** How much later a request reaches a working node if it first goes to a silent one: a time-out and a retry. */
    public static final long DETOUR_MILLIS = TIMEOUT_MILLIS + RETRY_MILLIS;

    private Retries() {}
}
