package dev.windlass.engine.health;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/** One node's {@link Health}, and the time-outs that turn what is seen of it into events. Time is counted in rounds. */
public final class NodeHealth {
    /**
     * A process that still shows {@linkplain #notePulse signs of life} is busy and not gone, so its reports are awaited
     * this many times as long.
     */
    private static final int BUSY_FACTOR = 4;

    private static final int FIRST_REST_ROUNDS = 4;
    private static final int MAX_REST_ROUNDS = 128;
    private static final int FORGIVEN_AFTER_ROUNDS = 240;

    private final LongSupplier round;
    private final Timeout sinceAnswer;
    private final Timeout sincePulse;
    private final Backoff rest;
    private final Map<Lack, Timeout> lacking = new EnumMap<>(Lack.class);
    private final Set<Lack> overdue = EnumSet.noneOf(Lack.class);
    private Health state = Health.UNKNOWN;
    private boolean crashed;

    public NodeHealth(LongSupplier round) {
        this.round = round;
        this.sinceAnswer = Timeout.started(round);
        this.sincePulse = Timeout.started(round);
        this.rest = new Backoff(round, FIRST_REST_ROUNDS, MAX_REST_ROUNDS, FORGIVEN_AFTER_ROUNDS);
    }

    public Health state() {
        return state;
    }

    /** Returns how many rounds have begun since its last answer. */
    public int silentRounds() {
        return (int) Math.min(sinceAnswer.elapsed(), Integer.MAX_VALUE);
    }

    /** Returns what it was last found to lack, even if it has fallen silent since. */
    public Set<Lack> lacks() {
        return lacking.keySet();
    }

    /** Returns those of its lacks that have lasted too long. */
    public Set<Lack> overdue() {
        return overdue;
    }

    /** Returns for how many rounds on end it has had a lack. */
    public long lackingRounds(Lack lack) {
        Timeout since = lacking.get(lack);
        return since == null ? 0 : since.elapsed();
    }

    /** Tells whether its port has refused a connection since its last answer. */
    public boolean hasCrashed() {
        return crashed;
    }

    public void noteAnswer() {
        crashed = false;
        sinceAnswer.restart();
        sincePulse.restart();
        apply(Health.Event.ANSWERED);
    }

    /** Notes that its process runs and can be reached, which says nothing about its work. */
    public void notePulse() {
        sincePulse.restart();
    }

    public void noteCrash() {
        crashed = true;
        apply(Health.Event.LOST);
    }

    /**
     * Notes that a plan has left the node out. It then gets no work for a while, which is longer each time that this
     * happens soon after the last.
     */
    public void noteDropped() {
        rest.fail();
        if (state.getsWork()) {
            apply(Health.Event.WELL);
        }
    }

    /** Counts the node as down if it has been silent for more than so many rounds. */
    public void judgeSilence(long limit) {
        judgeSilence(limit, limit);
    }

    /** Like {@link #judgeSilence(long)}, with a separate limit for a process that shows no sign of life at all. */
    public void judgeSilence(long pulseLimit, long limit) {
        if (sincePulse.elapsed() > pulseLimit || sinceAnswer.elapsed() > BUSY_FACTOR * limit) {
            apply(Health.Event.LOST);
        }
    }

    /** Takes in what the node lacks now, and for how many rounds in a row each lack is tolerated. */
    public void judgeLacks(Set<Lack> lacks, ToLongFunction<Lack> tolerance) {
        lacking.keySet().retainAll(lacks);
        overdue.clear();
        for (Lack lack : lacks) {
            if (lacking.computeIfAbsent(lack, _ -> Timeout.started(round)).hasReached(tolerance.applyAsLong(lack))) {
                overdue.add(lack);
            }
        }
        if (lacks.isEmpty()) {
            apply(rest.isWaiting() ? Health.Event.WELL : Health.Event.RESTED);
        } else {
            apply(overdue.isEmpty() ? Health.Event.LACKING : Health.Event.LACKED_TOO_LONG);
        }
    }

    private void apply(Health.Event event) {
        state = state.after(event);
    }
}
