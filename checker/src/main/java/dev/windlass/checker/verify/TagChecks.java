package dev.windlass.checker.verify;

import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.History;
import dev.windlass.checker.history.Result;
import dev.windlass.checker.traffic.Accounts;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Replays the changes of the checker's tag beside the links, and compares what was read of it. */
final class TagChecks {
    private final Components truth;
    private final Violations violations;
    private final Queue<Event.TagChanged> unapplied;
    private final Set<Integer> tagged = new HashSet<>();
    private long lastWindow = Long.MIN_VALUE;

    TagChecks(History history, Components truth, Violations violations) {
        this.truth = truth;
        this.violations = violations;
        this.unapplied = new ArrayDeque<>(history.all(Event.TagChanged.class));
    }

    /** Checks a read of tags. Reads must come in the order of their windows, each once the reference has reached its window. */
    void check(Event.Read read, long window, Result.Tagged got) {
        applyUpTo(window);
        Map<Integer, Set<Integer>> byLabel =
                tagged.stream().filter(truth::isSeen).collect(Collectors.groupingBy(truth::label, Collectors.toSet()));
        for (Result.TagCount row : got.lookedUp()) {
            expect(read, "tags of " + Accounts.describe(row.account()), row.count(), (long)
                    byLabel.getOrDefault(truth.label(row.account()), Set.of()).size());
        }
        byLabel.keySet().removeIf(label -> truth.size(label) > got.maxSize());
        for (Result.TagCount row : got.top()) {
            expect(read, "tags of the label " + Accounts.describe(row.account()), row.count(), (long)
                    byLabel.getOrDefault(row.account(), Set.of()).size());
        }
        expect(
                read,
                "counts of distinct rings by tag",
                got.top().stream().distinct().map(Result.TagCount::count).toList(),
                byLabel.values().stream()
                        .map(ring -> (long) ring.size())
                        .sorted(Comparator.reverseOrder())
                        .limit(got.limit())
                        .toList());
        Set<Integer> members = got.top().isEmpty()
                ? Set.of()
                : byLabel.getOrDefault(got.top().getFirst().account(), Set.of());
        expect(read, "members with the tag", sorted(got.members()), sorted(members));
    }

    /** Returns a test of which accounts have the tag in a window. Windows must be asked for in order. */
    IntPredicate taggedIn(long window) {
        applyUpTo(window);
        return tagged::contains;
    }

    private void applyUpTo(long window) {
        while (!unapplied.isEmpty() && unapplied.element().window() <= window) {
            Event.TagChanged change = unapplied.remove();
            if (change.window() < lastWindow) {
                violations.add(
                        Promise.WINDOW_ORDER,
                        "a change of tags got window " + change.window() + " after another had got " + lastWindow);
            }
            lastWindow = change.window();
            change.accounts().forEach(change.added() ? tagged::add : tagged::remove);
        }
    }

    private static List<Integer> sorted(Collection<Integer> accounts) {
        return accounts.stream().sorted().toList();
    }

    private void expect(Event.Read read, String what, Object got, Object right) {
        if (!got.equals(right)) {
            violations.add(
                    Promise.EXACT_COMPONENTS,
                    "%s: got %s, not %s: %s".formatted(what, got, right, OrderChecks.describe(read)));
        }
    }
}
