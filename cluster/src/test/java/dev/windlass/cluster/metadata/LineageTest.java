package dev.windlass.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LineageTest {
    private static final Lineage SHARED = Lineage.NONE.withLink(1).withBeat(0).withBeat(0);

    /** The earlier one may end in a change that was logged, and never committed. */
    @Test
    void noTwoStatesOfOneHistoryHaveParted() {
        SplittableRandom random = new SplittableRandom(1);
        List<Lineage> states = new ArrayList<>(List.of(Lineage.NONE));
        for (int change = 0; change < 2_500; change++) {
            states.add(changed(states.getLast(), random));
        }
        for (int pair = 0; pair < 1_000; pair++) {
            int earlier = random.nextInt(states.size() - 1);
            int later = Math.min(states.size() - 1, earlier + random.nextInt(pair % 2 == 0 ? 3 : states.size()));
            assertThat(seen(1, changed(states.get(earlier), random)).hasPartedFrom(seen(2, states.get(later))))
                    .isFalse();
        }
    }

    @Test
    void twoCopiesThatWereBothStartedHaveParted() {
        Lineage.Seen one = seen(1, SHARED.withLink(2).withBeat(0));
        Lineage.Seen other = seen(2, SHARED.withLink(3).withBeat(0));

        assertThat(one.hasPartedFrom(other)).isTrue();
        assertThat(other.hasPartedFrom(one)).isTrue();
    }

    @Test
    void aCopyHasPartedFromAnOriginalThatWasNeverStopped() {
        Lineage.Seen original = seen(1, SHARED.withBeat(0).withBeat(0));

        assertThat(original.hasPartedFrom(seen(2, SHARED.withLink(2).withBeat(0))))
                .isTrue();
    }

    private static Lineage changed(Lineage lineage, SplittableRandom random) {
        return lineage.links().isEmpty() || random.nextBoolean()
                ? lineage.withLink(random.nextLong())
                : lineage.withBeat(0);
    }

    private static Lineage.Seen seen(long position, Lineage lineage) {
        return new Lineage.Seen(position, Lineage.FORMAT.encode(lineage));
    }
}
