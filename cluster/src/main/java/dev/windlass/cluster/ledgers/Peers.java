package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeList;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.engine.platform.Zones;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.bookkeeper.net.BookieId;
import org.jspecify.annotations.Nullable;

/** What this node believes about the bookies of the cluster, and so where new copies should go. */
final class Peers {
    private static final int COPIES = 3;
    private static final String BOOKIE_PREFIX = "node-";

    /** Caches each node's bookie id, since BookKeeper compiles a regular expression for each id that it parses. */
    private static final Map<Integer, BookieId> BOOKIES = new ConcurrentHashMap<>();

    /** For this long after a failure, a bookie is not chosen even as a last resort, so that a writer with nowhere to go fails at once. */
    private static final Duration BARRED_FOR = Duration.ofMillis(500);

    private static final Duration SUSPECT_FOR = Duration.ofSeconds(10);

    /**
     * How long a bookie that has failed is not called. By then the coordinator counts a silent node as down too, unless
     * the cluster is overloaded.
     */
    private static final Duration NOT_CALLED_FOR = Duration.ofSeconds(2);

    /**
     * One node in so many may be unwell while most {@link CopyGroups} still count as whole. Six groups of seven then
     * are.
     */
    private static final int NODES_PER_TOLERATED_FAILURE = 20;

    private final NodeConfig config;
    private final Duration giveUpAfter;
    private final LongSupplier clockNanos;
    private final Map<Integer, Long> avoidedSinceNanos = new HashMap<>();
    private final Map<Integer, Long> silentSinceNanos = new HashMap<>();
    private final Map<Integer, Long> failedAtNanos = new HashMap<>();
    private final Map<Integer, Long> droppedAtNanos = new HashMap<>();
    private Set<Integer> slow = Set.of();
    private volatile boolean givingUpOwnStore;
    private @Nullable CopyLayout layout;
    private @Nullable Lineup laidOutFor;

    Peers(NodeConfig config, Duration giveUpAfter, LongSupplier clockNanos) {
        this.config = config;
        this.giveUpAfter = giveUpAfter;
        this.clockNanos = clockNanos;
    }

    /** Returns a node's bookie id. It is made from the node's number, so that stored ledgers stay valid after a change of address. */
    static BookieId bookieOf(int node) {
        return BOOKIES.computeIfAbsent(node, _ -> BookieId.parse(BOOKIE_PREFIX + node));
    }

    static int nodeOf(BookieId bookie) {
        String name = bookie.getId();
        return Integer.parseInt(name, BOOKIE_PREFIX.length(), name.length(), 10);
    }

    static List<Integer> nodesOf(Collection<BookieId> bookies) {
        return bookies.stream().map(Peers::nodeOf).toList();
    }

    NodeConfig config() {
        return config;
    }

    int self() {
        return config.id();
    }

    int copies() {
        return Math.min(COPIES, config.known().list().size());
    }

    synchronized void avoid(Set<Integer> nodes) {
        avoidedSinceNanos.keySet().retainAll(nodes);
        for (int node : nodes) {
            if (node != self()) {
                avoidedSinceNanos.putIfAbsent(node, clockNanos.getAsLong());
            }
        }
    }

    /** Sets which nodes are slow. Those get no new entries while others can take them, but keep what they have, and may still be read. */
    synchronized void avoidSlow(Set<Integer> nodes) {
        slow = Set.copyOf(nodes);
    }

    synchronized boolean isAnySlow() {
        return !slow.isEmpty();
    }

    synchronized boolean isSlow(int node) {
        return slow.contains(node);
    }

    /** Notes that a bookie has refused an entry, or has not answered. */
    synchronized void failed(int node) {
        failedAtNanos.put(node, clockNanos.getAsLong());
    }

    /** Tells whether two or more bookies have just failed that the coordinator has not warned of. */
    synchronized boolean haveSeveralFailedUnannounced() {
        failedAtNanos.values().removeIf(nanos -> !isWithin(nanos, SUSPECT_FOR));
        return failedAtNanos.keySet().stream()
                        .filter(node -> !isAvoided(node) && !isSlow(node))
                        .count()
                > 1;
    }

    /** Notes that the connection to a silent bookie is being closed. */
    synchronized void dropped(int node) {
        failed(node);
        droppedAtNanos.put(node, clockNanos.getAsLong());
    }

    /**
     * Tells whether to connect to a bookie. If it is cut off, every request waits for as long as the attempt lasts, and
     * nothing can end that sooner. That the coordinator counts it as down is not enough, since this node may still
     * reach it.
     */
    synchronized boolean isWorthCalling(int node) {
        boolean silent = isWithin(droppedAtNanos.get(node), NOT_CALLED_FOR)
                || (isAvoided(node) && failedWithin(node, SUSPECT_FOR));
        return !silent || !canSpare(node);
    }

    /** Notes that a bookie has been asked a question that a running one answers at once. */
    synchronized void asked(int node) {
        silentSinceNanos.putIfAbsent(node, clockNanos.getAsLong());
    }

    synchronized void answered(int node) {
        silentSinceNanos.remove(node);
    }

    /** Orders nodes by how likely they are to answer a read quickly. Equally good ones keep their order. */
    synchronized List<Integer> inReadOrder(List<Integer> nodes) {
        long now = clockNanos.getAsLong();
        return nodes.stream()
                .sorted(Comparator.comparing(this::isAvoided)
                        .thenComparingLong(node -> now - silentSinceNanos.getOrDefault(node, now))
                        .thenComparing(this::isSlow)
                        .thenComparing(node -> failedWithin(node, SUSPECT_FOR))
                        .thenComparing(node -> node != self()))
                .toList();
    }

    synchronized boolean isHealthy(int node) {
        return seemsUp(node) && !isSlow(node);
    }

    synchronized boolean seemsUp(int node) {
        return !isAvoided(node) && !failedWithin(node, SUSPECT_FOR);
    }

    /** Tells whether healthy bookies could take every copy of a ledger without this one. */
    synchronized boolean canSpare(int node) {
        return takers().filter(other -> other != node && isHealthy(other)).count() >= copies();
    }

    /** Tells whether a slow holder is to be replaced. It stays rather than leave all copies in one zone. */
    synchronized boolean isWorthLeaving(int node, List<Integer> holders) {
        if (!isSlow(node) || !canSpare(node)) {
            return false;
        }
        List<Integer> others = holders.stream().filter(other -> other != node).toList();
        return takers().anyMatch(
                        other -> !holders.contains(other) && isHealthy(other) && !zones().wouldHoldAll(other, others));
    }

    /** Returns the nodes that have been down for so long that their copies should be made again elsewhere. */
    synchronized Set<Integer> lost() {
        long now = clockNanos.getAsLong();
        return avoidedSinceNanos.entrySet().stream()
                .filter(avoided -> now - avoided.getValue() >= giveUpAfter.toNanos())
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /** Tells whether a bookie's silence has lasted longer than the starts of a cluster's nodes usually lie apart. */
    boolean isLong(Duration silence) {
        return silence.compareTo(giveUpAfter.dividedBy(3)) >= 0;
    }

    Duration giveUpAfter() {
        return giveUpAfter;
    }

    /** Notes that this node's store is about to be replaced by an empty one, so that it will never answer for what it held. */
    void setGivingUpOwnStore(boolean givingUp) {
        givingUpOwnStore = givingUp;
    }

    boolean isGivingUpStoreOf(int node) {
        return givingUpOwnStore && node == self();
    }

    Set<Integer> retiring() {
        return config.known().lineup().retiring();
    }

    synchronized CopyLayout layout() {
        Lineup lineup = config.known().lineup();
        if (layout == null || !lineup.equals(laidOutFor)) {
            layout = CopyLayout.of(config.known().list(), lineup.zones(), copies());
            laidOutFor = lineup;
        }
        return layout;
    }

    /** Tells whether this node has a zone, and does not yet know the zones of all other nodes. */
    boolean awaitsZones() {
        return config.known().ownZone().isPresent() && !zones().cover(layout().keepers());
    }

    /**
     * Chooses the nodes of a new ledger: one of the {@link CopyGroups}, with other nodes in place of its members that
     * are not well.
     */
    synchronized Optional<List<Integer>> chooseAll(Collection<Integer> excluded) {
        List<Integer> group = layout().groups().at(ThreadLocalRandom.current().nextDouble());
        return complete(
                group.stream()
                        .filter(node -> isHealthy(node) && !excluded.contains(node))
                        .toList(),
                excluded);
    }

    /**
     * Returns some holders and as many further nodes as a ledger needs, shuffled, since readers go through them in
     * order.
     */
    synchronized Optional<List<Integer>> complete(List<Integer> holders, Collection<Integer> excluded) {
        List<Integer> chosen = new ArrayList<>(holders);
        while (chosen.size() < copies()) {
            Optional<Integer> next = choose(chosen, excluded);
            if (next.isEmpty()) {
                return Optional.empty();
            }
            chosen.add(next.get());
        }
        Collections.shuffle(chosen);
        return Optional.of(chosen);
    }

    /** Chooses a node for one more copy, at random among the best, beside the nodes that hold the other copies. */
    synchronized Optional<Integer> choose(Collection<Integer> holders, Collection<Integer> excluded) {
        Set<String> usedHosts = holders.stream().map(this::hostOf).collect(Collectors.toSet());
        // Prefer only zones that are mostly healthy, or the last few nodes of a failed zone would get a copy of
        // everything.
        Set<Integer> inFreeZones = nodesIn(layout().zonesWithout(holders, zones()).stream()
                        .filter(zone -> isMostly(zone, this::isHealthy))
                        .toList())
                .collect(Collectors.toSet());
        Set<Integer> keepers = layout().keepers();
        Zones zones = zones();
        List<Integer> candidates = takers().filter(node -> !holders.contains(node) && !excluded.contains(node))
                .filter(node -> !failedWithin(node, BARRED_FOR))
                .boxed()
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(candidates);
        return candidates.stream()
                .min(Comparator.comparing(this::isAvoided)
                        .thenComparing(node -> zones.wouldHoldAll(node, holders))
                        .thenComparing(this::isSlow)
                        .thenComparing(node -> usedHosts.contains(hostOf(node)))
                        .thenComparing(node -> failedWithin(node, SUSPECT_FOR))
                        .thenComparing(node -> !inFreeZones.contains(node))
                        .thenComparing(node -> !keepers.contains(node)))
                .filter(node -> !config.known().lineup().wouldStrand(node, holders));
    }

    /**
     * Chooses the {@link Notary} of a ledger that this node writes, whose copies are on {@code holders}. It prefers another host
     * than theirs. Next it prefers this node, so that the writer depends on no further one, and then the next node in order, so that
     * many ledgers share one notary.
     */
    synchronized Optional<Integer> chooseNotary(List<Integer> holders) {
        int size = config.known().list().size();
        if (size <= holders.size()) {
            return Optional.empty();
        }
        Set<String> usedHosts = holders.stream().map(this::hostOf).collect(Collectors.toSet());
        return layout().keepers().stream()
                .filter(node -> mayBeNotary(node, holders))
                .min(Comparator.<Integer, Boolean>comparing(node -> usedHosts.contains(hostOf(node)))
                        .thenComparingInt(node -> Math.floorMod(node - self(), size)));
    }

    boolean hasMoreNodesThanCopies() {
        return config.known().list().size() > COPIES;
    }

    /** Tells whether {@link #chooseNotary} finds a node, or will once this node has forgotten their recent failures. */
    synchronized boolean hasNodeForNotary(List<Integer> holders) {
        NodeList list = config.known().list();
        return layout().keepers().stream()
                .anyMatch(node -> !holders.contains(node)
                        && !isAvoided(node)
                        && !isSlow(node)
                        && list.is(node, NodeList.State.MEMBER));
    }

    synchronized boolean mayBeNotary(int node, List<Integer> holders) {
        return !holders.contains(node)
                && isHealthy(node)
                && config.known().list().is(node, NodeList.State.MEMBER);
    }

    /**
     * Chooses a healthy node in one of some zones. It prefers one that has had a copy of the ledger, and so may still
     * have it.
     */
    synchronized Optional<Integer> chooseIn(List<String> zones, Set<Integer> formerHolders) {
        List<Integer> candidates =
                nodesIn(zones).filter(this::isHealthy).collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(candidates);
        return candidates.stream().max(Comparator.comparing(formerHolders::contains));
    }

    /**
     * Returns the zones without a copy of a ledger, if this node holds a copy and shares its zone with another holder.
     */
    List<String> zonesToMoveTo(List<Integer> holders) {
        boolean crowded = holders.contains(self()) && sharesZone(self(), holders);
        return crowded ? layout().zonesWithout(holders, zones()) : List.of();
    }

    /**
     * Tells whether two of a ledger's holders share a zone, while this node's zone has no copy and this node may be
     * given one.
     */
    boolean mayMoveToOwnZone(List<Integer> holders) {
        Zones zones = zones();
        return holders.stream().anyMatch(holder -> sharesZone(holder, holders))
                && nodesIn(layout().zonesWithout(holders, zones)).anyMatch(node -> node == self());
    }

    /**
     * Tells whether another node could take over this node's copy of a ledger, without putting more copies into one
     * zone.
     */
    boolean mayTakeOwnPlace(int node, List<Integer> holders) {
        List<Integer> others =
                holders.stream().filter(holder -> holder != self()).toList();
        return config.known().list().is(node, NodeList.State.MEMBER)
                && (!sharesZone(node, others) || sharesZone(self(), others))
                && !zones().wouldHoldAll(node, others)
                && !config.known().lineup().wouldStrand(node, others);
    }

    /** Tells whether at least half of a zone's nodes take copies, as far as the coordinator knows. */
    synchronized boolean isZoneUp(String zone) {
        return isMostly(zone, node -> !isAvoided(node) && !isSlow(node));
    }

    /**
     * Tells whether a new ledger is very likely to get all the nodes of the {@linkplain CopyGroups group} that it
     * draws.
     */
    synchronized boolean areMostGroupsWhole() {
        Set<Integer> keepers = layout().keepers();
        return keepers.stream().filter(node -> !isHealthy(node)).count() * NODES_PER_TOLERATED_FAILURE
                <= keepers.size();
    }

    /** Tells whether at least two nodes are up and take copies, apart from a ledger's holders. */
    synchronized boolean hasTwoSparesBeside(Collection<Integer> holders) {
        return takers().filter(node -> !holders.contains(node) && !isAvoided(node))
                        .count()
                >= 2;
    }

    /** Tells whether the cluster could still take links without some nodes. */
    boolean areLosable(List<Integer> nodes) {
        return config.known().lineup().carriesOnWithout(nodes);
    }

    boolean areInOneLosableZone(List<Integer> nodes) {
        return nodes.stream().allMatch(node -> zones().together(node, nodes.getFirst()))
                && config.known().lineup().losableZones().stream().anyMatch(zone -> zone.containsAll(nodes));
    }

    synchronized boolean isAvoided(int node) {
        return avoidedSinceNanos.containsKey(node);
    }

    private boolean sharesZone(int node, List<Integer> holders) {
        return holders.stream().anyMatch(other -> other != node && zones().together(node, other));
    }

    private Zones zones() {
        return config.known().lineup().zones();
    }

    private Stream<Integer> nodesIn(List<String> zones) {
        return zones.stream().flatMap(zone -> layout().zones().getOrDefault(zone, List.of()).stream());
    }

    private boolean isMostly(String zone, Predicate<Integer> test) {
        List<Integer> nodes = nodesIn(List.of(zone)).toList();
        return !nodes.isEmpty() && 2 * nodes.stream().filter(test).count() >= nodes.size();
    }

    private IntStream takers() {
        NodeList list = config.known().list();
        return IntStream.range(0, list.size()).filter(node -> list.is(node, NodeList.State.MEMBER));
    }

    private String hostOf(int node) {
        return config.known().list().addressOf(node).host();
    }

    private boolean failedWithin(int node, Duration span) {
        return isWithin(failedAtNanos.get(node), span);
    }

    private boolean isWithin(@Nullable Long nanos, Duration span) {
        return nanos != null && clockNanos.getAsLong() - nanos < span.toNanos();
    }
}
