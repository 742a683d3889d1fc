package dev.windlass.engine.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ManifestTest {
    @Test
    void segmentsOfAnEarlierReleaseAreStampedOnceWhenTheirJournalIsOpened() {
        Manifest released =
                Manifest.EMPTY.rolledTo(7, Manifest.Segment.NO_STAMP, 0).rolledTo(8, Manifest.Segment.NO_STAMP, 3);
        Manifest opened = released.openedIn(1, new SplittableRandom(1));

        assertThat(stampsOf(opened)).hasSize(2).doesNotContain(Manifest.Segment.NO_STAMP);
        assertThat(stampsOf(opened.openedIn(2, new SplittableRandom(2)).rolledTo(9, 5, 1)))
                .containsExactly(stampsOf(opened).get(0), stampsOf(opened).get(1), 5L);
    }

    private static List<Long> stampsOf(Manifest manifest) {
        return manifest.segments().stream().map(Manifest.Segment::stamp).toList();
    }
}
