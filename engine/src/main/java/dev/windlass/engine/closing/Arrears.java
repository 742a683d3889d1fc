package dev.windlass.engine.closing;

import static dev.windlass.engine.protocol.Retries.DETOUR_MILLIS;

import org.jspecify.annotations.Nullable;

/**
 * The time that clients have lost to outages and shortages, and may not have made up yet. Windows wait that much longer
 * for a client with a backlog. Unlike the other delays that {@link Queues} counts, no sender can cause these by itself,
 * so they need no limit.
 *
 * <p>The times of several outages add up for as long as some client may be behind. Batches from a clock that is a few seconds fast
 * keep only the longest such sum alive.
 */
final class Arrears {
    /** The stored form of the arrears. */
    record Saved(
            long catchUpMillis,
            long neededAt,
            long agelessUntil,
            @Nullable Long troubledAt,
            long shownMillis,
            long shownAt,
            long agelessMillis) {
        static final Saved NONE = new Saved(0, 0, Long.MIN_VALUE, null, 0, 0, 0);
    }

    /** How long clients may still need to make up the lost time. */
    private long catchUpMillis;

    /** When a client was last kept waiting, or may have been behind. */
    private long neededAt;

    /** The part of {@link #catchUpMillis} since the last time at which no client was kept waiting or had a batch that may be overdue. */
    private long shownMillis;

    /** Like {@link #neededAt}, without the batches from a clock that is a few seconds fast. */
    private long shownAt;

    /** The part of {@link #catchUpMillis} that a backlog of unknown age gets: the most that {@link #shownMillis} has been, run down. */
    private long agelessMillis;

    /** Until when to expect more of a client's backlog whose batches do not show how far behind it is. */
    private long agelessUntil;

    /** When a failure or a shortage last kept batches out, unless the cluster has recovered since. */
    private @Nullable Long troubledAt;

    Arrears(Saved saved) {
        this.troubledAt = saved.troubledAt();
        this.catchUpMillis = saved.catchUpMillis();
        this.neededAt = saved.neededAt();
        this.agelessUntil = saved.agelessUntil();
        this.shownMillis = saved.shownMillis();
        this.shownAt = saved.shownAt();
        this.agelessMillis = saved.agelessMillis();
    }

    Saved save() {
        return new Saved(catchUpMillis, neededAt, agelessUntil, troubledAt, shownMillis, shownAt, agelessMillis);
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

    /**
     * Notes that windows are being published promptly, up to the time {@code publishedUntil}. That ends a recovery if
     * no client still needs to catch up.
     */
    void noteKeepingUp(long publishedUntil) {
        if (troubledAt != null && troubledAt < publishedUntil && catchUpMillis == 0) {
            troubledAt = null;
        }
    }

    /** Adds the time of an outage or a shortage, or in which the recovery from one has kept batches waiting. */
    void add(long millis, long now) {
        catchUpMillis += millis * Queues.MILLIS_PER_MILLI_REGAINED;
        shownMillis += millis * Queues.MILLIS_PER_MILLI_REGAINED;
        agelessMillis = Math.max(agelessMillis, shownMillis);
        noteNeeded(now);
    }

    /**
     * Reduces the time that clients need to catch up by {@code millis}, or to 0 if none has been behind for a while.
     *
     * @param gapMillis the longest pause between the batches of a client that is behind
     */
    void runDown(long millis, long now, long gapMillis) {
        long silentSince = now - gapMillis - DETOUR_MILLIS;
        catchUpMillis = neededAt < silentSince - gapMillis ? 0 : Math.max(0, catchUpMillis - millis);
        shownMillis = shownAt < silentSince ? 0 : Math.max(0, shownMillis - millis);
        agelessMillis = Math.clamp(agelessMillis - millis, 0, catchUpMillis);
    }

    void limitTo(long millis) {
        catchUpMillis = Math.clamp(millis * Queues.MILLIS_PER_MILLI_REGAINED, 0, catchUpMillis);
        shownMillis = Math.min(shownMillis, catchUpMillis);
        agelessMillis = Math.min(agelessMillis, catchUpMillis);
    }

    void noteNeeded(long now) {
        neededAt = now;
        shownAt = now;
    }

    void noteAgeless(long now, long until) {
        neededAt = now;
        agelessUntil = Math.max(agelessUntil, until);
    }

    /**
     * Returns by when a client with a backlog of unknown age has sent all that it would have sent by a window's due
     * time.
     */
    long lastSent(long due) {
        return Math.min(agelessUntil, due + agelessMillis / Queues.MILLIS_PER_MILLI_REGAINED);
    }
}
