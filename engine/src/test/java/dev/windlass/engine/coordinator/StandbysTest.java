package dev.windlass.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.budget.Loads;
import dev.windlass.engine.platform.Zones;
import dev.windlass.engine.protocol.Copy;
import dev.windlass.engine.protocol.Duties;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Shape;
import dev.windlass.engine.state.Version;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandbysTest {
    private static final int PARTITIONS_PER_NODE = 8;

    @ParameterizedTest
    @ValueSource(ints = {2, 5, 25})
    void eachOwnersStandbysAreOnAsManyOtherNodesAsPossible(int nodes) {
        Plan plan = planOf(nodes, nodes);
        Map<Integer, Duties> duties = settle(new Standbys(plan.owners().length), plan, Map.of());

        assertThat(duties).hasSize(nodes).allSatisfy((node, own) -> {
            assertThat(own.follow().length).isBetween(PARTITIONS_PER_NODE - 1, PARTITIONS_PER_NODE + 1);
            Map<Integer, Long> byOwner = Arrays.stream(own.follow())
                    .boxed()
                    .collect(Collectors.groupingBy(partition -> plan.owners()[partition], Collectors.counting()));
            assertThat(byOwner).doesNotContainKey(node);
            assertThat(byOwner.values()).allMatch(count -> count <= Math.ceilDiv(PARTITIONS_PER_NODE, nodes - 1));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6, 30})
    void standbysLeaveTheirOwnersZoneOnceThereAreZones(int nodes) {
        Plan plan = planOf(nodes, nodes);
        Standbys standbys = new Standbys(plan.owners().length);
        Map<Integer, Duties> before = settle(standbys, plan, Map.of());
        standbys.setZones(new Zones(
                nodesOf(plan).stream().collect(Collectors.toMap(node -> node, node -> "zone-" + node % 3))));
        assertThat(standbys.besideTheirOwner(plan)).isPositive();

        standbys.create(plan, List.of(), copiesOf(before), _ -> true);
        Map<Integer, Duties> meanwhile = standbys.duties(plan, List.of(), copiesOf(before), true);
        assertThat(before)
                .as("the old standbys, which follow until the new ones have caught up")
                .allSatisfy((node, own) -> assertThat(
                                meanwhile.getOrDefault(node, Duties.NONE).follow())
                        .contains(own.follow()));

        Map<Integer, Duties> after = settle(standbys, plan, before);

        assertThat(standbys.unprotected(copiesOf(after))).isZero();
        assertThat(after)
                .allSatisfy((node, own) -> assertThat(Arrays.stream(own.follow()))
                        .noneMatch(partition -> plan.owners()[partition] % 3 == node % 3));
    }

    @Test
    void aNewCoordinatorFindsTheSameStandbys() {
        Plan plan = planOf(5, 5);
        Map<Integer, Duties> before = settle(new Standbys(plan.owners().length), plan, Map.of());

        Standbys successor = new Standbys(plan.owners().length);
        successor.keep(plan, nodesOf(plan), copiesOf(before));

        assertThat(successor.duties(plan, List.of(), copiesOf(before), true))
                .usingRecursiveComparison()
                .isEqualTo(before);
    }

    @Test
    void noNewCopyIsMadeWhileANodeMayReturn() {
        Plan plan = planOf(5, 5);
        Standbys standbys = new Standbys(plan.owners().length);
        Map<Integer, Duties> duties = new HashMap<>(settle(standbys, plan, Map.of()));
        duties.remove(4);
        Plan without = new Assignment(plan, plan.members().subList(0, 4), Set.of(), copiesOf(duties), Loads.UNKNOWN)
                .next(false, Version.EMPTY, null);

        standbys.keep(without, nodesOf(without), copiesOf(duties));
        assertThat(standbys.unprotected(copiesOf(duties))).isEqualTo(2 * PARTITIONS_PER_NODE);
        assertThat(standbys.unprotected(copiesOf(settle(standbys, without, duties))))
                .isZero();
    }

    @Test
    void aSpareCopyIsDeletedOnlyOnceTheStandbyHasCaughtUp() {
        Plan plan = planOf(3, 3);
        Standbys standbys = new Standbys(plan.owners().length);
        int standby = (plan.owners()[0] + 1) % 3;
        int spare = (plan.owners()[0] + 2) % 3;
        for (Copy.Warmth warmth : List.of(Copy.Warmth.CATCHING_UP, Copy.Warmth.ON_DISK)) {
            Copies copies = new Copies(
                    Map.of(standby, List.of(new Copy(0, warmth)), spare, List.of(new Copy(0, Copy.Warmth.STORED))));
            standbys.keep(plan, nodesOf(plan), copies);

            assertThat(standbys.duties(plan, List.of(), copies, true)
                            .getOrDefault(spare, Duties.NONE)
                            .delete())
                    .hasSize(warmth == Copy.Warmth.ON_DISK ? 1 : 0);
        }
    }

    @Test
    void addedNodesGetTheirShareOfStandbys() {
        Plan three = planOf(3, 6);
        Standbys standbys = new Standbys(three.owners().length);
        Map<Integer, Duties> before = settle(standbys, three, Map.of());
        Plan six = planOf(6, 6);
        Plan later = new Assignment(six, six.members(), Set.of(), Copies.NONE, Loads.UNKNOWN)
                .next(false, Version.EMPTY, null);

        assertThat(settle(standbys, later, before).values())
                .hasSize(6)
                .allMatch(own -> Math.abs(own.follow().length - PARTITIONS_PER_NODE) <= 2);
    }

    /** Has the nodes do as they are told, until they are told nothing new. */
    private static Map<Integer, Duties> settle(Standbys standbys, Plan plan, Map<Integer, Duties> start) {
        Map<Integer, Duties> duties = start;
        for (int round = 0; round < 2 * plan.owners().length; round++) {
            Copies copies = copiesOf(duties);
            standbys.keep(plan, nodesOf(plan), copies);
            standbys.create(plan, List.of(), copies, _ -> true);
            duties = standbys.duties(plan, List.of(), copies, true);
        }
        return duties;
    }

    private static Copies copiesOf(Map<Integer, Duties> duties) {
        Map<Integer, List<Copy>> byNode = new HashMap<>();
        duties.forEach((node, own) -> byNode.put(
                node,
                Arrays.stream(own.follow())
                        .mapToObj(partition -> new Copy(partition, Copy.Warmth.IN_MEMORY))
                        .toList()));
        return new Copies(byNode);
    }

    private static List<Integer> nodesOf(Plan plan) {
        return plan.members().stream().map(Plan.Member::node).toList();
    }

    private static Plan planOf(int nodes, int sizedForNodes) {
        Plan none = Plan.none(new Shape(PARTITIONS_PER_NODE * sizedForNodes, 1_000, 1, List.of()));
        List<Plan.Member> members = IntStream.range(0, nodes)
                .mapToObj(node -> new Plan.Member(node, 1))
                .toList();
        return new Assignment(none, members, Set.of(), Copies.NONE, Loads.UNKNOWN).next(false, Version.EMPTY, null);
    }
}
