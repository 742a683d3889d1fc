package dev.windlass.components.contraction.removal;

import dev.windlass.api.Ages;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Sets;
import dev.windlass.api.SetsView.Position;
import dev.windlass.components.contraction.removal.SeenRules.Rule;
import dev.windlass.components.contraction.store.LinkStore;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The only links that a {@link SeenScan} has to look at if all its retractions are expiries: those that have become old enough since
 * the last such scan with the same ages. That scan has removed every link whose last sighting was earlier.
 *
 * @param from the fence of that last scan, or 0 if there was none
 */
record DueLinks(Ages ages, long from, long until) {
    // The two fields of Progress.LAST_EXPIRY_SCAN: the fence of that scan, and a hash of its ages.
    private static final int FENCE = 0;
    private static final int HASH = 1;

    /**
     * Returns the links that have newly become old enough under some rules. The result is empty unless all rules are
     * expiries with the same ages. The rules must be sorted by fence.
     */
    static Optional<DueLinks> of(LoopPhase phase, List<Rule> rules) {
        if (!rules.stream().allMatch(rule -> rule.summary().isExpiry())) {
            return Optional.empty();
        }
        List<Ages> all = rules.stream().collect(Collectors.groupingBy(Rule::fence)).values().stream()
                .map(DueLinks::agesOf)
                .distinct()
                .toList();
        if (all.size() != 1) {
            return Optional.empty();
        }
        boolean followsOn = Progress.LAST_EXPIRY_SCAN.get(phase, HASH) == hashOf(all.getFirst());
        return Optional.of(new DueLinks(
                all.getFirst(),
                followsOn ? Progress.LAST_EXPIRY_SCAN.get(phase, FENCE) : 0,
                rules.getLast().fence()));
    }

    Sets.Due find(LoopPhase phase, Position start, long lastKey, int limit, int mostEntries) {
        return phase.sets(LinkStore.LINKS).findDue(ages, from, until, start, lastKey, limit, mostEntries);
    }

    /**
     * Records this scan as the last one, so that the next can start from its fence. Call it once all partitions have removed the due
     * links.
     */
    void noteCut(LoopPhase phase) {
        Progress.LAST_EXPIRY_SCAN.set(phase, FENCE, until);
        Progress.LAST_EXPIRY_SCAN.set(phase, HASH, hashOf(ages));
    }

    private static Ages agesOf(List<Rule> ofOneFence) {
        SortedMap<String, Long> byKind = new TreeMap<>();
        for (Rule rule : ofOneFence) {
            for (String kind : rule.seen().kinds()) {
                byKind.computeIfAbsent(
                        kind, _ -> leastAge(ofOneFence, seen -> seen.isFor(kind.getBytes(StandardCharsets.UTF_8))));
            }
        }
        return new Ages(byKind, leastAge(ofOneFence, Seen::others));
    }

    private static long leastAge(List<Rule> rules, Predicate<Seen> applies) {
        return rules.stream()
                .filter(rule -> applies.test(rule.seen()))
                .mapToLong(rule -> rule.fence() - rule.seen().to())
                .min()
                .orElse(Ages.NEVER);
    }

    private static long hashOf(Ages ages) {
        long hash = Keys.mix(ages.ofOthers());
        for (var age : ages.byText().entrySet()) {
            byte[] kind = age.getKey().getBytes(StandardCharsets.UTF_8);
            hash = Keys.mix(Keys.mix(hash + Keys.hash(kind, 0, kind.length)) + age.getValue());
        }
        return hash;
    }
}
