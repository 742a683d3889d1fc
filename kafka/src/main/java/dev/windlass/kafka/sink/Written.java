package dev.windlass.kafka.sink;

import dev.windlass.kafka.sink.Failures.Halt;
import dev.windlass.client.Window;
import org.apache.kafka.common.KafkaException;

/**
 * A sink's progress, as it is stored: {@code windlass 1 CLUSTER_ID NEXT_WINDOW ACCOUNTS COMPONENTS}.
 *
 * @param next every change of an earlier window is in the topic
 * @param accounts this total and the other are those of the window before, or {@link #UNKNOWN}
 */
record Written(String clusterId, long next, long accounts, long components) {
    static final long UNKNOWN = -1;

    private static final String FORMAT = "1";

    static Written after(String clusterId, Window window) {
        return new Written(clusterId, window.window() + 1, window.accounts(), window.components());
    }

    /** Every change adds an account or joins two components. So if the totals are the same, no window up to that one has any. */
    boolean isUnchangedIn(Window later) {
        return later.accounts() == accounts && later.components() == components;
    }

    String text() {
        return "windlass " + FORMAT + " " + clusterId + " " + next + " " + accounts + " " + components;
    }

    static Written parse(String text) {
        if (!text.matches("windlass " + FORMAT + " \\S+( -?[0-9]{1,18}){3}")) {
            throw new Halt("The sink's progress was written by another program, or by a newer Windlass");
        }
        String[] words = text.split(" ", -1);
        return new Written(words[2], Long.parseLong(words[3]), Long.parseLong(words[4]), Long.parseLong(words[5]));
    }
}
