package dev.windlass.simulation.workload;

import dev.windlass.api.PublishedWindow;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.Link;
import dev.windlass.components.read.LinkReader;
import dev.windlass.components.read.TaggedLabels;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * A reference model that works out which ids are full and which links bind, window by window, from the links that are not removed.
 * It uses none of the job's code.
 */
final class BindingModel {
    private static final int MOST_LINKS = 10_000;

    /** The rules for binding. An empty list of {@code kinds} means all kinds. {@code caps} maps a prefix of ids to its cap. */
    record Rules(List<String> kinds, Map<String, Integer> caps) {
        static final Rules NONE = new Rules(List.of(), Map.of());

        /** Draws random rules, with caps that some accounts of a small graph exceed at once, some late, and some never. */
        static Rules draw(RandomGenerator random) {
            List<List<String>> kinds = List.of(List.of(), List.of(), List.of("", "card"), List.of("card", "device"));
            int[] sizes = {0, 1, 2, 3, 3, 4, 4, 6, 15, 60};
            Map<String, Integer> caps = new TreeMap<>();
            for (String prefix : List.of("*", "card:", "card:1", "1", "0")) {
                if (random.nextBoolean()) {
                    caps.put(prefix, sizes[random.nextInt(sizes.length)]);
                }
            }
            return new Rules(caps.isEmpty() ? kinds.getLast() : kinds.get(random.nextInt(kinds.size())), caps);
        }

        Map<String, String> parameters() {
            Map<String, String> parameters = new TreeMap<>();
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

        boolean mayBind(Link link) {
            return kinds.isEmpty() || kinds.contains(link.kind());
        }

        int capOf(AccountId id) {
            return caps.keySet().stream()
                    .filter(prefix -> !prefix.equals("*") && id.toString().startsWith(prefix))
                    .max(Comparator.comparingInt(String::length))
                    .map(caps::get)
                    .orElse(caps.getOrDefault("*", Integer.MAX_VALUE));
        }
    }

    /** A sighting, and its window. */
    record Seen(Link link, long window) {}

    private record Distinct(AccountId account, AccountId neighbour, String kind) {
        Distinct(Link link) {
            this(link.src(), link.dst(), link.kind());
        }

        Distinct turned() {
            return new Distinct(/* account= */ neighbour, /* neighbour= */ account, kind);
        }
    }

    private final Rules rules;
    private final Map<AccountId, Long> fullFrom = new TreeMap<>();

    /** Whether each link that is not removed binds. Every link is there twice, once from each of its accounts. */
    private final Map<Distinct, Boolean> binds = new HashMap<>();

    BindingModel(Rules rules) {
        this.rules = rules;
    }

    /**
     * Reads from the cluster which accounts are full, and what lookups and lists of links say of the {@code listed} accounts. Each
     * finding is one line of text.
     */
    static List<String> read(PublishedWindow window, List<AccountId> listed) {
        List<String> facts = new ArrayList<>();
        LinkReader links = Contraction.linkReader(window);
        links.fullAccounts()
                .forEachRemaining(page -> page.forEach(full -> facts.add(isFull(full.account(), full.window()))));
        TaggedLabels found = Contraction.reader(window).lookupWithTags(AccountIds.of(listed.toArray(AccountId[]::new)));
        found.full().stream().forEach(index -> facts.add(isShownFull(listed.get(index))));
        for (AccountId account : listed) {
            links.links(account, null, MOST_LINKS, null).stream()
                    .flatMap(page -> page.links().stream())
                    .filter(link -> !link.binds())
                    .forEach(link -> facts.add(doesNotBind(new Distinct(account, link.neighbour(), link.kind()))));
        }
        return facts;
    }

    /**
     * Moves on to a window, given the sightings that remain in it and the accounts that exist. It must be called for every window
     * that changes either.
     */
    void advance(long window, List<Seen> left, Set<AccountId> existing) {
        fullFrom.keySet().retainAll(existing);
        Map<AccountId, Set<AccountId>> neighbours = new HashMap<>();
        Map<Distinct, Long> firstWindows = new HashMap<>();
        for (Seen seen : left) {
            for (Distinct end : List.of(new Distinct(seen.link), new Distinct(seen.link).turned())) {
                firstWindows.merge(end, seen.window, Math::min);
                if (rules.mayBind(seen.link) && !end.account.equals(end.neighbour)) {
                    neighbours
                            .computeIfAbsent(end.account, _ -> new HashSet<>())
                            .add(end.neighbour);
                }
            }
        }
        neighbours.forEach((account, others) -> {
            if (others.size() > rules.capOf(account)) {
                fullFrom.putIfAbsent(account, window);
            }
        });
        binds.clear();
        firstWindows.forEach((link, first) -> binds.put(
                link,
                rules.mayBind(new Link(link.account, link.neighbour, 0, link.kind))
                        && first < fullFrom.getOrDefault(link.account, Long.MAX_VALUE)
                        && first < fullFrom.getOrDefault(link.neighbour, Long.MAX_VALUE)));
    }

    /** Tells whether a link binds. The link must not have been removed. */
    boolean binds(Link link) {
        return binds.getOrDefault(new Distinct(link), false);
    }

    /** Returns the lines that {@link #read} must return if the cluster is right. */
    List<String> facts(List<AccountId> listed) {
        List<String> facts = new ArrayList<>();
        fullFrom.forEach((account, window) -> facts.add(isFull(account, window)));
        listed.stream().filter(fullFrom::containsKey).forEach(account -> facts.add(isShownFull(account)));
        binds.forEach((link, isBinding) -> {
            if (!isBinding && listed.contains(link.account)) {
                facts.add(doesNotBind(link));
            }
        });
        return facts;
    }

    private static String isFull(AccountId account, long window) {
        return account + " is full from window " + window;
    }

    private static String isShownFull(AccountId account) {
        return "a lookup shows " + account + " as full";
    }

    private static String doesNotBind(Distinct link) {
        return link + " does not bind";
    }
}
