package dev.windlass.engine.read;

import java.util.Arrays;

/**
 * Knows which nodes have just left a row of {@link Walks} unanswered for too long, as in a collection of their garbage. It takes {@link Holders} ten
 * times as long to find that a node is unwell. It is for the thread of the {@link Ticks}.
 */
final class Laggards {
    /** By then a node has answered a ping, or the holders know. */
    private static final long REMEMBERED_MILLIS = 50;

    /** How soon a node is likely to answer, from the best to the worst. */
    enum Prospect {
        PROMPT,
        WAS_LATE,
        /** It is late, and has answered nothing since. */
        SILENT,
        UNWELL
    }

    private final Holders holders;
    private long[] lateUntil = {};
    private boolean[] isSilent = {};

    Laggards(Holders holders) {
        this.holders = holders;
    }

    /** Tells whether it is news. */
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
