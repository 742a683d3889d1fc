package dev.windlass.components.testing;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Works out from the remaining links which ids are full and which links bind, window after window. It follows the manual's rules,
 * and uses none of the job's code.
 */
public final class BindingOracle {
    /** A distinct link: its two accounts, the smaller first, and its kind. */
    public record Distinct(AccountId low, AccountId high, String kind) {
        public static Distinct of(AccountId one, AccountId other, String kind) {
            return one.compareTo(other) < 0 ? new Distinct(one, other, kind) : new Distinct(other, one, kind);
        }

        static Distinct of(Link link) {
            return of(link.src(), link.dst(), link.kind());
        }
    }

    private final List<String> kinds;
    private final Map<String, Integer> caps;
    private final long windowMillis;
    private final Map<AccountId, Long> fullFrom = new HashMap<>();

    /** An empty list of {@code kinds} means all kinds. {@code caps} maps a prefix of ids to its cap. */
    public BindingOracle(List<String> kinds, Map<String, Integer> caps, long windowMillis) {
        this.kinds = kinds;
        this.caps = caps;
        this.windowMillis = windowMillis;
    }

    /** Returns the job's parameters for these rules. */
    public Map<String, String> parameters() {
        Map<String, String> parameters = new HashMap<>();
        if (!kinds.isEmpty()) {
            parameters.put("bind-kinds", String.join(",", kinds));
        }
        if (!caps.isEmpty()) {
            parameters.put(
                    "caps",
                    caps.entrySet().stream()
                            .map(cap -> cap.getKey() + "=" + cap.getValue())
                            .collect(Collectors.joining(",")));
        }
        return parameters;
    }

    /** Takes the next window, with the sightings that are left in it and the accounts that exist. Returns the sightings of links that bind. */
    public Set<Link> advance(long window, Collection<Link> left, Set<AccountId> existing) {
        fullFrom.keySet().retainAll(existing);
        Map<AccountId, Set<AccountId>> neighbours = new HashMap<>();
        Map<Distinct, Long> firstTimes = new HashMap<>();
        for (Link link : left) {
            if (kinds.isEmpty() || kinds.contains(link.kind())) {
                firstTimes.merge(Distinct.of(link), link.time(), Math::min);
                if (!link.src().equals(link.dst())) {
                    neighbours.computeIfAbsent(link.src(), _ -> new HashSet<>()).add(link.dst());
                    neighbours.computeIfAbsent(link.dst(), _ -> new HashSet<>()).add(link.src());
                }
            }
        }
        neighbours.forEach((id, others) -> {
            if (others.size() > capOf(id.toString())) {
                fullFrom.putIfAbsent(id, window);
            }
        });
        return left.stream()
                .filter(link -> {
                    Long first = firstTimes.get(Distinct.of(link));
                    return first != null && !wasFull(link.src(), first) && !wasFull(link.dst(), first);
                })
                .collect(Collectors.toSet());
    }

    /** Returns each id that is full in the latest window, and from which window. */
    public Map<AccountId, Long> full() {
        return Map.copyOf(fullFrom);
    }

    private boolean wasFull(AccountId id, long time) {
        return fullFrom.getOrDefault(id, Long.MAX_VALUE) <= time / windowMillis;
    }

    private int capOf(String id) {
        return caps.entrySet().stream()
                .filter(cap -> !cap.getKey().equals("*") && id.startsWith(cap.getKey()))
                .max(Comparator.comparingInt(cap -> cap.getKey().length()))
                .map(Map.Entry::getValue)
                .orElse(caps.getOrDefault("*", Integer.MAX_VALUE));
    }
}
