package dev.windlass.engine.coordinator;

/** Makes a voter wait longer while coordinators are deposed too soon to learn that the cluster is starved. */
final class Turnover {
    private static final long SHORT_TERM_MILLIS = 6_000;

    private long term;
    private long termSeenAt;
    private boolean lastWasShort;
    private int factor = 1;

    /** Takes in the current term, and returns how many times longer than usual to wait for its coordinator. */
    int factorAt(long now, long currentTerm) {
        long endedTerms = currentTerm - term;
        boolean isShort = now - termSeenAt < Math.max(1, endedTerms) * factor * SHORT_TERM_MILLIS;
        if (!isShort) {
            factor = 1;
            lastWasShort = false;
        }
        if (endedTerms > 0) {
            factor = lastWasShort ? Math.min(2 * factor, Patience.MAX_FACTOR) : factor;
            lastWasShort = isShort && term > 0;
            term = currentTerm;
            termSeenAt = now;
        }
        return factor;
    }
}
