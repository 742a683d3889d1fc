package dev.windlass.engine.closing;

/**
 * The time in which the cluster could not take input, as far as its clients may not have made up for it. Unlike the rest of their {@linkplain
 * Queues setback}, no sender can cause it by itself, and so it needs no limit.
 */
final class Arrears {
    /** The fields of this class. */
    record Saved(long catchUpMillis, long neededAt, long agelessUntil) {
        static final Saved NONE = new Saved(0, 0, Long.MIN_VALUE);
    }

    /** How long clients may still need to make up for it. */
    private long catchUpMillis;

    /** When a client was last kept waiting, or seen to be behind. */
    private long neededAt;

    /** Until when a queue may go on whose batches do not show how far it has come. */
    private long agelessUntil;

    Arrears(Saved saved) {
        this.catchUpMillis = saved.catchUpMillis();
        this.neededAt = saved.neededAt();
        this.agelessUntil = saved.agelessUntil();
    }

    Saved save() {
        return new Saved(catchUpMillis, neededAt, agelessUntil);
    }

    long millis() {
        return catchUpMillis / Queues.MILLIS_PER_MILLI_REGAINED;
    }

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
