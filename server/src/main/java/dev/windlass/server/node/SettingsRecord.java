package dev.windlass.server.node;

import dev.windlass.text.CommandFailure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The authoritative record of a cluster's settings. The names of the components are part of the stored form.
 *
 * @param settings what all nodes have agreed on
 * @param proposals where nodes were last started with something else
 * @param waiting the nodes that have not started their engines, because they wait to turn the link store on
 * @param beginning null once all members have reported their options once
 */
record SettingsRecord(
        Settings settings,
        List<Proposal> proposals,
        SortedSet<Integer> waiting,
        @Nullable Beginning beginning) {
    static final String KEY = "server.settings-in-force";

    private static final String SOURCE = "The cluster's record of its settings";
    private static final int MOST_NODES_NAMED = 10;

    /**
     * A change of one setting, with the nodes that were started with it. A node that is down may have been given
     * other options since. So once all nodes want a change, each confirms it while it runs.
     *
     * @param ofUpgrade whether it was first made during the upgrade from 0.5.0. A record without it reads as false.
     */
    record Proposal(Choice choice, SortedSet<Integer> nodes, SortedSet<Integer> confirmedBy, boolean ofUpgrade) {}

    /**
     * The nodes that have entered their options since the cluster was founded, or since its upgrade from 0.5.0
     * began. A node may have been rolled back after a trial, so each confirms the end of an upgrade too.
     */
    record Beginning(boolean upgrade, SortedSet<Integer> heard, SortedSet<Integer> confirmedBy) {
        Beginning(boolean upgrade) {
            this(upgrade, new TreeSet<>(), new TreeSet<>());
        }
    }

    static SettingsRecord of(Settings settings, @Nullable Beginning beginning) {
        return new SettingsRecord(settings, List.of(), new TreeSet<>(), beginning);
    }

    /** Returns the record once a node has said what it wants, with every change made that all members have confirmed. */
    SettingsRecord after(int node, Settings wanted, boolean waits, Set<Integer> members) {
        List<Choice> own = Choice.between(settings, wanted);
        Map<Choice, Proposal> all = new LinkedHashMap<>();
        proposals.forEach(each -> all.put(each.choice, each));
        own.forEach(choice ->
                all.putIfAbsent(choice, new Proposal(choice, new TreeSet<>(), new TreeSet<>(), isUpgrading())));
        SortedSet<Integer> nowWaiting = marking(waiting, node, waits, members);
        // Turn the link store on only once all nodes wait for it: it changes the job's state, which no running engine
        // can follow. Nothing expires without it.
        boolean staysWithoutStore = settings.lacksLinkStore() && !nowWaiting.containsAll(members);
        Settings next = settings;
        List<Proposal> open = new ArrayList<>();
        for (Proposal each : all.values()) {
            SortedSet<Integer> backers = marking(each.nodes, node, own.contains(each.choice), members);
            boolean isStore = each.choice.option().equals(Choice.LINK_STORE);
            boolean needsStore = isStore || each.choice.option().equals(ExpiryOptions.AGES);
            boolean isAgreed = backers.containsAll(members) && !(needsStore && staysWithoutStore);
            SortedSet<Integer> confirmedBy =
                    isAgreed ? marking(each.confirmedBy, node, /* isMarked= */ true, members) : new TreeSet<>();
            if (isAgreed && (isStore || confirmedBy.containsAll(members))) {
                next = each.choice.applyTo(next);
            } else if (!backers.isEmpty()) {
                open.add(new Proposal(each.choice, backers, confirmedBy, each.ofUpgrade));
            }
        }
        return new SettingsRecord(
                next, open, next.lacksLinkStore() ? nowWaiting : new TreeSet<>(), beginningAfter(node, open, members));
    }

    private @Nullable Beginning beginningAfter(int node, List<Proposal> open, Set<Integer> members) {
        if (beginning == null) {
            return null;
        }
        SortedSet<Integer> heard = marking(beginning.heard, node, /* isMarked= */ true, members);
        SortedSet<Integer> confirmedBy = heard.containsAll(members)
                ? marking(beginning.confirmedBy, node, /* isMarked= */ true, members)
                : new TreeSet<>();
        boolean isOver = (beginning.upgrade ? confirmedBy : heard).containsAll(members) && !awaitsConfirmation(open);
        return isOver ? null : new Beginning(beginning.upgrade, heard, confirmedBy);
    }

    boolean awaitsConfirmation() {
        return awaitsConfirmation(proposals) || (beginning != null && !beginning.confirmedBy.isEmpty());
    }

    private static boolean awaitsConfirmation(List<Proposal> proposals) {
        return proposals.stream().anyMatch(each -> !each.confirmedBy.isEmpty());
    }

    boolean isUpgrading() {
        return beginning != null && beginning.upgrade;
    }

    boolean awaitsUpgradeOf(int node) {
        return beginning != null && beginning.upgrade && !beginning.heard.contains(node);
    }

    /** Returns what a node has proposed during the upgrade, as far as that is still open. */
    List<Choice> proposedAtUpgradeBy(int node) {
        return proposals.stream()
                .filter(each -> each.ofUpgrade && each.nodes.contains(node))
                .map(Proposal::choice)
                .toList();
    }

    /**
     * Returns the settings in force. A new cluster takes links before its last node has started, and until then has
     * the rule for ids on which the others agree.
     */
    Settings inForce() {
        Beginning first = beginning;
        if (first == null || first.upgrade) {
            return relaxed(settings);
        }
        return relaxed(
                settings.with(with(each -> each.nodes.containsAll(first.heard)).ids()));
    }

    /** Returns {@code base}, relaxed wherever some node's proposed setting would close, delete or expire less. */
    Settings relaxed(Settings base) {
        return proposals.stream().map(each -> each.choice.applyTo(base)).reduce(base, Settings::removingNoMoreThan);
    }

    /** Returns the agreed settings with the changes that most members want. */
    Settings ofMost(Set<Integer> members) {
        return with(each -> 2 * each.nodes.size() > members.size());
    }

    private Settings with(Predicate<Proposal> counts) {
        return Choice.applyAll(
                proposals.stream().filter(counts).map(Proposal::choice).toList(), settings);
    }

    /**
     * Describes each setting for which nodes were given other values than are stored. A jar's path may differ
     * between machines.
     */
    List<String> differences(Set<Integer> members) {
        return proposals.stream()
                .filter(each -> !each.choice.option().equals(Choice.JAR))
                .map(each -> describe(each, members))
                .toList();
    }

    private String describe(Proposal proposal, Set<Integer> members) {
        SortedSet<Integer> lacking = new TreeSet<>(members);
        lacking.removeAll(proposal.confirmedBy.isEmpty() ? proposal.nodes : proposal.confirmedBy);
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
            ObjectReader mapper =
                    JsonMapper.shared().reader().without(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES);
            JsonNode tree = mapper.readTree(json);
            return new SettingsRecord(
                    settings,
                    List.of(mapper.treeToValue(tree.required("proposals"), Proposal[].class)),
                    new TreeSet<>(List.of(mapper.treeToValue(tree.required("waiting"), Integer[].class))),
                    mapper.treeToValue(tree.required("beginning"), Beginning.class));
        } catch (JacksonException e) {
            throw new CommandFailure(SOURCE + " is damaged: " + e.getOriginalMessage(), e);
        }
    }

    private static SortedSet<Integer> marking(Set<Integer> nodes, int node, boolean isMarked, Set<Integer> members) {
        SortedSet<Integer> marked = new TreeSet<>(nodes);
        marked.remove(node);
        marked.retainAll(members);
        if (isMarked) {
            marked.add(node);
        }
        return marked;
    }

    private static String name(SortedSet<Integer> nodes) {
        String more = nodes.size() > MOST_NODES_NAMED ? " and " + (nodes.size() - MOST_NODES_NAMED) + " more" : "";
        return nodes.stream()
                .limit(MOST_NODES_NAMED)
                .map(String::valueOf)
                .collect(Collectors.joining(", ", nodes.size() == 1 ? "node " : "nodes ", more));
    }
}
