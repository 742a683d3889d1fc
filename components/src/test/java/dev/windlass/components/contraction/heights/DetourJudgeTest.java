package dev.windlass.components.contraction.heights;

import static dev.windlass.components.contraction.heights.DetourJudge.Fact.DETOUR;
import static dev.windlass.components.contraction.heights.DetourJudge.Fact.FIRM_END;
import static dev.windlass.components.contraction.heights.DetourJudge.Fact.LEAVER;
import static dev.windlass.components.contraction.heights.DetourJudge.Fact.LINK_TO_LEAVER;
import static dev.windlass.components.contraction.heights.DetourJudge.Fact.LOST_LINK;
import static dev.windlass.components.contraction.heights.DetourJudge.Fact.OPEN_END;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DetourJudgeTest {
    private final Rows facts = new Rows(DetourJudge.WIDTH);

    @Test
    void aRemovedLinkNeedsADetourOrTwoFirmAccounts() {
        ends(OPEN_END, 1, 2, 3, 5);
        ends(FIRM_END, 4, 6, 7);
        link(LOST_LINK, 1, 2);
        link(LOST_LINK, 3, 4);
        link(LOST_LINK, 6, 7);
        assertThat(refused()).containsExactlyInAnyOrder(1L, 2L, 3L);

        detour(1, 5, 0);
        detour(2, 5, 0);
        detour(3, 6, 0);
        assertThat(refused()).isEmpty();
    }

    @Test
    void aPieceThatHungOnOneLinkNeedsNoDetourButOneThatLayOnTheWayDoes() {
        ends(OPEN_END, 1, 2);
        ends(LEAVER, 3, 4);
        link(LOST_LINK, 1, 3);
        link(LOST_LINK, 2, 4);
        assertThat(refused()).isEmpty();

        link(LOST_LINK, 3, 4);
        assertThat(refused()).containsExactlyInAnyOrder(1L, 2L);
    }

    @Test
    void aDetourThatMayLeadThroughALeaverHasToBeFoundAgain() {
        ends(OPEN_END, 1, 2, 3);
        ends(LEAVER, 4);
        link(LOST_LINK, 1, 2);
        detour(1, 2, 0);
        assertThat(refused()).isEmpty();

        link(LINK_TO_LEAVER, 3, 4);
        assertThat(refused()).containsExactlyInAnyOrder(1L, 2L);

        detour(1, 2, 1);
        assertThat(refused()).isEmpty();
    }

    private void ends(DetourJudge.Fact standing, long... accounts) {
        for (long account : accounts) {
            facts.add(0, standing.code(), account);
        }
    }

    private void link(DetourJudge.Fact kind, long account, long other) {
        facts.add(0, kind.code(), account, other);
    }

    private void detour(long start, long reached, long knownLeavers) {
        facts.add(0, DETOUR.code(), start, reached, knownLeavers);
    }

    private List<Long> refused() {
        List<Long> refused = new ArrayList<>();
        new DetourJudge(List.of(facts)).forEachRefused(refused::add);
        return refused;
    }
}
