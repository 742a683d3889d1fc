package dev.windlass.engine.coordinator;

import dev.windlass.engine.protocol.Directive;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Stretches the time-outs while the cluster is starved, since giving a node up would then only add to the load.
 *
 * <p>The sign of starvation is that several nodes fall silent for a while. One or two that do, however often, change
 * nothing.
 */
final class Patience {
    static final int MAX_FACTOR = 8;

    private static final int MIN_WITNESSES = 3;
    private static final int NODES_PER_WITNESS = 10;

    /** A node that was away for this much longer than it was waited for has failed, and was not just starved. */
    private static final int MAX_EXTRA_ROUNDS = 16;

    private static final int MIN_MEMORY_ROUNDS = 60;
    private static final int MAX_MEMORY_ROUNDS = 240;

    private final Map<Integer, Silence> lastSilences = new TreeMap<>();
    private final int witnesses;
    private long round;
    private long starvedSince;
    private long starvedUntil;
    private int starvedFactor;
    private boolean manySilent;

    private record Silence(int rounds, long endRound) {}

    /** Goes on from what the previous coordinator last announced. */
    Patience(int nodes, int inheritedFactor, List<Directive.Silence> inheritedSigns) {
        inheritedSigns.forEach(sign -> lastSilences.put(
                sign.node(), new Silence(sign.rounds(), -sign.ageRounds() - Roster.DOWN_AFTER_ROUNDS)));
        this.witnesses = Math.max(MIN_WITNESSES, nodes / NODES_PER_WITNESS);
        this.starvedFactor = inheritedFactor;
        this.starvedUntil = inheritedFactor > 1 ? MIN_MEMORY_ROUNDS : -MAX_MEMORY_ROUNDS;
    }

    /** Returns how many times longer than usual to wait for a node. */
    int factor() {
        return Math.max(starvedFactor, manySilent ? 2 : 1);
    }

    Directive.Starvation describe() {
        List<Directive.Silence> signs = lastSilences.entrySet().stream()
                .filter(last -> starvedFactor == 1 && round - last.getValue().endRound() < MIN_MEMORY_ROUNDS)
                .map(last ->
                        new Directive.Silence(last.getKey(), last.getValue().rounds(), (int)
                                (round - last.getValue().endRound())))
                .toList();
        return new Directive.Starvation(factor(), signs);
    }

    /** Takes in for how many rounds each node that is not given up has been silent. */
    void startRound(IntStream silentRounds) {
        round++;
        manySilent = silentRounds.filter(rounds -> factorFor(rounds) > 1).count() >= witnesses;
        if (round > starvedUntil) {
            starvedFactor = 1;
        }
    }

    /** Notes that a process, which may be the coordinator's own, runs again. */
    void noteAnswer(int node, int silentRounds) {
        if (factorFor(silentRounds) == 1 || silentRounds > factor() * Roster.DOWN_AFTER_ROUNDS + MAX_EXTRA_ROUNDS) {
            return;
        }
        lastSilences.put(node, new Silence(silentRounds, round));
        // The longer that starvation has lasted, the longer it is remembered. So one hiccup is soon forgotten.
        starvedSince = round > starvedUntil + MIN_MEMORY_ROUNDS ? round : starvedSince;
        long memory = Math.min(MIN_MEMORY_ROUNDS + 2 * (round - starvedSince), MAX_MEMORY_ROUNDS);
        int[] recent = lastSilences.values().stream()
                .filter(silence -> round - silence.endRound() < memory)
                .mapToInt(Silence::rounds)
                .sorted()
                .toArray();
        if (recent.length >= witnesses) {
            starvedFactor = Math.max(starvedFactor, factorFor(recent[recent.length - witnesses]));
            starvedUntil = round + memory;
        }
    }

    /** Returns the factor that waits out a silence twice as long. */
    private static int factorFor(int silentRounds) {
        return Math.clamp(Math.ceilDiv(2 * silentRounds, Roster.DOWN_AFTER_ROUNDS), 1, MAX_FACTOR);
    }
}
