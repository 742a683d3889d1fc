package dev.windlass.cluster.ledgers;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;

/**
 * Holds a busy node's small appends until the wall clock's next tick. All nodes then send at the same moment, so each bookie gets a
 * round's entries in one burst and syncs them once, and each thread on their way is woken once. Clocks that differ only share less.
 *
 * <p>Waiting gathers nothing from senders that wait for each answer, and would slow them down. Their appends come just after a
 * round, and not all through the next. So a node tries holding every ten seconds if it is busy enough, and goes on only while appends also
 * come late in the rounds.
 */
final class AppendRounds {
    static final long ROUND_NANOS = Long.getLong("x.round", 20) * 1_000_000L;

    /** So many rounds are judged together. */
    static final int ROUNDS_PER_SPAN = 16;

    static final int SPANS_PER_TRY = 32;

    private final LongSupplier wallNanos;
    private final ObjLongConsumer<Runnable> afterNanos;
    private List<Runnable> held = new ArrayList<>();
    private boolean isHolding;
    private boolean hasTimer;
    private long span;
    private int arrivals;
    private int lateArrivals;

    AppendRounds(LongSupplier wallNanos, ObjLongConsumer<Runnable> afterNanos) {
        this.wallNanos = wallNanos;
        this.afterNanos = afterNanos;
    }

    /** Runs the sends in the order of these calls, so one that may not wait takes all earlier ones with it. None may block. */
    synchronized void add(Runnable send, boolean mayWait) {
        held.add(send);
        long now = wallNanos.getAsLong();
        if (mayWait) {
            noteArrival(now);
        }
        if (!mayWait || !isHolding) {
            release();
        } else if (!hasTimer) {
            hasTimer = true;
            afterNanos.accept(this::endRound, ROUND_NANOS - now % ROUND_NANOS);
        }
    }

    /** Sends all that is held. */
    synchronized void release() {
        List<Runnable> sends = held;
        held = new ArrayList<>();
        sends.forEach(Runnable::run);
    }

    private synchronized void endRound() {
        hasTimer = false;
        release();
    }

    private void noteArrival(long now) {
        long current = now / (ROUND_NANOS * ROUNDS_PER_SPAN);
        if (current != span) {
            boolean isBusy = current == span + 1 && arrivals >= ROUNDS_PER_SPAN;
            // All nodes try at once. One that held alone would see the senders come at any time, from the others.
            isHolding = !Boolean.getBoolean("x.off") && isBusy && (isHolding ? 4 * lateArrivals >= arrivals : current % SPANS_PER_TRY == 0);
            span = current;
            arrivals = 0;
            lateArrivals = 0;
        }
        arrivals++;
        if (now % ROUND_NANOS >= ROUND_NANOS / 2) {
            lateArrivals++;
        }
    }
}
