package dev.windlass.engine.coordinator;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.platform.Ledgers;
import dev.windlass.engine.protocol.Plan;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Decides which nodes should work. Every member must reach every other, since all take part in every superstep. */
final class Membership {
    /** After a start of the whole cluster, how long to wait for further nodes before loading those that are there. */
    private static final int START_ROUNDS = 20;

    /** Nodes that start within this long of each other join in one plan, and not in one each. */
    private static final int GATHER_ROUNDS = 4;

    /** How long one node alone may be unable to use storage before the others take over. */
    private static final int STUCK_AFTER_ROUNDS = 24;

    /** A partition's trouble follows it to its next owner, so that must not cost a node every time. */
    private static final long STUCK_INTERVAL_MILLIS = 60_000;

    /** With fewer, no ledger can be written, and moving partitions would not help. */
    private static final int MIN_NODES_WITH_ROOM = 3;

    /** Complaints that would cost more members than this at once point to congestion, and not to broken links. */
    private static final int WIDESPREAD_MEMBERS = 4;

    private static final long WIDESPREAD_WAIT_MILLIS = 60_000;

    /** The complaints of one congestion come and go within this time of each other. The first and last look like few. */
    private static final long COMPLAINTS_SETTLE_MILLIS = 1_000;

    private static final long FIRST_BAN_MILLIS = 1_000;
    private static final int MAX_BAN_DOUBLINGS = 5;
    private static final long FORGIVEN_AFTER_MILLIS = 60_000;

    /** Moving partitions to a returned node holds up windows, so it waits for a lull, but no longer than this. */
    private static final long MAX_JOIN_WAIT_MILLIS = 30_000;

    private final Fibers fibers;
    private final Roster roster;
    private final SlowNodes slowNodes;
    private final Map<Integer, Ban> bans = new TreeMap<>();
    private long complaintsSince = Long.MAX_VALUE;
    private long widespreadUntil;
    private long nextStuckAt;
    private long joinersWaitingSince = Long.MAX_VALUE;
    private long unevenSince = Long.MAX_VALUE;

    /** Keeps a node out for longer each time that it fails soon after the last. */
    private record Ban(int strikes, long until) {}

    Membership(Fibers fibers, Roster roster, SlowNodes slowNodes) {
        this.fibers = fibers;
        this.roster = roster;
        this.slowNodes = slowNodes;
    }

    /**
     * Returns the members that a plan should have now, or nothing if it is too early to tell.
     *
     * @param lull whether this is a good moment to move partitions
     */
    Optional<List<Plan.Member>> choose(Plan plan, boolean lull) {
        boolean undecided = plan.members().stream()
                .anyMatch(member -> roster.live(member.node()).isEmpty() && !roster.isDown(member.node()));
        if (undecided || !roster.hearsMajorityOfVoters()) {
            return Optional.empty();
        }
        Set<Plan.Member> current = new HashSet<>(plan.members());
        Map<Integer, Plan.Member> able = new TreeMap<>();
        roster.nodes()
                .forEach(node -> roster.live(node)
                        .ifPresent(report -> able.put(node, new Plan.Member(node, report.incarnation()))));
        removeFullDisks(able);
        if (able.values().stream().noneMatch(current::contains)) {
            // A few nodes could neither read nor hold all of the state.
            boolean complete = able.size() == roster.nodes().count()
                    || (2L * able.size() > roster.nodes().count() && roster.roundsWithoutNewcomer() > START_ROUNDS);
            removeConflicts(able, current);
            removeRetiring(able);
            return complete ? Optional.of(List.copyOf(able.values())) : Optional.empty();
        }

        able.values().removeIf(member -> !current.contains(member) && isBanned(member.node()));
        removeSlow(able, current);
        removeConflictsUnlessWidespread(able, current);
        stuckMember(plan).ifPresent(able::remove);
        List<Plan.Member> survivors =
                able.values().stream().filter(current::contains).toList();
        removeRetiring(able);
        long now = fibers.now();
        joinersWaitingSince =
                survivors.equals(List.copyOf(able.values())) ? Long.MAX_VALUE : Math.min(joinersWaitingSince, now);
        boolean failing = survivors.size() < current.size();
        boolean moreMayCome = able.size() < roster.nodes().count() && roster.roundsWithoutNewcomer() < GATHER_ROUNDS;
        boolean admit = 2 * survivors.size() < able.size()
                || (!failing && ((lull && !moreMayCome) || now - joinersWaitingSince > MAX_JOIN_WAIT_MILLIS));
        return Optional.of(admit ? List.copyOf(able.values()) : survivors).filter(members -> !members.isEmpty());
    }

    /** Tells whether to make a new plan for the same members, only to spread the partitions more evenly. */
    boolean isTimeToEvenOut(Plan plan, boolean lull) {
        return unevenSince != Long.MAX_VALUE
                && (lull || fibers.now() - unevenSince > MAX_JOIN_WAIT_MILLIS)
                && roster.all(plan, report -> report.loop().ready());
    }

    /** Notes that one plan has replaced another. */
    void noteReplanned(Plan old, Plan next) {
        long now = fibers.now();
        unevenSince = Assignment.isUneven(next) ? now : Long.MAX_VALUE;
        Set<Integer> staying = next.members().stream().map(Plan.Member::node).collect(Collectors.toSet());
        if (old.members().stream()
                .anyMatch(member -> !staying.contains(member.node()) && slowNodes.holdsUpWindows(member.node()))) {
            slowNodes.noteDrop();
        }
        for (Plan.Member member : old.members()) {
            if (!staying.contains(member.node())) {
                Ban last = bans.get(member.node());
                int strikes = last == null || now - last.until() > FORGIVEN_AFTER_MILLIS ? 0 : last.strikes() + 1;
                bans.put(
                        member.node(),
                        new Ban(strikes, now + (FIRST_BAN_MILLIS << Math.min(strikes, MAX_BAN_DOUBLINGS))));
            }
        }
    }

    private boolean isBanned(int node) {
        Ban ban = bans.get(node);
        return ban != null && fibers.now() < ban.until();
    }

    /** Like a joiner, a retiring member waits for a lull. It works on for as long as no other node can. */
    private void removeRetiring(Map<Integer, Plan.Member> able) {
        Set<Integer> retiring = roster.lineup().retiring();
        if (!retiring.containsAll(able.keySet())) {
            able.keySet().removeIf(retiring::contains);
        }
    }

    /** A node with a full disk cannot spill or archive, so it does no work as long as most nodes have room. */
    private void removeFullDisks(Map<Integer, Plan.Member> able) {
        List<Integer> withRoom = able.keySet().stream()
                .filter(node -> roster.live(node).orElseThrow().copies() != Ledgers.Copies.DISK_FULL)
                .toList();
        if (withRoom.size() >= MIN_NODES_WITH_ROOM && 2 * withRoom.size() > able.size()) {
            able.keySet().retainAll(new HashSet<>(withRoom));
        }
    }

    /** A slow member goes once it holds up windows, and a slow node is not let in, as long as a faster one can work. */
    private void removeSlow(Map<Integer, Plan.Member> able, Set<Plan.Member> current) {
        if (!able.keySet().stream().allMatch(slowNodes::isSlow)) {
            able.values()
                    .removeIf(member -> current.contains(member)
                            ? slowNodes.holdsUpWindows(member.node())
                            : slowNodes.isSlow(member.node()));
        }
    }

    /** Dropping many members would add to a congestion, so their complaints count only once they have lasted. */
    private void removeConflictsUnlessWidespread(Map<Integer, Plan.Member> able, Set<Plan.Member> current) {
        List<Plan.Member> members =
                able.values().stream().filter(current::contains).toList();
        removeConflicts(able, current);
        long dropped = members.stream()
                .filter(member -> !able.containsKey(member.node()))
                .count();
        long now = fibers.now();
        complaintsSince = dropped > 0 ? Math.min(complaintsSince, now) : Long.MAX_VALUE;
        if (dropped > WIDESPREAD_MEMBERS) {
            widespreadUntil = now + COMPLAINTS_SETTLE_MILLIS;
        }
        if (now - complaintsSince < (now < widespreadUntil ? WIDESPREAD_WAIT_MILLIS : COMPLAINTS_SETTLE_MILLIS)) {
            members.forEach(member -> able.put(member.node(), member));
        }
    }

    /** Removes nodes until none complains of another: first those in most complaints, and newcomers before members. */
    private void removeConflicts(Map<Integer, Plan.Member> able, Set<Plan.Member> current) {
        while (true) {
            Map<Plan.Member, Integer> complaints = new LinkedHashMap<>();
            able.forEach((node, member) -> {
                for (int accused : roster.unreachableFrom(node)) {
                    Plan.Member other = able.get(accused);
                    if (other != null) {
                        complaints.merge(member, 1, Integer::sum);
                        complaints.merge(other, 1, Integer::sum);
                    }
                }
            });
            if (complaints.isEmpty()) {
                return;
            }
            Comparator<Map.Entry<Plan.Member, Integer>> blame =
                    Comparator.<Map.Entry<Plan.Member, Integer>, Boolean>comparing(
                                    entry -> !current.contains(entry.getKey()))
                            .thenComparing(Map.Entry::getValue)
                            .thenComparingInt(entry -> entry.getKey().node());
            able.remove(Collections.max(complaints.entrySet(), blame).getKey().node());
        }
    }

    private Optional<Integer> stuckMember(Plan plan) {
        List<Integer> troubled = plan.members().stream()
                .map(Plan.Member::node)
                .filter(node -> roster.live(node)
                        .filter(report -> !report.trouble().isEmpty())
                        .isPresent())
                .toList();
        if (plan.members().size() == 1
                || troubled.size() != 1
                || roster.roundsAloneInTrouble(troubled.getFirst())
                        < STUCK_AFTER_ROUNDS * roster.patience().factor()
                || fibers.now() < nextStuckAt) {
            return Optional.empty();
        }
        nextStuckAt = fibers.now() + STUCK_INTERVAL_MILLIS;
        return Optional.of(troubled.getFirst());
    }
}
