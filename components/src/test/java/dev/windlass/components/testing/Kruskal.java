package dev.windlass.components.testing;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.read.RingReader.History;
import dev.windlass.components.read.RingReader.Merge;
import dev.windlass.components.testing.Oracle.Component;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** The right paths and histories, from the links that join when each window's are taken in order of time. */
public final class Kruskal {
    private static final Comparator<Link> BY_TIME =
            Comparator.comparingLong(Link::time).thenComparingLong(LinkRows::tieBreaker);

    private static final Comparator<Component> LARGEST_FIRST = Comparator.comparingLong(
                    (Component part) -> -part.size())
            .thenComparingLong(part -> part.label().key());

    private final IntFunction<Map<AccountId, Component>> components;

    /** For each window, oldest first. */
    private final List<List<Link>> joined = new ArrayList<>();

    private final Map<AccountId, List<Link>> forest = new HashMap<>();

    /** {@code components} gives each window's, and none for the window before the first. */
    public Kruskal(List<List<Link>> windows, IntFunction<Map<AccountId, Component>> components) {
        this.components = components;
        Map<AccountId, AccountId> parents = new HashMap<>();
        for (List<Link> links : windows) {
            joined.add(new ArrayList<>());
            for (Link link : links.stream().sorted(BY_TIME).toList()) {
                AccountId src = root(parents, link.src());
                AccountId dst = root(parents, link.dst());
                if (!src.equals(dst)) {
                    parents.put(src, dst);
                    joined.getLast().add(link);
                    Stream.of(link.src(), link.dst())
                            .forEach(end -> forest.computeIfAbsent(end, _ -> new ArrayList<>())
                                    .add(link));
                }
            }
        }
    }

    /** Returns the links between two accounts that some window has joined. */
    public List<Link> path(AccountId from, AccountId to) {
        Map<AccountId, Link> steps = stepsTowards(to);
        List<Link> path = new ArrayList<>();
        for (AccountId at = from; !at.equals(to); at = otherEnd(path.getLast(), at)) {
            path.add(steps.get(at));
        }
        return path;
    }

    public History history(int window, AccountId account, int limit) {
        Component ring = components.apply(window).get(account);
        List<Merge> merges = new ArrayList<>();
        int formed = window;
        for (AccountId main = account; components.apply(formed).containsKey(main); formed--) {
            main = addMerges(formed, main, merges);
        }
        return new History(
                ring.label(),
                ring.size(),
                ring.size() == 1 ? null : formed + 1L,
                merges.subList(0, Math.min(limit, merges.size())),
                merges.size() > limit,
                true);
    }

    /** Adds what one window merged into an account's ring, newest first, and returns an account of the main part. */
    private AccountId addMerges(int window, AccountId account, List<Merge> merges) {
        Map<AccountId, Component> before = components.apply(window - 1);
        Map<AccountId, Component> after = components.apply(window);
        List<Link> links = joined.get(window).stream()
                .filter(link -> after.get(link.src()).equals(after.get(account)))
                .toList();
        if (links.isEmpty()) {
            return account;
        }
        AccountId main = links.stream()
                .flatMap(link -> Stream.of(link.src(), link.dst()))
                .filter(before::containsKey)
                .min(Comparator.comparing(before::get, LARGEST_FIRST))
                .orElse(links.getFirst().src());
        Map<AccountId, Link> steps = stepsTowards(main);
        for (Link link : links.reversed()) {
            AccountId outer = link.equals(steps.get(link.src())) ? link.src() : link.dst();
            Component part = before.getOrDefault(outer, new Component(outer, 1));
            merges.add(new Merge(window, part.label(), part.size(), link));
        }
        return main;
    }

    /** Returns each account's first link on its way to a goal. */
    private Map<AccountId, Link> stepsTowards(AccountId goal) {
        Map<AccountId, Link> steps = new HashMap<>();
        Deque<AccountId> open = new ArrayDeque<>(List.of(goal));
        while (!open.isEmpty()) {
            AccountId account = open.remove();
            for (Link link : forest.getOrDefault(account, List.of())) {
                if (!link.equals(steps.get(account))) {
                    steps.put(otherEnd(link, account), link);
                    open.add(otherEnd(link, account));
                }
            }
        }
        return steps;
    }

    private static AccountId otherEnd(Link link, AccountId end) {
        return link.src().equals(end) ? link.dst() : link.src();
    }

    private static AccountId root(Map<AccountId, AccountId> parents, AccountId account) {
        AccountId root = account;
        while (parents.containsKey(root)) {
            root = parents.get(root);
        }
        for (AccountId at = account; !at.equals(root); ) {
            at = parents.put(at, root);
        }
        return root;
    }
}
