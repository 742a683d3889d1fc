package dev.windlass.engine.coordinator;

import dev.windlass.engine.health.Backoff;
import dev.windlass.engine.health.Lack;
import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.protocol.Plan;
import java.util.Optional;

/** Judges the coordinator's own health. Dropping itself from a plan does not get it out of the way, but resigning does. */
final class Tenure {
    /** Time to meet the voters, and the least that a slow coordinator serves. */
    private static final int FIRST_ROUNDS = 24;

    /** With fewer nodes, one that is down looks the same as this one being cut off. */
    private static final int MIN_NODES = 3;

    private static final int CUT_OFF_ROUNDS = Patience.LATE_ROUNDS + 1;

    /** What the fourth cut-off in a row earns. */
    private static final int TOO_OFTEN = 8;

    private static final int CALM_ROUNDS = 60;

    private final Roster roster;
    private final int self;
    private final Timeout withoutMajority;
    private final Backoff cutOffs;
    private boolean metMajority;
    private boolean cutOff;
    private boolean cutOffTooOften;

    Tenure(Roster roster, int self) {
        this.roster = roster;
        this.self = self;
        this.withoutMajority = new Timeout(roster::round);
        this.cutOffs = new Backoff(roster::round, 1, TOO_OFTEN, CALM_ROUNDS);
    }

    /** Without a lease the voters are probably down, and nobody else could do better. They get time to start again. */
    void startRound(boolean holdsLease) {
        boolean hearsMajority = roster.hearsMajorityOfVoters();
        withoutMajority.runWhile(holdsLease && !hearsMajority);
        metMajority = holdsLease && (metMajority || hearsMajority);
        boolean wasCutOff = cutOff;
        cutOff = roster.nodes().count() >= MIN_NODES
                && roster.nodes().allMatch(node -> node == self || roster.silentRounds(node) >= CUT_OFF_ROUNDS);
        if (cutOff && !wasCutOff) {
            cutOffTooOften = cutOffs.fail() == TOO_OFTEN;
        }
    }

    /** A slow coordinator first leaves its own plan, so that its successor need not find out again that it is slow. */
    Optional<String> reasonToResign(Plan plan, boolean isOwnPlan) {
        if (withoutMajority.hasReached(metMajority ? CUT_OFF_ROUNDS : FIRST_ROUNDS)) {
            return Optional.of("it does not hear a majority of the voters");
        }
        if (cutOffTooOften) {
            return Optional.of("its network fails again and again");
        }
        boolean tooSlow = roster.health(self).lacks().contains(Lack.CPU)
                && isOwnPlan
                && roster.round() >= FIRST_ROUNDS
                && plan.members().stream().noneMatch(member -> member.node() == self);
        return tooSlow ? Optional.of("it is far slower than the other nodes") : Optional.empty();
    }
}
