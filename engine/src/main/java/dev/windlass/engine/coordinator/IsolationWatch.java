package dev.windlass.engine.coordinator;

import dev.windlass.engine.health.Timeout;

/** Finds a coordinator that can write to the metadata store, and so is not replaced, but cannot hear the other nodes. */
final class IsolationWatch {
    /** Time to meet the voters. */
    private static final int FIRST_ROUNDS = 24;

    private final Roster roster;
    private final Timeout withoutMajority;
    private boolean metMajority;

    IsolationWatch(Roster roster) {
        this.roster = roster;
        this.withoutMajority = new Timeout(roster::round);
    }

    /** Without a lease the voters are probably down, and nobody else could do better. They get time to start again. */
    void startRound(boolean holdsLease) {
        boolean hearsMajority = roster.hearsMajorityOfVoters();
        withoutMajority.runWhile(holdsLease && !hearsMajority);
        metMajority = holdsLease && (metMajority || hearsMajority);
    }

    boolean isCutOff() {
        return withoutMajority.hasReached(metMajority ? SilenceLimit.LATE_ROUNDS + 1 : FIRST_ROUNDS);
    }
}
