package dev.windlass.engine.coordinator;

import dev.windlass.engine.platform.Zones;
import dev.windlass.engine.protocol.Copy;
import dev.windlass.engine.protocol.Duties;
import dev.windlass.engine.protocol.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Chooses each partition's standby, and turns that into the nodes' {@link Duties}. Nothing of it is stored: a new coordinator
 * finds the choice again in the copies that the nodes report.
 *
 * <p>A standby is in another zone than its owner, or without zones on another machine. The standbys of one owner's partitions, and of one zone's, are on as many nodes as
 * possible, so that a failure gives each the least to do.
 * Making a copy is expensive, so a node that has one is preferred, and a standby stays where it is.
 */
final class Standbys {
    private static final int NONE = -1;

    private final int[] standbyOf;

    /** By partition: a standby that is being replaced. It goes on following until its successor has caught up. */
    private final Map<Integer, Integer> outgoing = new HashMap<>();

    private List<Integer> workers = List.of();
    private Zones zones = Zones.NONE;
    private long balancedEpoch;

    Standbys(int partitions) {
        standbyOf = new int[partitions];
        Arrays.fill(standbyOf, NONE);
    }

    void setZones(Zones inEffect) {
        balancedEpoch = inEffect.equals(zones) ? balancedEpoch : 0;
        zones = inEffect;
    }

    /** Replaces the standbys that are gone by nodes that have a copy already. {@code able} nodes may be standbys. */
    void keep(Plan plan, List<Integer> able, Copies copies) {
        workers = able;
        Set<Integer> lookup = new HashSet<>(able);
        outgoing.entrySet()
                .removeIf(former -> isReplaced(former.getKey(), former.getValue(), plan, copies)
                        || !lookup.contains(former.getValue())
                        || !copies.has(former.getValue(), former.getKey(), Copy.Warmth.ON_DISK)
                        || former.getValue() == plan.owners()[former.getKey()]);
        for (int partition = 0; partition < standbyOf.length; partition++) {
            if (!lookup.contains(standbyOf[partition]) || standbyOf[partition] == plan.owners()[partition]) {
                standbyOf[partition] = warmestHolder(partition, plan, lookup, copies);
                balancedEpoch = 0;
            } else if (isBesideOwner(partition, plan)) {
                // After a handover the former owner may be the better standby, and has its copy still.
                int holder = warmestHolder(partition, plan, lookup, copies);
                if (holder != NONE && !zones.together(holder, plan.owners()[partition])) {
                    standbyOf[partition] = holder;
                }
            }
        }
    }

    /**
     * Has new copies made for the partitions that {@link #keep} has left without a standby, or whose standby has no
     * room or is in the owner's zone. If there are none, it moves one standby if that spreads them better. That is a
     * waste while a node that has copies is about to return.
     *
     * @param handovers those under way. Their partitions are getting a second copy already, and their new owners
     *     are busy.
     * @param hasRoom tells whether a node's disk has room for a further copy
     */
    void create(Plan plan, List<Assignment.Handover> handovers, Copies copies, IntPredicate hasRoom) {
        Set<Integer> moving =
                handovers.stream().map(Assignment.Handover::partition).collect(Collectors.toSet());
        List<Integer> needy = IntStream.range(0, standbyOf.length)
                .filter(partition -> standbyOf[partition] == NONE
                        ? !moving.contains(partition)
                        : copies.warmth(standbyOf[partition], partition) == Copy.Warmth.NO_ROOM
                                || (isBesideOwner(partition, plan) && !moving.contains(partition)))
                .boxed()
                .toList();
        if (workers.size() < 2 || (needy.isEmpty() && (balancedEpoch == plan.epoch() || !handovers.isEmpty()))) {
            return;
        }
        Set<Integer> roomy = workers.stream().filter(hasRoom::test).collect(Collectors.toSet());
        Set<Integer> takers = handovers.stream().map(Assignment.Handover::to).collect(Collectors.toSet());
        Spread spread = new Spread(plan, roomy, takers);
        for (int partition : needy) {
            int best = spread.bestFor(partition);
            boolean lacksRoom = copies.warmth(standbyOf[partition], partition) == Copy.Warmth.NO_ROOM;
            boolean helps = roomy.contains(best) && (lacksRoom || !zones.together(best, plan.owners()[partition]));
            if (standbyOf[partition] == NONE || helps) {
                move(partition, best, spread, copies);
            }
        }
        if (IntStream.range(0, standbyOf.length).allMatch(partition -> isCaughtUp(partition, copies))) {
            Optional<Integer> misplaced = IntStream.range(0, standbyOf.length)
                    .boxed()
                    .filter(spread::isMisplaced)
                    .findFirst();
            misplaced.ifPresentOrElse(
                    partition -> move(partition, spread.bestFor(partition), spread, copies),
                    () -> balancedEpoch = plan.epoch());
        }
    }

    /**
     * Tells whether a former standby can go. Only a standby in memory answers reads, so the new one must have caught up
     * and be as ready as the former was, unless the former is in its owner's zone.
     */
    private boolean isReplaced(int partition, int former, Plan plan, Copies copies) {
        return isCaughtUp(partition, copies)
                && (copies.has(standbyOf[partition], partition, copies.warmth(former, partition))
                        || zones.together(former, plan.owners()[partition]));
    }

    private void move(int partition, int to, Spread spread, Copies copies) {
        if (isCaughtUp(partition, copies)) {
            outgoing.put(partition, standbyOf[partition]);
        }
        spread.place(partition, to);
    }

    /** Returns the duties of each node that has any. A copy is deleted only once a standby has made it needless. */
    Map<Integer, Duties> duties(Plan plan, List<Assignment.Handover> handovers, Copies copies, boolean wanted) {
        Map<Integer, Draft> drafts = new TreeMap<>();
        handovers.forEach(handover ->
                drafts.computeIfAbsent(handover.to(), _ -> new Draft()).load.add(handover.partition()));
        outgoing.forEach((partition, former) -> {
            if (former != standbyOf[partition]) {
                drafts.computeIfAbsent(former, _ -> new Draft()).follow.add(partition);
            }
        });
        for (int partition = 0; partition < standbyOf.length; partition++) {
            int standby = standbyOf[partition];
            if (standby != NONE) {
                drafts.computeIfAbsent(standby, _ -> new Draft()).follow.add(partition);
            }
            for (int holder : copies.holdersOf(partition)) {
                if (holder != standby
                        && holder != outgoing.getOrDefault(partition, NONE)
                        && holder != plan.owners()[partition]
                        && (!wanted || isCaughtUp(partition, copies))) {
                    drafts.computeIfAbsent(holder, _ -> new Draft()).delete.add(partition);
                }
            }
        }
        Map<Integer, Duties> duties = new HashMap<>();
        drafts.forEach((node, draft) -> duties.put(node, draft.finish()));
        return duties;
    }

    /** Returns how many partitions have no standby that has caught up. */
    int unprotected(Copies copies) {
        return (int) IntStream.range(0, standbyOf.length)
                .filter(partition -> !isCaughtUp(partition, copies) && !outgoing.containsKey(partition))
                .count();
    }

    /** Returns how many partitions would lose their standby together with their owner's zone. */
    int besideTheirOwner(Plan plan) {
        return (int) IntStream.range(0, plan.owners().length)
                .filter(partition -> zones.together(
                        outgoing.getOrDefault(partition, standbyOf[partition]), plan.owners()[partition]))
                .count();
    }

    private boolean isBesideOwner(int partition, Plan plan) {
        return zones.together(standbyOf[partition], plan.owners()[partition]);
    }

    private boolean isCaughtUp(int partition, Copies copies) {
        return copies.has(standbyOf[partition], partition, Copy.Warmth.ON_DISK);
    }

    private int warmestHolder(int partition, Plan plan, Set<Integer> able, Copies copies) {
        return copies.holdersOf(partition).stream()
                .filter(node -> able.contains(node) && node != plan.owners()[partition])
                .max(Comparator.<Integer, Boolean>comparing(node -> !zones.together(node, plan.owners()[partition]))
                        .thenComparing(node -> copies.warmth(node, partition)))
                .orElse(NONE);
    }

    private static final class Draft {
        final List<Integer> follow = new ArrayList<>();
        final List<Integer> load = new ArrayList<>();
        final List<Integer> delete = new ArrayList<>();

        Duties finish() {
            return new Duties(toArray(follow), toArray(load), toArray(delete), false);
        }

        private static int[] toArray(List<Integer> partitions) {
            return partitions.stream().mapToInt(Integer::intValue).toArray();
        }
    }

    /** Counts how many partitions each node is the standby for: in all, for each owner, and for each owner's zone. */
    private final class Spread {
        private final int[] owners;
        private final BitSet roomy = new BitSet();
        private final BitSet busy = new BitSet();
        private final int[] total;
        private final int[][] byOwner;

        /** By node: the number of its zone, or {@link #NONE}. */
        private final int[] zoneOf;

        private final int[][] byZone;

        Spread(Plan plan, Set<Integer> roomy, Set<Integer> busy) {
            int nodes = plan.members().getLast().node() + 1;
            this.owners = plan.owners();
            roomy.forEach(this.roomy::set);
            busy.forEach(this.busy::set);
            this.total = new int[nodes];
            this.byOwner = new int[nodes][nodes];
            this.zoneOf = new int[nodes];
            Arrays.fill(zoneOf, NONE);
            List<List<Integer>> grouped = List.copyOf(
                    zones.group(IntStream.range(0, nodes).boxed().toList()).values());
            for (int zone = 0; zone < grouped.size(); zone++) {
                for (int node : grouped.get(zone)) {
                    zoneOf[node] = zone;
                }
            }
            this.byZone = new int[grouped.size()][nodes];
            IntStream.range(0, standbyOf.length).forEach(partition -> count(partition, 1));
        }

        /**
         * Returns the best standby for a partition. Ties go to the next node after the owner, which spreads a new
         * cluster's standbys evenly.
         */
        int bestFor(int partition) {
            int owner = owners[partition];
            int best = workers.getFirst();
            for (int node : workers) {
                best = isBetter(node, best, owner) ? node : best;
            }
            return best;
        }

        /**
         * Tells whether one node is a better standby than another. It runs for every pair of a partition and a node,
         * and so builds no comparator.
         */
        private boolean isBetter(int node, int other, int owner) {
            int order = Boolean.compare(node == owner, other == owner);
            order = order != 0 ? order : Boolean.compare(roomy.get(other), roomy.get(node));
            int zone = zoneOf[owner];
            order = order != 0 || zone == NONE ? order : Boolean.compare(zoneOf[node] == zone, zoneOf[other] == zone);
            order = order != 0 ? order : Boolean.compare(busy.get(node), busy.get(other));
            order = order != 0 ? order : byOwner[owner][node] - byOwner[owner][other];
            order = order != 0 || zone == NONE ? order : byZone[zone][node] - byZone[zone][other];
            order = order != 0 ? order : total[node] - total[other];
            return order != 0
                    ? order < 0
                    : Math.floorMod(node - owner, total.length) < Math.floorMod(other - owner, total.length);
        }

        boolean isMisplaced(int partition) {
            int present = standbyOf[partition];
            int best = bestFor(partition);
            int lead = byOwner[owners[partition]][present] - byOwner[owners[partition]][best];
            return roomy.get(best)
                    && !zones.together(best, owners[partition])
                    && (lead > 1 || (lead == 1 && total[present] - total[best] > 1));
        }

        void place(int partition, int node) {
            count(partition, -1);
            standbyOf[partition] = node;
            count(partition, 1);
        }

        private void count(int partition, int change) {
            int standby = standbyOf[partition];
            if (standby != NONE) {
                total[standby] += change;
                byOwner[owners[partition]][standby] += change;
                if (zoneOf[owners[partition]] != NONE) {
                    byZone[zoneOf[owners[partition]]][standby] += change;
                }
            }
        }
    }
}
