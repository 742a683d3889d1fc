package dev.windlass.server.node;

import dev.windlass.text.CommandFailure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The one home of a cluster's settings. The names of the components are part of the stored form.
 *
 * @param settings what all nodes have agreed on
 * @param proposals where nodes were last started with something else
 * @param waiting the nodes that have not started their engines, because they wait to turn the link store on
 */
record SettingsRecord(Settings settings, List<Proposal> proposals, SortedSet<Integer> waiting) {
    static final String KEY = "server.settings-in-force";

    private static final String SOURCE = "The cluster's record of its settings";
    private static final int MOST_NODES_NAMED = 10;

    record Proposal(Choice choice, SortedSet<Integer> nodes) {}

    static SettingsRecord of(Settings settings) {
        return new SettingsRecord(settings, List.of(), new TreeSet<>());
    }

    /** Returns the record once a node has said what it wants, with every change made that all members now want. */
    SettingsRecord after(int node, Settings wanted, boolean waits, Set<Integer> members) {
        Map<Choice, SortedSet<Integer>> backers = new LinkedHashMap<>();
        proposals.forEach(each -> backers.put(each.choice, others(each.nodes, node, members)));
        Choice.between(settings, wanted)
                .forEach(choice ->
                        backers.computeIfAbsent(choice, _ -> new TreeSet<>()).add(node));
        SortedSet<Integer> nowWaiting = others(waiting, node, members);
        if (waits) {
            nowWaiting.add(node);
        }
        // The link store changes the job's state, which no running engine can follow. Nothing expires without it.
        boolean staysWithoutStore = settings.lacksLinkStore() && !nowWaiting.containsAll(members);
        Settings next = settings;
        List<Proposal> open = new ArrayList<>();
        for (Map.Entry<Choice, SortedSet<Integer>> each : backers.entrySet()) {
            boolean needsStore = List.of(Choice.LINK_STORE, ExpiryOptions.AGES)
                    .contains(each.getKey().option());
            if (each.getValue().containsAll(members) && !(needsStore && staysWithoutStore)) {
                next = each.getKey().applyTo(next);
            } else if (!each.getValue().isEmpty()) {
                open.add(new Proposal(each.getKey(), each.getValue()));
            }
        }
        return new SettingsRecord(next, open, next.lacksLinkStore() ? nowWaiting : new TreeSet<>());
    }

    List<Choice> proposedBy(int node) {
        return proposals.stream()
                .filter(each -> each.nodes.contains(node))
                .map(Proposal::choice)
                .toList();
    }

    /** Returns the agreed settings, but for any that some node wants to remove less. */
    Settings inForce() {
        return proposals.stream()
                .map(each -> each.choice.applyTo(settings))
                .reduce(settings, Settings::removingNoMoreThan);
    }

    /** Returns the agreed settings with the changes that most members want. */
    Settings ofMost(Set<Integer> members) {
        return Choice.applyAll(
                proposals.stream()
                        .filter(each -> 2 * each.nodes.size() > members.size())
                        .map(Proposal::choice)
                        .toList(),
                settings);
    }

    /** Returns each difference in words. A jar may lie elsewhere on each machine. */
    List<String> differences(Set<Integer> members) {
        return proposals.stream()
                .filter(each -> !each.choice.option().equals(Choice.JAR))
                .map(each -> describe(each, members))
                .toList();
    }

    private String describe(Proposal proposal, Set<Integer> members) {
        SortedSet<Integer> lacking = new TreeSet<>(members);
        lacking.removeAll(proposal.nodes);
        return "The cluster has stored %s, but %s started with %s. The change %s"
                .formatted(
                        Choice.of(proposal.choice.option(), settings).inWords(settings.job()),
                        name(proposal.nodes),
                        proposal.choice.inWords(settings.job()),
                        lacking.isEmpty() || proposal.choice.option().equals(Choice.LINK_STORE)
                                ? "needs all nodes stopped, and then started with it"
                                : "waits for " + name(lacking));
    }

    byte[] toJson() {
        ObjectNode tree = JsonMapper.shared().valueToTree(this);
        return JsonMapper.shared().writeValueAsBytes(tree.put("version", Settings.FORMAT_VERSION));
    }

    static SettingsRecord fromJson(byte[] json) {
        Settings settings = Settings.fromJson(json, SOURCE);
        try {
            JsonMapper mapper = JsonMapper.shared();
            JsonNode tree = mapper.readTree(json);
            return new SettingsRecord(
                    settings,
                    List.of(mapper.treeToValue(tree.required("proposals"), Proposal[].class)),
                    new TreeSet<>(List.of(mapper.treeToValue(tree.required("waiting"), Integer[].class))));
        } catch (JacksonException e) {
            throw new CommandFailure(SOURCE + " is damaged: " + e.getOriginalMessage(), e);
        }
    }

    private static SortedSet<Integer> others(Set<Integer> nodes, int node, Set<Integer> members) {
        SortedSet<Integer> others = new TreeSet<>(nodes);
        others.remove(node);
        others.retainAll(members);
        return others;
    }

    private static String name(SortedSet<Integer> nodes) {
        String more = nodes.size() > MOST_NODES_NAMED ? " and " + (nodes.size() - MOST_NODES_NAMED) + " more" : "";
        return nodes.stream()
                .limit(MOST_NODES_NAMED)
                .map(String::valueOf)
                .collect(Collectors.joining(", ", nodes.size() == 1 ? "node " : "nodes ", more));
    }
}
