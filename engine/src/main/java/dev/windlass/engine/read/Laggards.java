package dev.windlass.engine.read;

import java.util.Arrays;

/**
 * Remembers which nodes have just been late with an answer to {@link Walks}, for example during a garbage collection.
 * {@link Holders} takes ten times as long to notice that a node is unwell. Only the thread of the {@link Ticks} may use it.
 */
final class Laggards {
    /** How long a late node is avoided. By then it has answered a ping, or {@link Holders} knows that it is unwell. */
    private static final long REMEMBERED_MILLIS = 50;

    /** How soon a node is likely to answer, from the best to the worst. */
    enum Prospect {
        PROMPT,
        WAS_LATE,
        /** The node was late, and has answered nothing since. */
        SILENT,
        UNWELL
    }

    private final Holders holders;
    private long[] lateUntil = {};
    private boolean[] isSilent = {};

    Laggards(Holders holders) {
        this.holders = holders;
    }

    /** Notes that a node is late with an answer, and returns true unless it was already known to be silent. */
    boolean noteLate(int node, long now) {
        if (node >= lateUntil.length) {
            lateUntil = Arrays.copyOf(lateUntil, node + 1);
            isSilent = Arrays.copyOf(isSilent, node + 1);
        }
        boolean isNews = !isSilent[node] || now >= lateUntil[node];
        lateUntil[node] = now + REMEMBERED_MILLIS;
        isSilent[node] = true;
        return isNews;
    }

    void noteAnswer(int node) {
        if (node < isSilent.length) {
            isSilent[node] = false;
        }
    }

    Prospect of(int node, long now) {
        if (!holders.seemsWell(node)) {
            return Prospect.UNWELL;
        }
        if (node >= lateUntil.length || now >= lateUntil[node]) {
            return Prospect.PROMPT;
        }
        return isSilent[node] ? Prospect.SILENT : Prospect.WAS_LATE;
    }
}
