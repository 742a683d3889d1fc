package dev.windlass.engine.coordinator;

import static java.util.Objects.requireNonNull;

import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.budget.Layout;
import dev.windlass.engine.budget.Loads;
import dev.windlass.engine.budget.Room;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.engine.protocol.Copy;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.state.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the partitions over a set of members, and moves as few as it can.
 *
 * <p>Windows wait for the node with the most to restore. So a partition that has lost its owner goes to the node with the
 * warmest copy, and those without any go to as many nodes as possible. One that still has its owner is <em>handed over</em>:
 * it moves only once the new owner has it in memory. No partition goes where it does not fit, if there is any other place.
 *
 * <p>In a large cluster the voters get none. With their own work on top they would be last at every barrier, and the
 * death of one would cost an election and then a restore.
 */
final class Assignment {
    /**
     * In a large cluster the voters own no partitions. That stays so while it is up to this many nodes short of being
     * large.
     */
    private static final int MISSING_NODES_BORNE = 10;

    /** The slowness of a node that is set aside. One partition there weighs more than any other node's whole load. */
    private static final double SLOWNESS_OF_ONE_ASIDE = 1e6;

    private static final Comparator<Share> BY_SIZE = Comparator.comparingInt(Share::size);

    private final Plan old;
    private final List<Plan.Member> members;
    private final Copies copies;
    private final Loads loads;

    /** By node, the partitions of the members that are to own some. */
    private final Map<Integer, Share> shares = new TreeMap<>();

    /** By node, the partitions of the members that still own some, and are to own none. */
    private final Map<Integer, Share> leaving = new TreeMap<>();

    private final List<Integer> orphans = new ArrayList<>();
    private final List<Integer> damaged = new ArrayList<>();
    private final Set<Handover> begun = new HashSet<>();
    private final Set<Integer> cold = new HashSet<>();
    private IntToDoubleFunction slowness = _ -> 1;
    private Set<Integer> aside = Set.of();
    private boolean awaitsReturn;

    /** A partition that should go to another node. */
    record Handover(int partition, int to) {}

    /** One node's partitions: those that it has in memory, and those that it must restore. */
    private record Share(int node, List<Integer> kept, List<Integer> received) {
        Share(int node) {
            this(node, new ArrayList<>(), new ArrayList<>());
        }

        int size() {
            return kept.size() + received.size();
        }

        List<Integer> all() {
            return Stream.concat(kept.stream(), received.stream()).toList();
        }
    }

    /** The members are in the order of their nodes. {@code retiring} nodes are to own nothing, unless all members are. */
    Assignment(Plan old, List<Plan.Member> members, Set<Integer> retiring, Copies copies, Loads loads) {
        this.loads = loads;
        this.old = old;
        this.members = members;
        this.copies = copies;
        workers(old, members.stream().map(Plan.Member::node).toList(), retiring)
                .forEach(node -> shares.put(node, new Share(node)));
        Set<Integer> keepers = old.members().stream()
                .filter(new HashSet<>(members)::contains)
                .map(Plan.Member::node)
                .collect(Collectors.toSet());
        for (int partition = 0; partition < old.shape().partitions(); partition++) {
            if (old.epoch() > 0 && keepers.contains(old.owners()[partition])) {
                int owner = old.owners()[partition];
                (shares.containsKey(owner) ? shares : leaving)
                        .computeIfAbsent(owner, Share::new)
                        .kept()
                        .add(partition);
            } else {
                orphans.add(partition);
            }
        }
    }

    /** Has the {@link #next} plan give these partitions new owners, because the copies at their present ones are damaged. */
    void noteDamaged(List<Integer> partitions) {
        damaged.addAll(partitions);
    }

    /** Notes the handovers that nodes have been told to load. Their reports show that only a round later. */
    void noteBegun(List<Handover> handovers) {
        begun.addAll(handovers);
    }

    /** Has the {@link #handovers} give each node partitions in inverse proportion to its slowness. */
    void noteSlowness(IntToDoubleFunction byNode) {
        slowness = byNode;
    }

    /** Has the {@link #handovers} move all partitions off these nodes that fit elsewhere. They may still get orphans. */
    void noteSetAside(Set<Integer> nodes) {
        aside = nodes;
    }

    /**
     * Tells the {@link #handovers} whether missing nodes are expected back. If so, they make no new copy just to even
     * out a little, since that would be undone on the return.
     */
    void noteAwaitsReturn(boolean awaits) {
        awaitsReturn = awaits;
    }

    /** Notes a node whose process has not warmed up yet, so that evening out gives it no more than one partition. */
    void noteCold(int node) {
        cold.add(node);
    }

    Copies copies() {
        return copies;
    }

    /** Returns the nodes that are to own partitions, in order. */
    List<Integer> workers() {
        return List.copyOf(shares.keySet());
    }

    /** Returns the moves that would spread the partitions evenly, if none had lost its owner. */
    List<Handover> handovers() {
        Map<Integer, Share> after = new TreeMap<>();
        shares.forEach(
                (node, share) -> after.put(node, new Share(node, new ArrayList<>(share.kept()), new ArrayList<>())));
        List<Handover> handovers = new ArrayList<>();
        for (Share share : leaving.values()) {
            for (int partition : share.kept()) {
                after.values().stream()
                        .filter(to -> hasRoom(to, partition))
                        .min(Comparator.<Share, Boolean>comparing(to -> aside.contains(to.node()))
                                .thenComparing(BY_SIZE)
                                .thenComparing(
                                        to -> new Handover(partition, to.node()),
                                        byProgress().reversed()))
                        .ifPresent(to -> {
                            to.received().add(partition);
                            handovers.add(new Handover(partition, to.node()));
                        });
            }
        }
        // No node gets more partitions than this, since the budget has reserved memory for no more. Nodes are set aside
        // only if it has found room for all partitions on the rest.
        long working =
                shares.keySet().stream().filter(node -> !aside.contains(node)).count();
        int most = Math.max(
                Layout.mostAfterLoss(old.shape().partitions(), workers(), List.of()),
                Math.ceilDiv(old.shape().partitions(), (int) Math.max(1, working)));
        handovers.addAll(handOverToHolders(after, most));
        while (true) {
            Share needy = Collections.min(after.values(), Comparator.comparingDouble(share -> timeOf(share, 1)));
            double longest = after.values().stream()
                    .mapToDouble(share -> timeOf(share, 0))
                    .max()
                    .orElseThrow();
            if (timeOf(needy, 1) >= longest || (awaitsReturn && 2 * timeOf(needy, 1) > longest)) {
                return handovers;
            }
            Optional<Integer> spare = after.values().stream()
                    .filter(share -> timeOf(share, 0) == longest)
                    .flatMap(share -> share.kept().stream())
                    .max(Comparator.comparing(candidate -> new Handover(candidate, needy.node()), byProgress()));
            if (spare.isEmpty()) {
                return handovers;
            }
            int partition = spare.get();
            if (!takes(needy, partition, most)) {
                after.remove(needy.node());
                continue;
            }
            after.values().forEach(share -> share.kept().remove(Integer.valueOf(partition)));
            needy.received().add(partition);
            handovers.add(new Handover(partition, needy.node()));
        }
    }

    /**
     * Makes the moves towards an even spread that need no new copy. The partitions that have moved last go first. So nodes that return get
     * their own back, and every standby is where it was.
     */
    private List<Handover> handOverToHolders(Map<Integer, Share> after, int most) {
        double even = longestOnceEven();
        Predicate<Handover> helps = move -> {
            Share from = after.get(old.owners()[move.partition()]);
            Share to = after.get(move.to());
            return from != null
                    && to != null
                    && timeOf(to, 1) < timeOf(from, 0)
                    && timeOf(to, 1) <= even
                    && timeOf(from, 0) >= even
                    && from.kept().contains(move.partition())
                    && takes(to, move.partition(), most);
        };
        Stream<Handover> toHolders = shares.values().stream()
                .flatMap(share -> share.kept().stream())
                .flatMap(partition -> copies.holdersOf(partition).stream().map(node -> new Handover(partition, node)))
                .filter(move -> copies.has(move.to(), move.partition(), Copy.Warmth.STORED));
        List<Handover> candidates = Stream.concat(begun.stream(), toHolders)
                .filter(helps)
                .sorted(Comparator.<Handover, Boolean>comparing(begun::contains)
                        .thenComparingLong(move -> old.ownedSince()[move.partition()])
                        .thenComparing(this::expectedWarmth)
                        .reversed()
                        .thenComparingInt(Handover::partition))
                .toList();
        List<Handover> moves = new ArrayList<>();
        for (Handover move : candidates) {
            if (helps.test(move)) {
                requireNonNull(after.get(old.owners()[move.partition()]))
                        .kept()
                        .remove(Integer.valueOf(move.partition()));
                requireNonNull(after.get(move.to())).received().add(move.partition());
                moves.add(move);
            }
        }
        return moves;
    }

    /** Returns the load of the busiest node, weighted by its slowness, under the best spread if all nodes had room. */
    private double longestOnceEven() {
        Queue<Share> byNextTime = new PriorityQueue<>(Comparator.comparingDouble(share -> timeOf(share, 1)));
        shares.keySet().forEach(node -> byNextTime.add(new Share(node)));
        double longest = 0;
        for (int partition = 0; partition < old.shape().partitions(); partition++) {
            Share next = byNextTime.remove();
            next.received().add(partition);
            longest = timeOf(next, 0);
            byNextTime.add(next);
        }
        return longest;
    }

    private boolean takes(Share share, int partition, int most) {
        return share.size() < (cold.contains(share.node()) ? 1 : most) && hasRoom(share, partition);
    }

    private double timeOf(Share share, int further) {
        return (share.size() + further)
                * (aside.contains(share.node()) ? SLOWNESS_OF_ONE_ASIDE : slowness.applyAsDouble(share.node()));
    }

    boolean isReady(Handover handover) {
        return copies.has(handover.to(), handover.partition(), Copy.Warmth.IN_MEMORY);
    }

    /** Returns the plan that follows the old one. It makes the handovers that are ready, unless it has a failure to mend. */
    Plan next(boolean grid, Version base, Attachment.@Nullable Cut resume) {
        long epoch = old.epoch() + 1;
        int[] owners = Arrays.copyOf(old.owners(), old.shape().partitions());
        long[] ownedSince = Arrays.copyOf(old.ownedSince(), owners.length);
        damaged.removeAll(orphans);
        List<Handover> moves = orphans.isEmpty() && damaged.isEmpty()
                ? handovers().stream().filter(this::isReady).toList()
                : Stream.concat(placeOrphans().stream(), placeDamaged().stream())
                        .toList();
        for (Handover move : moves) {
            owners[move.partition()] = move.to();
            ownedSince[move.partition()] = epoch;
        }
        return new Plan(epoch, old.shape(), members, owners, ownedSince, grid, base, resume);
    }

    /** Returns a node that the {@link #next} plan, once made, has given more than fits. */
    Optional<Room> overload() {
        return shares.values().stream()
                .filter(share -> !share.received().isEmpty() && !loads.fit(share.node(), share.all()))
                .map(share -> loads.roomOf(share.node(), share.all()))
                .findFirst();
    }

    /**
     * Finds new owners for the partitions that have lost theirs. Those with a copy somewhere go first, so that the rest
     * can even out the spread.
     */
    private List<Handover> placeOrphans() {
        Comparator<Share> leastToRestore =
                Comparator.<Share>comparingInt(share -> share.received().size()).thenComparing(BY_SIZE);
        List<Handover> moves = new ArrayList<>();
        List<Integer> warmFirst = orphans.stream()
                .sorted(Comparator.comparing(partition -> holdersOf(partition).isEmpty()))
                .toList();
        for (int partition : warmFirst) {
            List<Share> holders = holdersOf(partition).stream()
                    .filter(share -> hasRoom(share, partition))
                    .toList();
            // After a restart of all nodes, a standby has the journal's last records on its disk, and the owner has
            // not.
            Share to = holders.isEmpty()
                    ? firstWithRoom(partition, leastToRestore)
                    : Collections.min(
                            holders,
                            warmestFirst(partition)
                                    .thenComparing(share -> old.epoch() > 0 && share.node() == old.owners()[partition])
                                    .thenComparing(leastToRestore));
            to.received().add(partition);
            moves.add(new Handover(partition, to.node()));
        }
        return moves;
    }

    /**
     * Places the partitions whose owner's copy is damaged. Each goes to a standby that has caught up. Without one it is
     * replayed from its journal, by its owner unless that is to own nothing.
     */
    private List<Handover> placeDamaged() {
        List<Handover> moves = new ArrayList<>();
        for (int partition : damaged) {
            int owner = old.owners()[partition];
            Optional<Share> standby = holdersOf(partition).stream()
                    .filter(share -> share.node() != owner && copies.has(share.node(), partition, Copy.Warmth.ON_DISK))
                    .filter(share -> hasRoom(share, partition))
                    .min(warmestFirst(partition));
            Optional<Share> to = standby.or(() -> shares.values().stream()
                    .filter(share -> leaving.containsKey(owner) && hasRoom(share, partition))
                    .min(BY_SIZE));
            to.ifPresent(share -> share.received().add(partition));
            moves.add(new Handover(partition, to.map(Share::node).orElse(owner)));
        }
        return moves;
    }

    /**
     * Returns the first node in the given order that has room for a partition, or else the very first. It tries the
     * very first alone before the rest, since checking every node takes seconds in a cluster of a thousand.
     */
    private Share firstWithRoom(int partition, Comparator<Share> order) {
        Share first = Collections.min(shares.values(), order);
        return hasRoom(first, partition)
                ? first
                : shares.values().stream()
                        .filter(share -> hasRoom(share, partition))
                        .min(order)
                        .orElse(first);
    }

    private boolean hasRoom(Share share, int partition) {
        return loads.fit(
                share.node(),
                Stream.concat(share.all().stream(), Stream.of(partition)).toList());
    }

    private List<Share> holdersOf(int partition) {
        return copies.holdersOf(partition).stream()
                .filter(shares::containsKey)
                .map(shares::get)
                .toList();
    }

    /**
     * Orders handovers by how far their new owners have come with loading. It does not go by the reports alone, in
     * which a load that was called off would look further on than the one that replaced it.
     */
    private Comparator<Handover> byProgress() {
        return Comparator.comparing(this::expectedWarmth).thenComparing(begun::contains);
    }

    private Copy.Warmth expectedWarmth(Handover handover) {
        Copy.Warmth reported = copies.warmth(handover.to(), handover.partition());
        return begun.contains(handover) && !reported.isAtLeast(Copy.Warmth.CATCHING_UP)
                ? Copy.Warmth.CATCHING_UP
                : reported;
    }

    private Comparator<Share> warmestFirst(int partition) {
        return Comparator.comparing(share -> copies.warmth(share.node(), partition), Comparator.reverseOrder());
    }

    /** Returns the nodes that would own partitions if all were up. */
    static List<Integer> workersIfAllUp(Plan plan, Lineup lineup) {
        return workers(plan, lineup.nodes().boxed().toList(), lineup.retiring());
    }

    /** Returns the members of a plan that may own partitions. */
    static List<Integer> workersOf(Plan plan, Lineup lineup) {
        return workers(plan, plan.members().stream().map(Plan.Member::node).toList(), lineup.retiring());
    }

    private static List<Integer> workers(Plan old, List<Integer> members, Set<Integer> retiring) {
        int voters = EngineSettings.voters(Tuning.SPARE_VOTERS_FROM_NODES);
        boolean wereSpared = old.epoch() > 0 && old.ownerNodes()[0] >= voters;
        boolean spare = members.size() >= Tuning.SPARE_VOTERS_FROM_NODES - (wereSpared ? MISSING_NODES_BORNE : 0);
        List<Integer> able =
                members.stream().filter(node -> !spare || node >= voters).toList();
        return retiring.containsAll(able)
                ? able
                : able.stream().filter(node -> !retiring.contains(node)).toList();
    }
}
