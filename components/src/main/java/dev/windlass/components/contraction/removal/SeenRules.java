package dev.windlass.components.contraction.removal;

import static dev.windlass.api.SetsView.FIRST_TIME;
import static dev.windlass.api.SetsView.LAST_TIME;

import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Judges links by the retractions that share one {@link SeenScan}, as if each had had a scan of its own. A link is given as some rows of its
 * {@linkplain dev.windlass.api.Sets#past past}.
 */
final class SeenRules {
    /** {@code hasNames} says that its retraction also names accounts or pairs. */
    record Rule(long fence, Seen seen, boolean hasNames) {
        /**
         * Returns the time that a link's last sighting must be before. Only a backup has sightings that reach across a fence, for links that the scan
         * had left when it was taken. The latest time before the fence leaves them too.
         */
        long end() {
            return seen.to() >= fence ? Long.MAX_VALUE : seen.to();
        }
    }

    private final Map<String, RuleTree> byKind = new HashMap<>();
    private final RuleTree ofAnyKind;

    /** The rules are in the order of their fences. */
    SeenRules(List<Rule> rules) {
        Map<String, List<Rule>> listed = new HashMap<>();
        rules.stream()
                .filter(rule -> !rule.seen.others())
                .forEachOrdered(rule -> rule.seen
                        .kinds()
                        .forEach(kind -> listed.computeIfAbsent(kind, _ -> new ArrayList<>(1))
                                .add(rule)));
        listed.forEach((kind, own) -> byKind.put(kind, new RuleTree(own)));
        ofAnyKind =
                new RuleTree(rules.stream().filter(rule -> rule.seen.others()).toList());
    }

    /** Returns the time by which rows of the past are in order, where a removal comes before sightings of the same time. */
    static long timeOf(Rows past, int row) {
        return past.get(row, isRemoval(past, row) ? LAST_TIME : FIRST_TIME);
    }

    /** Tells whether any rule may remove one of these sightings, whatever others the link has. */
    boolean mayCut(Rows past, int from, int to) {
        for (int row = from; row < to; row++) {
            long first = past.get(row, FIRST_TIME);
            if (firstFence(first, first, latestIn(past, row), past.copyBytes(row)) != RuleTree.NO_FENCE) {
                return true;
            }
        }
        return false;
    }

    /** Hands over each fence at which a link goes, given all of its past. */
    void forEachCut(Rows past, int from, int to, LongConsumer cut) {
        long first = SetsView.REMOVED;
        long last = 0;
        long reached = Long.MIN_VALUE;
        for (int row = from; row < to; row++) {
            boolean startsAnew = first == SetsView.REMOVED || isRemoval(past, row);
            first = startsAnew ? past.get(row, FIRST_TIME) : first;
            last = Math.max(startsAnew ? 0 : last, latestIn(past, row));
            reached = Math.max(reached, timeOf(past, row));
            long fence = firstFence(reached, first, last, past.copyBytes(from));
            if (fence != RuleTree.NO_FENCE && (row + 1 == to || fence <= timeOf(past, row + 1))) {
                cut.accept(fence);
                first = SetsView.REMOVED;
            }
        }
    }

    private long firstFence(long after, long first, long last, byte[] kind) {
        if (first == SetsView.REMOVED) {
            return RuleTree.NO_FENCE;
        }
        RuleTree own = byKind.isEmpty() ? null : byKind.get(new String(kind, StandardCharsets.UTF_8));
        return Math.min(
                ofAnyKind.firstFence(after, first, last, kind),
                own == null ? RuleTree.NO_FENCE : own.firstFence(after, first, last, kind));
    }

    private static boolean isRemoval(Rows past, int row) {
        return past.get(row, FIRST_TIME) == SetsView.REMOVED;
    }

    private static long latestIn(Rows past, int row) {
        long last = past.get(row, LAST_TIME);
        return SetsView.isKnown(last) ? last : ~last;
    }
}
