package dev.windlass.engine.closing;

/**
 * The time in which the cluster could not take input, as far as its clients may not have made up for it. Unlike the rest of their {@linkplain
 * Queues setback}, no sender can cause it by itself, and so it needs no limit.
 */
final class Arrears {
    /** Push-back after an outage may be part of it, or a sender's own doing. So it counts only up to this multiple. */
    private static final int RECOVERY_PER_LOST_MILLI = 2;

    /** The fields of this class. */
    record Saved(long catchUpMillis, long neededAt, long agelessUntil, long recoveryMillis) {
        static final Saved NONE = new Saved(0, 0, Long.MIN_VALUE, 0);
    }

    /** How long clients may still need to make up for it. */
    private long catchUpMillis;

    /** When a client was last kept waiting, or seen to be behind. */
    private long neededAt;

    /** Until when a queue may go on whose batches do not show how far it has come. */
    private long agelessUntil;

    /** How much more push-back may count. */
    private long recoveryMillis;

    Arrears(Saved saved) {
        this.recoveryMillis = saved.recoveryMillis();
        this.catchUpMillis = saved.catchUpMillis();
        this.neededAt = saved.neededAt();
        this.agelessUntil = saved.agelessUntil();
    }

    Saved save() {
        return new Saved(catchUpMillis, neededAt, agelessUntil, recoveryMillis);
    }

    long millis() {
        return catchUpMillis / Queues.MILLIS_PER_MILLI_REGAINED;
    }

    /** Adds the time of an outage or a shortage. */
    void add(long millis, long now) {
        recoveryMillis += RECOVERY_PER_LOST_MILLI * millis;
        raise(millis, now);
    }

    boolean isRecovering() {
        return recoveryMillis > 0;
    }

    /** Adds push-back during the recovery. */
    void addPushBack(long millis, long now) {
        recoveryMillis = Math.max(0, recoveryMillis - millis);
        raise(millis, now);
    }

    private void raise(long millis, long now) {
        catchUpMillis += millis * Queues.MILLIS_PER_MILLI_REGAINED;
        neededAt = now;
    }

    /** Lets clients catch up. All have if none was behind since the given moment. */
    void runDown(long millis, long unneededSince) {
        catchUpMillis = neededAt < unneededSince ? 0 : Math.max(0, catchUpMillis - millis);
        recoveryMillis = Math.min(recoveryMillis, RECOVERY_PER_LOST_MILLI * millis());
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
