package dev.windlass.components.contraction.split;

import dev.windlass.api.Keys;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.Bypasses;
import dev.windlass.components.contraction.store.Nodes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Looks in the {@link Facts} for the path between two accounts of one spanning tree, as a reader does: the latest hook between them is on it, and
 * leaves a smaller gap on each side. So it costs about the path's length, where searches would meet only after the square root of the graph.
 * It gives up on accounts that have moved.
 */
final class TreePath {
    private record Gap(int from, int to) {}

    private final Superstep step;
    private final Repair repair;
    private final Facts facts;
    private final Set<Gap> gaps = new HashSet<>();
    private final Set<Gap> detours = new HashSet<>();
    private final Deque<Gap> open = new ArrayDeque<>();
    private final Map<Integer, List<Integer>> neighbours = new HashMap<>();
    private boolean lacksFacts;

    private TreePath(Superstep step, Repair repair, Facts facts) {
        this.step = step;
        this.repair = repair;
        this.facts = facts;
    }

    /**
     * What a search has found.
     *
     * @param accounts from one end to the other. That is null while facts are on their way, and empty if it has failed.
     * @param gaps how many it has looked at
     */
    record Found(@Nullable List<Integer> accounts, int gaps) {}

    static Found between(Superstep step, Repair repair, Facts facts, int from, int to) {
        TreePath path = new TreePath(step, repair, facts);
        path.addGap(from, to);
        while (!path.open.isEmpty()) {
            path.narrow(path.open.pop());
        }
        return new Found(path.lacksFacts ? null : path.follow(from, to), path.gaps.size());
    }

    private void addGap(int from, int to) {
        Gap gap = new Gap(from, to);
        if (from != to && gaps.add(gap)) {
            open.push(gap);
        }
    }

    private void narrow(Gap gap) {
        List<Facts.Crossing> hooks = facts.hooksBetween(step, gap.from, gap.to);
        if (hooks == null) {
            lacksFacts = true;
        } else if (!hooks.isEmpty()) {
            // Most of the others will be the latest of a smaller gap.
            hooks.forEach(
                    hook -> IntStream.of(hook.before(), hook.after()).forEach(account -> facts.knows(step, account)));
            Facts.Crossing latest = Collections.max(hooks, facts::compare);
            addLink(latest.before(), latest.after());
            addGap(gap.from, latest.before());
            addGap(latest.after(), gap.to);
        }
    }

    private void addLink(int account, int other) {
        switch (facts.test(step, account, other)) {
            case OPEN -> lacksFacts = true;
            case NOT_JOINED -> addDetour(repair.bypasses.successorOf(facts.addressOf(account), facts.addressOf(other)));
            case FIRST_IS_NEAR, SECOND_IS_NEAR -> {
                neighbours.computeIfAbsent(account, _ -> new ArrayList<>()).add(other);
                neighbours.computeIfAbsent(other, _ -> new ArrayList<>()).add(account);
            }
        }
    }

    private void addDetour(Bypasses.@Nullable Pair nodes) {
        if (nodes != null
                && LongStream.of(nodes.low(), nodes.high()).noneMatch(node -> Nodes.isExtra(Keys.addressIndex(node)))) {
            Gap gap = new Gap(facts.account(nodes.low()), facts.account(nodes.high()));
            if (detours.add(gap)) {
                addGap(gap.from, gap.to);
                addLink(gap.from, gap.to);
            }
        }
    }

    private List<Integer> follow(int from, int to) {
        Map<Integer, Integer> towardsEnd = new HashMap<>(Map.of(to, to));
        for (Deque<Integer> reached = new ArrayDeque<>(List.of(to)); !reached.isEmpty(); ) {
            int account = reached.pop();
            neighbours.getOrDefault(account, List.of()).stream()
                    .filter(other -> towardsEnd.putIfAbsent(other, account) == null)
                    .forEach(reached::push);
        }
        List<Integer> path = new ArrayList<>();
        for (Integer account = from; towardsEnd.containsKey(account); account = towardsEnd.remove(account)) {
            path.add(account);
        }
        return path;
    }
}
