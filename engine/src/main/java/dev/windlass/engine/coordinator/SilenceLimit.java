package dev.windlass.engine.coordinator;

import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.protocol.Directive;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Decides how long a node may be silent before it counts as down, by learning from the silences that nodes have come
 * back from.
 *
 * <p>A cluster is <em>steady</em> while every answer is prompt. One late answer makes it <em>ordinary</em> for some
 * minutes. It is <em>starved</em> when several nodes fall silent for a while, and dropping one would only add to the
 * load. One or two such nodes, however often they are silent, are not enough for that.
 */
final class SilenceLimit {
    static final int MAX_FACTOR = 8;

    /**
     * With rounds of 250 ms, a silent node counts as down after 1.25 s in a steady cluster, and after 2 s in an
     * ordinary one.
     */
    static final int STEADY_ROUNDS = 5;

    static final int ORDINARY_ROUNDS = 8;

    /** A node that has been silent for so many rounds is half a second late. */
    static final int LATE_ROUNDS = 3;

    /**
     * The limit on silence drops to {@link #STEADY_ROUNDS} after so many rounds without a late answer. That spans
     * several windows, since a cluster is often busy only as one closes.
     */
    private static final int STEADY_AFTER_ROUNDS = 1_200;

    static final int MIN_WITNESSES = 3;
    private static final int NODES_PER_WITNESS = 10;

    /**
     * A node that was away for this much longer than it was waited for has failed, and was not just short of processor
     * time.
     */
    private static final int MAX_EXTRA_ROUNDS = 16;

    private static final int MIN_MEMORY_ROUNDS = 60;
    private static final int MAX_MEMORY_ROUNDS = 240;

    private final LongSupplier round;
    private final Map<Integer, Silence> lastSilences = new TreeMap<>();
    private final int witnesses;
    private final Timeout sinceLateAnswer;
    private long starvedSince;
    private long starvedUntil;
    private int starvedFactor;
    private boolean manySilent;

    private record Silence(int rounds, long endRound) {}

    /** Goes on from what the previous coordinator last announced. {@code round} counts from 0. */
    SilenceLimit(LongSupplier round, int nodes, Directive.Starvation inherited) {
        inherited
                .signs()
                .forEach(sign ->
                        lastSilences.put(sign.node(), new Silence(sign.rounds(), -sign.ageRounds() - ORDINARY_ROUNDS)));
        this.round = round;
        this.sinceLateAnswer = new Timeout(round);
        this.witnesses = Math.max(MIN_WITNESSES, nodes / NODES_PER_WITNESS);
        this.starvedFactor = inherited.patience();
        this.starvedUntil = starvedFactor > 1 ? MIN_MEMORY_ROUNDS : -MAX_MEMORY_ROUNDS;
    }

    /** Returns for how many rounds a node may be silent. */
    int rounds() {
        boolean steady = round.getAsLong() >= MIN_MEMORY_ROUNDS && !sinceLateAnswer.isWithin(STEADY_AFTER_ROUNDS);
        return (steady && starvedFactor == 1 ? STEADY_ROUNDS : ORDINARY_ROUNDS) * factor();
    }

    /** Returns how many times longer than usual to wait, because many nodes are, or may be, stalling from overload. */
    int factor() {
        return Math.max(starvedFactor, manySilent ? 2 : 1);
    }

    Directive.Starvation describe() {
        List<Directive.Silence> signs = lastSilences.entrySet().stream()
                .filter(last -> starvedFactor == 1 && age(last.getValue()) < MIN_MEMORY_ROUNDS)
                .map(last ->
                        new Directive.Silence(last.getKey(), last.getValue().rounds(), (int) age(last.getValue())))
                .toList();
        return new Directive.Starvation(factor(), signs, /* prompt= */ false);
    }

    /**
     * Takes in for how many rounds each node has been silent, by node number and with 0 for one that is down. If the
     * present silences would prove the cluster overloaded once they end, the limit is raised already. Otherwise
     * learning that would always cost one more node.
     */
    void startRound(IntStream silentRounds) {
        int[] silences = silentRounds.toArray();
        IntPredicate isSilent = node -> factorFor(silences[node]) > 1;
        IntPredicate wasSilent =
                node -> lastSilences.containsKey(node) && age(lastSilences.get(node)) < MIN_MEMORY_ROUNDS;
        manySilent = IntStream.range(0, silences.length).anyMatch(isSilent)
                && IntStream.range(0, silences.length)
                                .filter(isSilent.or(wasSilent))
                                .count()
                        >= witnesses;
        if (round.getAsLong() > starvedUntil) {
            starvedFactor = 1;
        }
    }

    /** Notes that a process, which may be the coordinator's own, has answered after so many silent rounds. */
    void noteAnswer(int node, int silentRounds) {
        noteSilence(node, silentRounds, 0);
    }

    /**
     * Notes a silence that ended some rounds ago. A node reports its own stalls, because in an overloaded cluster most
     * of them happen while no coordinator is watching.
     */
    void noteSilence(int node, long silentRounds, long ageRounds) {
        if (ageRounds >= MAX_MEMORY_ROUNDS
                || silentRounds < LATE_ROUNDS
                || silentRounds > factor() * ORDINARY_ROUNDS + MAX_EXTRA_ROUNDS) {
            return;
        }
        sinceLateAnswer.restart();
        if (factorFor((int) silentRounds) > 1) {
            lastSilences.put(node, new Silence((int) silentRounds, round.getAsLong() - ageRounds));
            weighSilences();
        }
    }

    /**
     * Tells whether a silence that ended some rounds ago is long and recent enough to be a sign of an overloaded
     * cluster.
     */
    static boolean isSignOfStarvation(long silentRounds, long ageRounds) {
        return ageRounds < MAX_MEMORY_ROUNDS && factorFor((int) silentRounds) > 1;
    }

    /**
     * Works out from the recent silences how much longer than usual to wait. The longer that overload has lasted, the
     * longer it is remembered, so one hiccup is soon forgotten.
     */
    private void weighSilences() {
        long now = round.getAsLong();
        starvedSince = now > starvedUntil + MIN_MEMORY_ROUNDS ? now : starvedSince;
        long memory = Math.min(MIN_MEMORY_ROUNDS + 2 * (now - starvedSince), MAX_MEMORY_ROUNDS);
        int[] recent = lastSilences.values().stream()
                .filter(silence -> age(silence) < memory)
                .mapToInt(Silence::rounds)
                .sorted()
                .toArray();
        if (recent.length >= witnesses) {
            starvedFactor = Math.max(starvedFactor, factorFor(recent[recent.length - witnesses]));
            starvedUntil = now + memory;
        }
    }

    private long age(Silence silence) {
        return round.getAsLong() - silence.endRound();
    }

    /** Returns the factor by which the ordinary limit must grow to outlast a silence twice as long as this one. */
    private static int factorFor(int silentRounds) {
        return Math.clamp(Math.ceilDiv(2 * silentRounds, ORDINARY_ROUNDS), 1, MAX_FACTOR);
    }
}
