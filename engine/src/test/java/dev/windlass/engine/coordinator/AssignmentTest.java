package dev.windlass.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Shape;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AssignmentTest {
    private static final Plan NONE = Plan.none(new Shape(40, 1_000, 1, List.of()));

    @Test
    void aDeadNodesPartitionsGoToAllSurvivorsAndNoOthersMove() {
        Plan five = Assignment.next(NONE, members(0, 1, 2, 3, 4), false, -1, null);
        Plan four = Assignment.next(five, members(0, 1, 3, 4), false, 7, null);

        assertThat(IntStream.range(0, 40)
                        .filter(partition -> four.ownedSince()[partition] == 2)
                        .toArray())
                .isEqualTo(IntStream.range(0, 40)
                        .filter(partition -> five.owners()[partition] == 2)
                        .toArray());
        assertThat(loads(four)).isEqualTo(Map.of(0, 10L, 1, 10L, 3, 10L, 4, 10L));
    }

    @Test
    void aReturningNodeTakesOnlyItsShareAndNoMoreAtOnceThanAFailureWouldGiveIt() {
        Plan four = Assignment.next(NONE, members(0, 1, 3, 4), false, -1, null);
        Plan five = evenedOut(Assignment.next(four, members(0, 1, 2, 3, 4), false, 7, null));

        assertThat(loads(five).values()).containsOnly(8L);
        assertThat(Arrays.stream(five.ownedSince()).filter(epoch -> epoch > 1).sorted())
                .containsExactly(2L, 2L, 3L, 3L, 4L, 4L, 5L, 5L);
    }

    @Test
    void aNodeThatHasFewPartitionsRestoresNoMoreThanTheOthersAfterAFailure() {
        Plan four = Assignment.next(NONE, members(0, 1, 3, 4), false, -1, null);
        Plan five = Assignment.next(four, members(0, 1, 2, 3, 4), false, 7, null);
        Plan next = Assignment.next(five, members(1, 2, 3, 4), false, 7, null);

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
        Plan before = Assignment.next(NONE, members(0), false, -1, null);
        Plan after = Assignment.next(before, List.of(new Plan.Member(0, 99)), false, -1, null);

        assertThat(after.ownedSince()).containsOnly(2);
    }

    @Test
    void theVotersOfALargeClusterOwnNothingEvenWhenItIsSomeNodesShort() {
        Plan all = Assignment.next(NONE, members(IntStream.range(0, 40).toArray()), true, -1, null);
        Plan some = Assignment.next(all, members(IntStream.range(1, 31).toArray()), true, -1, null);
        Plan few =
                evenedOut(Assignment.next(some, members(IntStream.range(0, 20).toArray()), true, -1, null));

        assertThat(all.ownerNodes()).isEqualTo(IntStream.range(5, 40).toArray());
        assertThat(some.ownerNodes()).isEqualTo(IntStream.range(5, 31).toArray());
        assertThat(loads(few).values()).hasSize(20).containsOnly(2L);
    }

    private static Plan evenedOut(Plan plan) {
        return Assignment.isUneven(plan)
                ? evenedOut(Assignment.next(plan, plan.members(), plan.grid(), plan.base(), null))
                : plan;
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
