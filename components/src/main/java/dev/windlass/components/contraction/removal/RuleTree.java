package dev.windlass.components.contraction.removal;

import dev.windlass.components.contraction.removal.SeenRules.Rule;
import dev.windlass.components.contraction.store.RowSearch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first of many retractions of a range of time (<em>rules</em>) that covers a link's sightings, without
 * trying each. Every branch of the tree knows the widest ranges below it, and is skipped if none of those fits.
 */
final class RuleTree {
    static final int RULES_PER_LEAF = 16;

    private final List<Rule> rules;
    private final List<RuleTree> branches = new ArrayList<>();

    /** The rules whose ranges of time lie within no other rule's. They are sorted, so both their starts and their ends rise. */
    private final List<Rule> widest = new ArrayList<>(1);

    /** Builds a tree over some retractions of a range of time, which must be sorted by their {@code until}. */
    RuleTree(List<Rule> rules) {
        this.rules = rules;
        int each = Math.max(RULES_PER_LEAF, Math.ceilDiv(rules.size(), RULES_PER_LEAF));
        for (int from = 0; each < rules.size() && from < rules.size(); from += each) {
            branches.add(new RuleTree(rules.subList(from, Math.min(rules.size(), from + each))));
        }
        rules.stream()
                .sorted(Comparator.comparingLong(rule -> rule.seen().from()))
                .forEachOrdered(rule -> {
                    if (widest.isEmpty() || rule.end() > widest.getLast().end()) {
                        widest.add(rule);
                    }
                });
    }

    /**
     * Returns the first retraction that covers a link's sightings, among those whose {@code until} is later than
     * {@code after}. It returns null if there is none.
     */
    @Nullable
    Rule firstRule(long after, long firstTime, long lastTime, byte[] kind) {
        int begun = RowSearch.firstMatch(
                0, widest.size(), rule -> widest.get(rule).seen().from() > firstTime);
        if (begun == 0
                || widest.get(begun - 1).end() <= lastTime
                || rules.getLast().fence() <= after) {
            return null;
        }
        for (RuleTree branch : branches) {
            Rule rule = branch.firstRule(after, firstTime, lastTime, kind);
            if (rule != null) {
                return rule;
            }
        }
        for (Rule rule : branches.isEmpty() ? rules : List.<Rule>of()) {
            if (rule.fence() > after
                    && rule.seen().from() <= firstTime
                    && lastTime < rule.end()
                    && rule.seen().isFor(kind)) {
                return rule;
            }
        }
        return null;
    }
}
