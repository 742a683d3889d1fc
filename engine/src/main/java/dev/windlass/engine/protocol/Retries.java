package dev.windlass.engine.protocol;

/** The client's part in the promise that no record is late through the cluster's fault. Windows wait no longer. */
public final class Retries {
    /** A client gives up on a request after this long, and then avoids that node until it answers again. */
    public static final long TIMEOUT_MILLIS = 4_000;

    /** It sends the request again within 2 s of a time-out or a refusal. The rest is for the request to arrive. */
    public static final long RETRY_MILLIS = 2_250;

    /** So a request that meets a silent node reaches another this much later. */
    public static final long DETOUR_MILLIS = TIMEOUT_MILLIS + RETRY_MILLIS;

    private Retries() {}
}
