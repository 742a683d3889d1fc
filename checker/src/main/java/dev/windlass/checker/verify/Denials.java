package dev.windlass.checker.verify;

import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.Event.DenialStage;
import dev.windlass.checker.history.History;
import dev.windlass.checker.traffic.Accounts;
import dev.windlass.checker.traffic.Listed;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What an outsider can know of the deny-list that a batch met, somewhere between its making and its verdict. */
final class Denials {
    private static final long NEVER = Long.MAX_VALUE;

    private final Map<Integer, Map<DenialStage, Long>> timesByGroup = new HashMap<>();
    private final Map<Integer, List<String>> prefixesByGroup = new HashMap<>();

    Denials(History history) {
        for (Event.Denial denial : history.all(Event.Denial.class)) {
            timesByGroup
                    .computeIfAbsent(denial.group(), _ -> new EnumMap<>(DenialStage.class))
                    .put(denial.stage(), denial.atUs());
            prefixesByGroup.put(denial.group(), denial.prefixes());
        }
    }

    /** Tells the accounts that were denied throughout. */
    IntPredicate surely(long fromUs, long toUs) {
        return deniedBy(times -> times.getOrDefault(DenialStage.ADDED, NEVER) < fromUs
                && toUs < times.getOrDefault(DenialStage.REMOVING, NEVER));
    }

    /** Tells the accounts that may have been denied at some moment. */
    IntPredicate possibly(long fromUs, long toUs) {
        return deniedBy(times -> times.getOrDefault(DenialStage.ADDING, NEVER) <= toUs
                && (fromUs <= times.getOrDefault(DenialStage.REMOVED, NEVER)
                        || times.containsKey(DenialStage.ADDING_AGAIN)));
    }

    private IntPredicate deniedBy(Predicate<Map<DenialStage, Long>> wanted) {
        Set<Integer> groups = timesByGroup.entrySet().stream()
                .filter(group -> wanted.test(group.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        List<String> prefixes = groups.stream()
                .flatMap(group -> prefixesByGroup.getOrDefault(group, List.of()).stream())
                .toList();
        return account -> groups.contains(Listed.groupOf(account))
                || (!prefixes.isEmpty() && prefixes.stream().anyMatch(Accounts.id(account)::startsWith));
    }
}
