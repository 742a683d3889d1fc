package dev.windlass.components.contraction.removal;

import static dev.windlass.api.SetsView.FIRST_TIME;
import static dev.windlass.api.SetsView.LAST_TIME;

import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides which links are removed by the retractions that share one {@link SeenScan}, as if each had had a scan of its
 * own. A link is given as the rows of its {@linkplain dev.windlass.api.Sets#past past}: its sightings and its earlier
 * removals, in order.
 */
final class SeenRules {
    record Rule(long fence, Seen seen, Summary summary) {
        /**
         * Orders retractions by their {@code until}, with an expiry after the users' retractions of the same window,
         * whichever was logged first.
         */
        static final Comparator<Rule> ORDER =
                Comparator.comparingLong(Rule::fence).thenComparing(rule -> rule.summary.isExpiry());

        /** Tells whether the rule's retraction names accounts or pairs too, besides its range of time. */
        boolean hasNames() {
            return summary.accounts() + summary.links() > 0;
        }

        /**
         * Returns the time that a link's last sighting must be before, for this rule to remove it. There is no limit if
         * the rule's range reaches its fence. Only a backup has sightings that reach across a fence, for links that the
         * scan had left when it was taken. The latest time before the fence leaves them too.
         */
        long end() {
            return seen.to() >= fence ? Long.MAX_VALUE : seen.to();
        }
    }

    interface Cuts {
        /**
         * Removes the link's sightings before {@code fence}. {@code forgets} says that the first retraction to remove it is an
         * expiry that forgets unlinked accounts.
         */
        void cut(long fence, boolean forgets);
    }

    private final Map<String, RuleTree> byKind = new HashMap<>();
    private final RuleTree ofAnyKind;

    SeenRules(List<Rule> unsorted) {
        List<Rule> rules = unsorted.stream().sorted(Rule.ORDER).toList();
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

    /** Returns the time by which the rows of a link's past are ordered. A removal comes before sightings of the same time. */
    static long timeOf(Rows past, int row) {
        return past.get(row, isRemoval(past, row) ? LAST_TIME : FIRST_TIME);
    }

    /**
     * Tells whether any rule may remove one of the sightings in these rows. It is a quick test that ignores the link's
     * other sightings.
     */
    boolean mayCut(Rows past, int from, int to) {
        for (int row = from; row < to; row++) {
            long first = past.get(row, FIRST_TIME);
            if (firstRule(first, first, latestIn(past, row), past.copyBytes(row)) != null) {
                return true;
            }
        }
        return false;
    }

    /**
     * Reports the {@code until} of each retraction that removes a link. The given rows must be all of the link's
     * sightings and earlier removals.
     */
    void forEachCut(Rows past, int from, int to, Cuts cuts) {
        long first = SetsView.REMOVED;
        long last = 0;
        long reached = Long.MIN_VALUE;
        for (int row = from; row < to; row++) {
            boolean startsAnew = first == SetsView.REMOVED || isRemoval(past, row);
            first = startsAnew ? past.get(row, FIRST_TIME) : first;
            last = Math.max(startsAnew ? 0 : last, latestIn(past, row));
            reached = Math.max(reached, timeOf(past, row));
            Rule rule = firstRule(reached, first, last, past.copyBytes(from));
            if (rule != null && (row + 1 == to || rule.fence <= timeOf(past, row + 1))) {
                boolean isRemovedByName =
                        row + 1 < to && isRemoval(past, row + 1) && timeOf(past, row + 1) == rule.fence;
                cuts.cut(rule.fence, rule.summary.forgets() && !isRemovedByName);
                first = SetsView.REMOVED;
            }
        }
    }

    private @Nullable Rule firstRule(long after, long first, long last, byte[] kind) {
        if (first == SetsView.REMOVED) {
            return null;
        }
        RuleTree own = byKind.isEmpty() ? null : byKind.get(new String(kind, StandardCharsets.UTF_8));
        Rule general = ofAnyKind.firstRule(after, first, last, kind);
        Rule special = own == null ? null : own.firstRule(after, first, last, kind);
        return special == null || (general != null && Rule.ORDER.compare(general, special) < 0) ? general : special;
    }

    private static boolean isRemoval(Rows past, int row) {
        return past.get(row, FIRST_TIME) == SetsView.REMOVED;
    }

    private static long latestIn(Rows past, int row) {
        long last = past.get(row, LAST_TIME);
        return SetsView.isKnown(last) ? last : ~last;
    }
}
