package dev.windlass.engine.closing;

import dev.windlass.engine.protocol.TimeLimits;

/**
 * Counts how long a cluster has delayed its clients before its first {@link WindowCloser} runs: while it waited for its
 * nodes, or was down on the manual clock. {@link Queues} calls that time the setback.
 */
public final class EarlySetback {
    private final Queues queues = new Queues(Queues.Saved.NONE);

    /** The time up to which the clients' delay has been counted. */
    private long knownUntil;

    /** Starts counting, with ingest taken to have been down since {@code downSince}. */
    public EarlySetback(long downSince) {
        this.knownUntil = downSince;
    }

    /** Takes in whether ingest has been up since the last call. */
    public void review(long now, boolean up) {
        long millis = Math.max(0, now - knownUntil);
        knownUntil = now;
        if (up) {
            queues.runDown(millis);
        } else {
            queues.noteStopped(millis, 0, Long.MAX_VALUE);
        }
    }

    /** Returns the delays with which the first {@link WindowCloser} begins. */
    public Delays.Saved handOver(long clusterTime) {
        // Every cluster takes some seconds to start. Only a long delay counts as arrears too, which let windows wait
        // beyond their usual limit.
        if (queues.setbackMillis() > TimeLimits.BOUND_MILLIS / 2) {
            queues.arrears().add(queues.setbackMillis(), 0);
            queues.arrears().noteTrouble(0);
        }
        return Delays.Saved.beginningAt(clusterTime, queues.save());
    }
}
