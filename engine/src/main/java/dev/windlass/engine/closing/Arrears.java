package dev.windlass.engine.closing;

import org.jspecify.annotations.Nullable;

/**
 * The time in which the cluster could not take input, as far as its clients may not have made up for it. Unlike the rest of their {@linkplain
 * Queues setback}, no sender can begin it by itself, and so it needs no limit.
 */
final class Arrears {
    /** The fields of this class. */
    record Saved(
            long catchUpMillis,
            long neededAt,
            long agelessUntil,
            @Nullable Long troubledAt) {
        static final Saved NONE = new Saved(0, 0, Long.MIN_VALUE, null);
    }

    /** How long clients may still need to make up for it. */
    private long catchUpMillis;

    /** When a client was last kept waiting, or seen to be behind. */
    private long neededAt;

    /** Until when a queue may go on whose batches do not show how far it has come. */
    private long agelessUntil;

    /** When a failure or a shortage last kept batches out, unless the cluster has recovered since. */
    private @Nullable Long troubledAt;

    Arrears(Saved saved) {
        this.troubledAt = saved.troubledAt();
        this.catchUpMillis = saved.catchUpMillis();
        this.neededAt = saved.neededAt();
        this.agelessUntil = saved.agelessUntil();
    }

    Saved save() {
        return new Saved(catchUpMillis, neededAt, agelessUntil, troubledAt);
    }

    long millis() {
        return catchUpMillis / Queues.MILLIS_PER_MILLI_REGAINED;
    }

    /** Tells whether the cluster or a client has been behind ever since a failure or a shortage. */
    boolean isRecovering() {
        return troubledAt != null;
    }

    /** Notes that a failure or a shortage is still being felt. */
    void noteTrouble(long now) {
        troubledAt = now;
    }

    /** Notes that windows are published as they close, and have been up to that moment. */
    void noteKeepingUp(long publishedUntil) {
        if (troubledAt != null && troubledAt < publishedUntil && catchUpMillis == 0) {
            troubledAt = null;
        }
    }

    /** Adds the time of an outage or a shortage, or in which the recovery from one has kept batches waiting. */
    void add(long millis, long now) {
        catchUpMillis += millis * Queues.MILLIS_PER_MILLI_REGAINED;
        neededAt = now;
    }

    /** Lets clients catch up. All have if none was behind since the given moment. */
    void runDown(long millis, long unneededSince) {
        catchUpMillis = neededAt < unneededSince ? 0 : Math.max(0, catchUpMillis - millis);
    }

    void limitTo(long millis) {
        catchUpMillis = Math.clamp(millis * Queues.MILLIS_PER_MILLI_REGAINED, 0, catchUpMillis);
    }

    void noteNeeded(long now) {
        neededAt = now;
    }

    void noteAgeless(long now, long until) {
        neededAt = now;
        agelessUntil = Math.max(agelessUntil, until);
    }

    /** Returns when such a queue has sent all that it would have sent by a window's due time. */
    long lastSent(long due) {
        return Math.min(agelessUntil, due + millis());
    }
}
