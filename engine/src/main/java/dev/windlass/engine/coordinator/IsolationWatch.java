package dev.windlass.engine.coordinator;

import dev.windlass.engine.health.Timeout;

/** Finds a coordinator that can write to the metadata store, and so is not replaced, but cannot hear the other nodes. */
final class IsolationWatch {
    /** How many rounds of reports a new coordinator gets to hear from a majority of the voters. */
    private static final int FIRST_ROUNDS = 24;

    private final Roster roster;
    private final Timeout withoutMajority;
    private boolean metMajority;

    IsolationWatch(Roster roster) {
        this.roster = roster;
        this.withoutMajority = new Timeout(roster::round);
    }

    /**
     * Notes whether this coordinator hears a majority of the voters. Time without a lease does not count against it,
     * since the voters are then probably down, and no other node could do better.
     */
    void startRound(boolean holdsLease) {
        boolean hearsMajority = roster.hearsMajorityOfVoters();
        withoutMajority.runWhile(holdsLease && !hearsMajority);
        metMajority = holdsLease && (metMajority || hearsMajority);
    }

    boolean isCutOff() {
        return withoutMajority.hasReached(metMajority ? SilenceLimit.LATE_ROUNDS + 1 : FIRST_ROUNDS);
    }
}
