package dev.windlass.client;

import java.time.Duration;

/**
 * A sender's hold, which keeps the wall clock from closing the windows that the sender still has links for. It is for one
 * thread. Senders that use the same name share a hold, which never moves back.
 */
public final class Hold {
    /**
     * How often a hold is renewed within its lifetime. That is often enough that an outage finds it with nearly all
     * of its time left.
     */
    private static final int RENEWALS_PER_TTL = 20;

    private final WindlassClient client;
    private final String name;
    private final Duration ttl;
    private long heldTime = Long.MIN_VALUE;
    private long renewAtNanos = System.nanoTime();

    /** Takes the arguments of {@link WindlassClient#hold}. Nothing is held before {@link #keepFrom}. */
    public Hold(WindlassClient client, String name, Duration ttl) {
        this.client = client;
        this.name = name;
        this.ttl = ttl;
    }

    /**
     * Keeps the window of a time open, and all later ones. Call it often: it asks the cluster only if the time has moved on, or
     * the hold is due to be renewed.
     */
    public void keepFrom(long time) {
        keepFrom(time, ttl);
    }

    /**
     * Like {@link #keepFrom(long)}, but if this call moves or renews the hold, it lasts for {@code lasting} instead
     * of the usual time.
     */
    public void keepFrom(long time, Duration lasting) {
        if (time > heldTime || System.nanoTime() - renewAtNanos >= 0) {
            client.hold(name, time, lasting);
            heldTime = Math.max(heldTime, time);
            renewAtNanos = System.nanoTime() + ttl.toNanos() / RENEWALS_PER_TTL;
        }
    }

    public void release() {
        client.releaseHold(name);
        heldTime = Long.MIN_VALUE;
    }
}
