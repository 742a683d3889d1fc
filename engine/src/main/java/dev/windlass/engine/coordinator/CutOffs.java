package dev.windlass.engine.coordinator;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Notices that the coordinator's own network keeps failing, each time too briefly for a takeover. Only its resignation
 * gets it out of the way then, since it cannot drop itself from a plan.
 */
final class CutOffs {
    /** With fewer nodes, one that is down looks the same as this one being cut off. */
    private static final int MIN_NODES = 3;

    private static final int SILENT_ROUNDS = 4;
    private static final int TOO_MANY = 4;
    private static final int MEMORY_ROUNDS = 120;

    private final Roster roster;
    private final int self;
    private final Deque<Long> recentRounds = new ArrayDeque<>();
    private boolean cutOff;

    CutOffs(Roster roster, int self) {
        this.roster = roster;
        this.self = self;
    }

    void startRound() {
        boolean wasCutOff = cutOff;
        cutOff = roster.nodes().count() >= MIN_NODES
                && roster.nodes().allMatch(node -> node == self || roster.silentRounds(node) >= SILENT_ROUNDS);
        if (cutOff && !wasCutOff) {
            recentRounds.add(roster.round());
        }
        recentRounds.removeIf(round -> roster.round() - round > MEMORY_ROUNDS);
    }

    boolean areFrequent() {
        return recentRounds.size() >= TOO_MANY;
    }
}
