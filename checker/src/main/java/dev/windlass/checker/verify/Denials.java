package dev.windlass.checker.verify;

import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.Event.DenialStage;
import dev.windlass.checker.history.History;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What an outsider can know of the deny-list that a batch met, somewhere between its making and its verdict. */
final class Denials {
    private static final long NEVER = Long.MAX_VALUE;

    private final Map<Integer, Map<DenialStage, Long>> timesByGroup = new HashMap<>();

    Denials(History history) {
        for (Event.Denial denial : history.all(Event.Denial.class)) {
            timesByGroup
                    .computeIfAbsent(denial.group(), _ -> new EnumMap<>(DenialStage.class))
                    .put(denial.stage(), denial.atUs());
        }
    }

    /** Returns the groups that were on the list throughout. */
    Set<Integer> surely(long fromUs, long toUs) {
        return groups(times -> times.getOrDefault(DenialStage.ADDED, NEVER) < fromUs
                && toUs < times.getOrDefault(DenialStage.REMOVING, NEVER));
    }

    /** Returns the groups that may have been on the list at some moment. */
    Set<Integer> possibly(long fromUs, long toUs) {
        return groups(times -> times.getOrDefault(DenialStage.ADDING, NEVER) <= toUs
                && (fromUs <= times.getOrDefault(DenialStage.REMOVED, NEVER)
                        || times.containsKey(DenialStage.ADDING_AGAIN)));
    }

    private Set<Integer> groups(Predicate<Map<DenialStage, Long>> wanted) {
        return timesByGroup.entrySet().stream()
                .filter(group -> wanted.test(group.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }
}
