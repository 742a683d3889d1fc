package dev.windlass.kafka.sink;

import dev.windlass.client.Window;
import dev.windlass.kafka.sink.Failures.Halt;

/**
 * A sink's progress, as it is stored: {@code windlass 1 CLUSTER_ID NEXT_WINDOW ACCOUNTS COMPONENTS RETRACTIONS}.
 *
 * @param next every change of an earlier window is in the topic
 * @param accounts this total and the others are those of the window before, or {@link #UNKNOWN}
 */
record Written(String clusterId, long next, long accounts, long components, long retractions) {
    private static final long UNKNOWN = -1;

    private static final String FORMAT = "1";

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
     * Without a retraction, every change adds an account or joins two components. So if the totals are the same, no window up to that one
     * has any.
     */
    boolean isUnchangedIn(Window later) {
        return later.accounts() == accounts
                && later.components() == components
                && later.totalRetractions() == retractions;
    }

    String text() {
        return "windlass " + FORMAT + " " + clusterId + " " + next + " " + accounts + " " + components + " "
                + retractions;
    }

    static Written parse(String text) {
        if (!text.matches("windlass " + FORMAT + " \\S+( -?[0-9]{1,18}){4}")) {
            throw new Halt("The sink's progress was written by another program, or by a newer Windlass");
        }
        String[] words = text.split(" ", -1);
        return new Written(
                words[2],
                Long.parseLong(words[3]),
                Long.parseLong(words[4]),
                Long.parseLong(words[5]),
                Long.parseLong(words[6]));
    }
}
