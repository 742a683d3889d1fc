package dev.windlass.engine.coordinator;

import dev.windlass.engine.health.Health;
import dev.windlass.engine.protocol.Plan;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Decides from their {@link Health} which nodes should work. A failed member goes at once. */
final class Membership {
    /** After a start of the whole cluster, how long to wait for further nodes before loading those that are there. */
    private static final int START_ROUNDS = 20;

    /** Nodes that start within this long of each other join together, so that one plan hands them all their partitions. */
    private static final int GATHER_ROUNDS = 4;

    private final Roster roster;
    private final NodeComparison comparison;
    private final PlanPreparation placement;
    private final Machines machines;

    Membership(Roster roster, NodeComparison comparison, PlanPreparation placement, Machines machines) {
        this.machines = machines;
        this.placement = placement;
        this.roster = roster;
        this.comparison = comparison;
    }

    /** Returns the members that a plan should have now, or nothing if it is too early to tell. */
    Optional<List<Plan.Member>> choose(Plan plan) {
        boolean undecided = plan.members().stream()
                .anyMatch(member ->
                        !roster.isDown(member.node()) && !state(member).answers());
        if (undecided || !roster.hearsMajorityOfVoters() || machines.mayBeFailing(plan)) {
            return Optional.empty();
        }
        Set<Plan.Member> current = new HashSet<>(plan.members());
        List<Plan.Member> live = everyone();
        int nodes = roster.lineup().count();
        if (live.stream().noneMatch(current::contains)) {
            // Wait for all nodes, or for most and a while without newcomers. A few nodes could neither read nor hold
            // all of the state.
            boolean complete =
                    live.size() == nodes || (2 * live.size() > nodes && roster.roundsWithoutNewcomer() > START_ROUNDS);
            return complete
                    ? Optional.of(withoutRetiring(
                            preferring(live, member -> state(member).keepsWork()), plan))
                    : Optional.empty();
        }

        List<Plan.Member> able = preferring(
                live,
                member -> current.contains(member)
                        ? state(member).keepsWork() || placement.isSlowButNeeded(member, plan)
                        : state(member).getsWork());
        List<Plan.Member> survivors = able.stream().filter(current::contains).toList();
        List<Plan.Member> wanted = withoutRetiring(able, plan);
        boolean failing = survivors.size() < current.size();
        boolean moreMayCome = able.size() < nodes && roster.roundsWithoutNewcomer() < GATHER_ROUNDS;
        boolean admit = 2 * survivors.size() < wanted.size() || !(failing || moreMayCome);
        return Optional.of(admit ? wanted : survivors);
    }

    /** Returns all processes that answer, whatever their health. */
    List<Plan.Member> everyone() {
        return roster.nodes()
                .boxed()
                .flatMap(node -> roster.live(node).map(report -> new Plan.Member(node, report.incarnation())).stream())
                .toList();
    }

    /** Notes that one plan has replaced another. */
    void noteReplanned(Plan old, Plan next) {
        machines.noteReplanned(old, next);
        Set<Integer> staying = next.members().stream().map(Plan.Member::node).collect(Collectors.toSet());
        comparison.noteDropped(old.members().stream()
                .filter(member -> !staying.contains(member.node()))
                .toList());
    }

    private Health state(Plan.Member member) {
        return roster.health(member.node()).state();
    }

    /** Leaves out the retiring nodes, except those that still have partitions to hand over. */
    private List<Plan.Member> withoutRetiring(List<Plan.Member> nodes, Plan plan) {
        return preferring(
                nodes, member -> !roster.lineup().retiring().contains(member.node()) || plan.hasPartitionsOn(member));
    }

    /** Returns the nodes that pass a test, or all if none does, since somebody has to work. */
    private static List<Plan.Member> preferring(List<Plan.Member> nodes, Predicate<Plan.Member> test) {
        List<Plan.Member> passed = nodes.stream().filter(test).toList();
        return passed.isEmpty() ? nodes : passed;
    }
}
