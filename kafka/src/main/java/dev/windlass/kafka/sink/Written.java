package dev.windlass.kafka.sink;

import dev.windlass.client.Window;

/**
 * How far a sink has come in its cluster's windows.
 *
 * @param next every change of an earlier window is in the topic
 * @param accounts this total and the others are those of the window before, or {@link #UNKNOWN}
 */
record Written(String clusterId, long next, long accounts, long components, long retractions) {
    private static final long UNKNOWN = -1;

    static Written atFirstWindow(String clusterId) {
        return new Written(clusterId, 0, 0, 0, 0);
    }

    static Written withoutTotals(String clusterId, long next) {
        return new Written(clusterId, next, UNKNOWN, UNKNOWN, UNKNOWN);
    }

    static Written after(String clusterId, Window window) {
        return new Written(
                clusterId, window.window() + 1, window.accounts(), window.components(), window.totalRetractions());
    }

    /**
     * Tells whether no ring has changed up to a later window. Without a retraction, every change adds an account or
     * joins two components, so equal totals mean that there was none.
     */
    boolean isUnchangedIn(Window later) {
        return later.accounts() == accounts
                && later.components() == components
                && later.totalRetractions() == retractions;
    }
}
