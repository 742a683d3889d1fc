package dev.windlass.cluster.resize;

import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.NodeList.Entry;
import dev.windlass.cluster.NodeList.Newcomer;
import dev.windlass.cluster.NodeList.State;
import dev.windlass.cluster.NodeList.Step;
import dev.windlass.engine.EngineSettings;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How one list of nodes follows from another. Asking for what is announced or done already returns the same list. */
final class Steps {
    /**
     * The smallest cluster that can change its nodes. A lone node with an empty disk and its first configuration would
     * found a new cluster under the name of the grown one. And the ledgers of one or two nodes have too few copies.
     */
    private static final int MIN_NODES = 3;

    private static final int MAX_FORMER_HOSTS = 2_000;

    private Steps() {}

    static NodeList add(NodeList list, List<NodeAddress> addresses) {
        List<NodeAddress> fresh = addresses.stream()
                .filter(address -> !list.is(indexOrSize(list, address), State.MEMBER))
                .toList();
        require(
                list.size() + fresh.size() <= NodeList.MAX_NODES,
                "A cluster has at most " + NodeList.MAX_NODES + " nodes, retired ones included");
        List<Newcomer> newcomers = IntStream.range(0, fresh.size())
                .mapToObj(index -> new Newcomer(list.size() + index, fresh.get(index)))
                .toList();
        return announce(list, new Step(newcomers, List.of()));
    }

    static NodeList retire(NodeList list, List<Integer> ids) {
        for (int id : ids) {
            requireKnown(list, id);
            require(
                    id >= EngineSettings.MAX_VOTERS,
                    "Node " + id + " votes, and a cluster never gives up a vote. Replace the node instead");
        }
        List<Integer> leavers = ids.stream()
                .filter(id -> list.is(id, State.MEMBER))
                .distinct()
                .sorted()
                .toList();
        return announce(list, new Step(List.of(), leavers));
    }

    static NodeList replace(NodeList list, int id, NodeAddress address) {
        requireMember(list, id);
        return list.addressOf(id).equals(address)
                ? list
                : announce(list, new Step(List.of(new Newcomer(id, address)), List.of()));
    }

    /**
     * Cancels the change. A retiring node stays, with the copies that it has left, which is the way out if the others
     * have no room.
     */
    static NodeList cancel(NodeList list) {
        List<Entry> entries = list.entries().stream()
                .map(entry -> entry.state() == State.RETIRING ? new Entry(entry.address(), State.MEMBER) : entry)
                .toList();
        return list.isChanging() ? next(list, entries, Step.NONE) : list;
    }

    /** Lets the newcomers in, and has the leavers begin to retire. */
    static NodeList begin(NodeList list) {
        List<Entry> entries = new ArrayList<>(list.entries());
        for (Newcomer newcomer : list.step().newcomers()) {
            Entry entry = new Entry(newcomer.address(), State.MEMBER);
            if (newcomer.id() < entries.size()) {
                entries.set(newcomer.id(), entry);
            } else {
                entries.add(entry);
            }
        }
        list.step().leavers().forEach(id -> entries.set(id, new Entry(list.addressOf(id), State.RETIRING)));
        return next(list, entries, Step.NONE);
    }

    static NodeList finishRetiring(NodeList list, int id) {
        List<Entry> entries = new ArrayList<>(list.entries());
        entries.set(id, Entry.RETIRED);
        return next(list, entries, list.step());
    }

    static void requireMember(NodeList list, int id) {
        requireKnown(list, id);
        require(list.is(id, State.MEMBER), "Node " + id + " is retiring or retired");
    }

    private static NodeList announce(NodeList list, Step step) {
        if (step.equals(Step.NONE) || step.equals(list.step())) {
            return list;
        }
        require(
                list.size() >= MIN_NODES,
                "A cluster of fewer than " + MIN_NODES + " nodes cannot be changed safely."
                        + " Back it up, and restore it onto a larger one");
        require(!list.isChanging(), "Another step is under way. Wait for it, or cancel it");
        try {
            NodeAddress.requireSeparatePorts(Stream.concat(
                            list.addresses().stream(), step.newcomers().stream().map(Newcomer::address))
                    .toList());
        } catch (IllegalArgumentException e) {
            throw new RefusedStep(String.valueOf(e.getMessage()));
        }
        return next(list, list.entries(), step);
    }

    private static NodeList next(NodeList list, List<Entry> entries, Step step) {
        boolean sameVoters = entries.stream()
                .limit(EngineSettings.MAX_VOTERS)
                .map(Entry::address)
                .toList()
                .equals(list.electorate().voters());
        int voterChanges = list.voterChanges() + (sameVoters ? 0 : 1);
        return new NodeList(
                list.cluster(),
                list.version() + 1,
                voterChanges,
                List.copyOf(entries),
                step,
                formerHosts(list, entries),
                list.successions());
    }

    /**
     * Returns the hosts that nodes have left. The oldest are forgotten, so that the list stays within the size of a
     * value in the metadata.
     */
    private static List<String> formerHosts(NodeList list, List<Entry> entries) {
        LinkedHashSet<String> hosts = new LinkedHashSet<>(list.formerHosts());
        for (int id = 0; id < list.size(); id++) {
            if (!list.addressOf(id).equals(entries.get(id).address())) {
                hosts.addLast(list.addressOf(id).host());
            }
        }
        return hosts.stream().skip(Math.max(0, hosts.size() - MAX_FORMER_HOSTS)).toList();
    }

    private static int indexOrSize(NodeList list, NodeAddress address) {
        int index = list.addresses().indexOf(address);
        return index < 0 ? list.size() : index;
    }

    private static void requireKnown(NodeList list, int id) {
        require(id >= 0 && id < list.size(), "The cluster has no node " + id);
    }

    private static void require(boolean condition, String reason) {
        if (!condition) {
            throw new RefusedStep(reason);
        }
    }
}
