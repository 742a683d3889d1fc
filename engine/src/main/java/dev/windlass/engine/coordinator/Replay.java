package dev.windlass.engine.coordinator;

/**
 * What a restored cluster has decided about its replay: see {@link ReplayClosing}.
 *
 * @param knowsAllSenders whether an admin has said that every sender has registered
 * @param wasLive whether the backed-up cluster's windows closed as time passed
 * @param liveAt the cluster's time at the switch to the wall clock, once there has been one
 */
record Replay(boolean knowsAllSenders, boolean wasLive, long liveAt) {
    static final Replay NOT_BEGUN = new Replay(false, false, 0);

    static Replay after(boolean wasLive) {
        return new Replay(/* knowsAllSenders= */ false, wasLive, 0);
    }

    Replay withAllSenders() {
        return new Replay(/* knowsAllSenders= */ true, wasLive, liveAt);
    }

    Replay endedAt(long time) {
        return new Replay(knowsAllSenders, wasLive, time);
    }
}
