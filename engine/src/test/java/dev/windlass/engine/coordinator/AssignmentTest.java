package dev.windlass.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.budget.Loads;
import dev.windlass.engine.protocol.Copy;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Shape;
import dev.windlass.engine.state.Version;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AssignmentTest {
    private static final Plan NONE = Plan.none(new Shape(40, 1_000, 1, List.of()));

    @Test
    void aDeadNodesPartitionsGoToAllSurvivorsAndNoOthersMove() {
        Plan five = next(NONE, members(0, 1, 2, 3, 4));
        Plan four = next(five, members(0, 1, 3, 4));

        assertThat(IntStream.range(0, 40)
                        .filter(partition -> four.ownedSince()[partition] == 2)
                        .toArray())
                .isEqualTo(IntStream.range(0, 40)
                        .filter(partition -> five.owners()[partition] == 2)
                        .toArray());
        assertThat(loads(four)).isEqualTo(Map.of(0, 10L, 1, 10L, 3, 10L, 4, 10L));
    }

    @Test
    void aReturningNodeTakesOnlyItsShareAndOnlyOnceItHasThatInMemory() {
        Plan four = next(NONE, members(0, 1, 3, 4));
        Plan admitted = next(four, members(0, 1, 2, 3, 4));
        Plan five = evenedOut(admitted, Set.of());

        assertThat(admitted.owners()).isEqualTo(four.owners());
        assertThat(loads(five).values()).containsOnly(8L);
        assertThat(Arrays.stream(five.ownedSince()).filter(epoch -> epoch > 1))
                .hasSize(8)
                .containsOnly(3L);
    }

    @Test
    void aReturningNodeIsHandedThePartitionsOfWhichItHasCopies() {
        Plan five = next(NONE, members(0, 1, 2, 3, 4));
        Plan back = next(next(five, members(0, 1, 3, 4)), five.members());
        Copies stored = new Copies(Map.of(2, copiesOfOwned(five, 2, Copy.Warmth.STORED)));

        assertThat(new Assignment(back, back.members(), Set.of(), stored, Loads.UNKNOWN).handovers())
                .hasSize(8)
                .allMatch(handover -> handover.to() == 2 && five.owners()[handover.partition()] == 2);
    }

    @Test
    void aReturningNodeGetsItsOwnPartitionsBackAndNotThoseThatItWasTheStandbyOf() {
        Plan five = next(NONE, members(0, 1, 2, 3, 4));
        Plan back = next(next(five, members(0, 1, 3, 4)), five.members());
        List<Copy> ofAll = IntStream.range(0, 40)
                .mapToObj(partition -> new Copy(
                        partition, five.owners()[partition] == 2 ? Copy.Warmth.STORED : Copy.Warmth.CATCHING_UP))
                .toList();

        assertThat(new Assignment(back, back.members(), Set.of(), new Copies(Map.of(2, ofAll)), Loads.UNKNOWN)
                        .handovers())
                .hasSize(8)
                .allMatch(handover -> five.owners()[handover.partition()] == 2);
    }

    @Test
    void whileNodesMayReturnNewCopiesAreMadeOnlyForANodeWithUnderHalfAsMuch() {
        Plan three = next(NONE, members(0, 1, 3));
        Plan four = next(three, members(0, 1, 2, 3));
        Assignment assignment = new Assignment(four, four.members(), Set.of(), Copies.NONE, Loads.UNKNOWN);
        assertThat(assignment.handovers()).hasSize(10);

        assignment.noteAwaitsReturn(true);

        assertThat(assignment.handovers()).hasSize(6);
    }

    @Test
    void handoversThatHaveBegunAreKeptWhileTheReportsStillShowEarlierOnes() {
        Plan five = next(NONE, members(0, 1, 2, 3, 4));
        Plan back = next(next(five, members(0, 1, 3, 4)), five.members());
        Copies earlier = new Copies(Map.of(2, copiesOfOwned(five, 2, Copy.Warmth.CATCHING_UP)));
        List<Assignment.Handover> begun =
                new Assignment(back, back.members(), Set.of(), Copies.NONE, Loads.UNKNOWN).handovers();
        Assignment assignment = new Assignment(back, back.members(), Set.of(), earlier, Loads.UNKNOWN);
        assertThat(Set.copyOf(assignment.handovers())).isNotEqualTo(Set.copyOf(begun));

        assignment.noteBegun(begun);

        assertThat(assignment.handovers()).containsExactlyInAnyOrderElementsOf(begun);
    }

    @Test
    void aHandoverNeverMakesWindowsWaitForARestore() {
        Plan five = next(NONE, members(0, 1, 2, 3, 4));
        Plan back = next(next(five, members(0, 1, 3, 4)), five.members());

        for (Copy.Warmth warmth : List.of(Copy.Warmth.STORED, Copy.Warmth.ON_DISK)) {
            Copies copies = new Copies(Map.of(2, copiesOfOwned(five, 2, warmth)));
            assertThat(new Assignment(back, back.members(), Set.of(), copies, Loads.UNKNOWN)
                            .next(false, Version.EMPTY, null)
                            .owners())
                    .isEqualTo(back.owners());
        }
        Copies three = new Copies(
                Map.of(2, copiesOfOwned(five, 2, Copy.Warmth.IN_MEMORY).subList(0, 3)));
        assertThat(loads(new Assignment(back, back.members(), Set.of(), three, Loads.UNKNOWN)
                        .next(false, Version.EMPTY, null)))
                .containsEntry(2, 3L);
    }

    @Test
    void aLostPartitionGoesToItsWarmestCopy() {
        Plan five = next(NONE, members(0, 1, 2, 3, 4));
        Copies copies = new Copies(Map.of(
                0, copiesOfOwned(five, 2, Copy.Warmth.STORED),
                1, copiesOfOwned(five, 2, Copy.Warmth.IN_MEMORY).subList(0, 3),
                3, copiesOfOwned(five, 2, Copy.Warmth.ON_DISK).subList(0, 5)));

        Plan four = new Assignment(five, members(0, 1, 3, 4), Set.of(), copies, Loads.UNKNOWN)
                .next(false, Version.EMPTY, null);

        assertThat(loads(four)).isEqualTo(Map.of(0, 11L, 1, 11L, 3, 10L, 4, 8L));
    }

    @Test
    void neitherItsOwnPartitionsNorARetiringNodesGoToANodeThatIsSetAside() {
        Plan five = next(NONE, members(0, 1, 2, 3, 4));
        Assignment assignment = new Assignment(five, five.members(), Set.of(4), Copies.NONE, Loads.UNKNOWN);
        assignment.noteSetAside(Set.of(3));

        assertThat(assignment.handovers()).hasSize(16).allMatch(handover -> handover.to() < 3);
    }

    @Test
    void aRetiringNodeKeepsItsPartitionsUntilOthersHaveThemInMemory() {
        Plan five = next(NONE, members(0, 1, 2, 3, 4));

        assertThat(new Assignment(five, five.members(), Set.of(4), Copies.NONE, Loads.UNKNOWN)
                        .next(false, Version.EMPTY, null)
                        .owners())
                .isEqualTo(five.owners());
        assertThat(loads(evenedOut(five, Set.of(4)))).isEqualTo(Map.of(0, 10L, 1, 10L, 2, 10L, 3, 10L));
    }

    @Test
    void aNodeThatHasFewPartitionsRestoresNoMoreThanTheOthersAfterAFailure() {
        Plan four = next(NONE, members(0, 1, 3, 4));
        Plan five = next(four, members(0, 1, 2, 3, 4));
        Plan next = next(five, members(1, 2, 3, 4));

        assertThat(IntStream.range(0, 40)
                        .filter(partition -> next.ownedSince()[partition] == 3)
                        .boxed()
                        .collect(Collectors.groupingBy(partition -> next.owners()[partition], Collectors.counting()))
                        .values())
                .hasSize(4)
                .allMatch(restored -> restored <= 3);
    }

    @Test
    void aRestartedNodeOwnsItsPartitionsAfresh() {
        Plan before = next(NONE, members(0));
        Plan after = next(before, List.of(new Plan.Member(0, 99)));

        assertThat(after.ownedSince()).containsOnly(2);
    }

    @Test
    void theVotersOfALargeClusterOwnNothingEvenWhenItIsSomeNodesShort() {
        Plan all = next(NONE, members(IntStream.range(0, 40).toArray()));
        Plan some = next(all, members(IntStream.range(1, 31).toArray()));
        Plan few = evenedOut(next(some, members(IntStream.range(0, 20).toArray())), Set.of());

        assertThat(all.ownerNodes()).isEqualTo(IntStream.range(5, 40).toArray());
        assertThat(some.ownerNodes()).isEqualTo(IntStream.range(5, 31).toArray());
        assertThat(loads(few).values()).hasSize(20).containsOnly(2L);
    }

    private static Plan next(Plan old, List<Plan.Member> members) {
        return new Assignment(old, members, Set.of(), Copies.NONE, Loads.UNKNOWN).next(false, Version.EMPTY, null);
    }

    /** Has the takers load what they are asked to, and returns the plan that follows. */
    private static Plan evenedOut(Plan plan, Set<Integer> retiring) {
        Map<Integer, List<Copy>> loaded = new Assignment(plan, plan.members(), retiring, Copies.NONE, Loads.UNKNOWN)
                .handovers().stream()
                        .collect(Collectors.groupingBy(
                                Assignment.Handover::to,
                                Collectors.mapping(
                                        handover -> new Copy(handover.partition(), Copy.Warmth.IN_MEMORY),
                                        Collectors.toList())));
        return new Assignment(plan, plan.members(), retiring, new Copies(loaded), Loads.UNKNOWN)
                .next(false, Version.EMPTY, null);
    }

    private static List<Copy> copiesOfOwned(Plan plan, int owner, Copy.Warmth warmth) {
        return IntStream.range(0, plan.owners().length)
                .filter(partition -> plan.owners()[partition] == owner)
                .mapToObj(partition -> new Copy(partition, warmth))
                .toList();
    }

    private static List<Plan.Member> members(int... nodes) {
        return Arrays.stream(nodes).mapToObj(node -> new Plan.Member(node, 1)).toList();
    }

    private static Map<Integer, Long> loads(Plan plan) {
        return Arrays.stream(plan.owners())
                .boxed()
                .collect(Collectors.groupingBy(owner -> owner, Collectors.counting()));
    }
}
