package dev.windlass.engine.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.platform.Metadata;
import java.util.ArrayList;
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

    @Test
    void aJournalHoldsTerabytesAndStillHasRoomForStartsWhenItRefusesRecords() {
        List<Manifest.Segment> segments = new ArrayList<>();
        Manifest manifest = new Manifest(1, segments, List.of(), List.of(), null);
        long bytes = 0;
        while (!manifest.isNearlyFull()) {
            bytes += manifest.nextSegmentBytes(16 << 20);
            segments.add(new Manifest.Segment(Integer.MAX_VALUE, Long.MAX_VALUE, Integer.MAX_VALUE, -1));
        }
        segments.addAll(List.copyOf(segments.subList(0, 5_000)));

        assertThat(bytes).isGreaterThan(10L << 40);
        assertThat(Manifest.FORMAT.encode(manifest)).hasSizeLessThan(Metadata.MAX_VALUE_BYTES);
    }

    private static List<Long> stampsOf(Manifest manifest) {
        return manifest.segments().stream().map(Manifest.Segment::stamp).toList();
    }
}
