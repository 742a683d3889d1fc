package dev.windlass.components.contraction.removal;

import static dev.windlass.api.SetsView.FIRST_TIME;
import static dev.windlass.api.SetsView.LAST_TIME;

import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Judges links by the retractions that share one {@link SeenScan}, as if each had had a scan of its own. A link is given as some rows of its
 * {@linkplain dev.windlass.api.Sets#past past}.
 *
 * @param rules in the order of their fences
 */
record SeenRules(List<Rule> rules) {
    /** {@code hasNames} says that its retraction also names accounts or pairs. */
    record Rule(long fence, Seen seen, boolean hasNames) {}

    /** Returns the time by which rows of the past are in order, where a removal comes before sightings of the same time. */
    static long timeOf(Rows past, int row) {
        return past.get(row, isRemoval(past, row) ? LAST_TIME : FIRST_TIME);
    }

    /** Tells whether any rule may remove one of these sightings, whatever others the link has. */
    boolean mayCut(Rows past, int from, int to) {
        for (int row = from; row < to; row++) {
            for (Rule rule : rules) {
                if (matches(rule, past.get(row, FIRST_TIME), latestIn(past, row), past, row)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Hands over each fence at which a link goes, given all of its past. */
    void forEachCut(Rows past, int from, int to, LongConsumer cut) {
        long first = SetsView.REMOVED;
        long last = 0;
        int next = from;
        for (Rule rule : rules) {
            for (; next < to && timeOf(past, next) < rule.fence; next++) {
                boolean startsAnew = first == SetsView.REMOVED || isRemoval(past, next);
                first = startsAnew ? past.get(next, FIRST_TIME) : first;
                last = Math.max(startsAnew ? 0 : last, latestIn(past, next));
            }
            if (matches(rule, first, last, past, from)) {
                cut.accept(rule.fence);
                first = SetsView.REMOVED;
            }
        }
    }

    /**
     * The row gives the kind. Only a backup has sightings that reach across a fence, for links that the scan had left when it was taken. The
     * latest time before the fence leaves them too.
     */
    private static boolean matches(Rule rule, long first, long last, Rows past, int row) {
        return first != SetsView.REMOVED
                && first < rule.fence
                && rule.seen.covers(first, Math.min(last, rule.fence - 1))
                && rule.seen.isFor(past.copyBytes(row));
    }

    private static boolean isRemoval(Rows past, int row) {
        return past.get(row, FIRST_TIME) == SetsView.REMOVED;
    }

    private static long latestIn(Rows past, int row) {
        long last = past.get(row, LAST_TIME);
        return SetsView.isKnown(last) ? last : ~last;
    }
}
