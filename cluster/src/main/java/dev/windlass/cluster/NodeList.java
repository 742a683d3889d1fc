package dev.windlass.cluster;

import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.engine.platform.Zones;
import dev.windlass.engine.wire.StoredFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One version of a cluster's list of nodes. Version 0 is the one that a node is started with. Later ones are agreed in
 * the metadata, and each replaces all earlier ones.
 *
 * @param cluster a hash of version 0, which all later ones keep. A later cluster at the same addresses has the same hash, and
 *     only its {@link ClusterIdentity} differs
 * @param voterChanges how often the voters' number or addresses have changed
 * @param entries every node that there has ever been, by id
 * @param step the change that has been announced and has not begun
 * @param formerHosts where nodes have been retired or replaced, the latest last
 * @param successions the latest changes of a secured cluster's voters, in their order
 */
public record NodeList(
        long cluster,
        int version,
        int voterChanges,
        List<Entry> entries,
        Step step,
        List<String> formerHosts,
        List<Succession> successions) {
    public static final int MAX_NODES = 6_000;
    public static final StoredFormat<NodeList> FORMAT = new StoredFormat<>("list of nodes", NodeList.class, "NodeList");

    /** Where a node is, and whether it stays. */
    public record Entry(NodeAddress address, State state) {
        public static final Entry RETIRED = new Entry(NodeAddress.NONE, State.RETIRED);
    }

    /** A node's part in the cluster. Only the last state is final. */
    public enum State {
        MEMBER,
        /** The node still runs, but takes no new copies. */
        RETIRING,
        RETIRED
    }

    /** A process that is to have an id, which is either new or taken over from another. */
    public record Newcomer(int id, NodeAddress address) {}

    /** Nodes that are to come, or to retire. */
    public record Step(List<Newcomer> newcomers, List<Integer> leavers) {
        public static final Step NONE = new Step(List.of(), List.of());
    }

    /**
     * A voter's signed statement of who the voters are from a version of the list on. Its certificate and signature are
     * in Base64.
     */
    public record Succession(int version, List<NodeAddress> voters, String certificate, String signature) {}

    public NodeList(
            long cluster, int version, int voterChanges, List<Entry> entries, Step step, List<String> formerHosts) {
        this(cluster, version, voterChanges, entries, step, formerHosts, List.of());
    }

    public NodeList with(List<Succession> others) {
        return new NodeList(cluster, version, voterChanges, entries, step, formerHosts, others);
    }

    /**
     * Returns version 0 of the list. Its hash of the voters' addresses names the cluster, since no two can have the
     * same ones at one time.
     */
    public static NodeList first(List<NodeAddress> nodes) {
        NodeAddress.requireSeparatePorts(nodes);
        List<NodeAddress> voters = nodes.subList(0, EngineSettings.voters(nodes.size()));
        if (voters.contains(NodeAddress.NONE)) {
            throw new IllegalArgumentException("The first nodes vote, so none of them can be retired");
        }
        long cluster =
                ((long) NodeAddress.join(voters, Port.ZOOKEEPER_CLIENT).hashCode() << Integer.SIZE) | nodes.size();
        List<Entry> entries = nodes.stream()
                .map(address -> address.equals(NodeAddress.NONE) ? Entry.RETIRED : new Entry(address, State.MEMBER))
                .toList();
        return new NodeList(cluster, 0, 0, entries, Step.NONE, List.of());
    }

    public int size() {
        return entries.size();
    }

    /** Returns a node's address, or {@link NodeAddress#NONE} if it is retired or not in this version. */
    public NodeAddress addressOf(int node) {
        return node < size() ? entries.get(node).address() : NodeAddress.NONE;
    }

    public List<NodeAddress> addresses() {
        return entries.stream().map(Entry::address).toList();
    }

    /** Returns the addresses by id as they will be once the newcomers are in. */
    public List<NodeAddress> addressesAfterStep() {
        int sizeAfter = step.newcomers().stream()
                .mapToInt(newcomer -> newcomer.id() + 1)
                .reduce(size(), Math::max);
        NodeAddress[] addresses = addresses().toArray(new NodeAddress[sizeAfter]);
        step.newcomers().forEach(newcomer -> addresses[newcomer.id()] = newcomer.address());
        return List.of(addresses);
    }

    public Electorate electorate() {
        List<NodeAddress> voters = IntStream.range(0, EngineSettings.voters(size()))
                .mapToObj(this::addressOf)
                .toList();
        return new Electorate(cluster, voterChanges, voters);
    }

    public boolean is(int node, State state) {
        return node < size() && entries.get(node).state() == state;
    }

    public Set<Integer> nodes(State state) {
        return IntStream.range(0, size())
                .filter(node -> is(node, state))
                .boxed()
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Tells whether a machine with these names has had nodes, and neither has one now nor is about to. */
    public boolean hasLeft(List<String> names) {
        return formerHosts.stream().anyMatch(isAmong(names)) && !hasNodeOn(names);
    }

    /** Tells whether a machine with these names has a node, or is about to. */
    boolean hasNodeOn(List<String> names) {
        return Stream.concat(addresses().stream(), addressesAfterStep().stream())
                .map(NodeAddress::host)
                .anyMatch(isAmong(names));
    }

    private static Predicate<String> isAmong(List<String> names) {
        return host -> names.stream().anyMatch(host::equalsIgnoreCase);
    }

    /**
     * Tells whether this is the same version of the same list. A copy that has passed through 0.3.0 lacks the former
     * hosts, and 0.5.0 drops the signed changes of voters, so those are not compared.
     */
    public boolean agreesWith(NodeList other) {
        return equals(new NodeList(
                other.cluster, other.version, other.voterChanges, other.entries, other.step, formerHosts, successions));
    }

    public boolean isChanging() {
        return !step.equals(Step.NONE) || !nodes(State.RETIRING).isEmpty();
    }

    public Lineup lineup() {
        return new Lineup(
                        size(),
                        nodes(State.RETIRING),
                        nodes(State.RETIRED),
                        isChanging(),
                        !step.newcomers().isEmpty())
                .withMachines(new Zones(IntStream.range(0, size())
                        .filter(node -> !is(node, State.RETIRED))
                        .boxed()
                        .collect(Collectors.toMap(
                                node -> node, node -> addressOf(node).host()))));
    }
}
