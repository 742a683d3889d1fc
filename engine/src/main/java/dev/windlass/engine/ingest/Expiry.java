package dev.windlass.engine.ingest;

/** Which verdicts may be forgotten: old ones, unless a repeat could still add to an unpublished window. */
record Expiry(long decidedBefore, long published) {
    boolean isOld(long decidedAt) {
        return decidedAt < decidedBefore;
    }

    boolean covers(long decidedAt, long lastWindow) {
        return isOld(decidedAt) && lastWindow <= published;
    }

    boolean covers(Decision decision) {
        return covers(decision.decidedAt(), decision.lastWindow());
    }
}
