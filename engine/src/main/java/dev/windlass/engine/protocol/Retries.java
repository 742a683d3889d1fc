package dev.windlass.engine.protocol;

/** How soon a client is expected to send a batch that the cluster has delayed. Windows wait no longer. */
public final class Retries {
    /** After a refusal or a broken connection: the second for which clients are told to wait, and the retry itself. */
    public static final long AFTER_REFUSAL_MILLIS = 2_000;

    /** After sending it to a node that stays silent: a time-out of 4 s, and the retry elsewhere. */
    public static final long AFTER_SILENCE_MILLIS = 5_000;

    /** After the verdict on the batch ahead of it in the client's queue. */
    public static final long NEXT_IN_QUEUE_MILLIS = 1_000;

    private Retries() {}
}
