package dev.windlass.engine.replica;

import static dev.windlass.engine.replica.Bench.allThrough;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.log.Span;
import dev.windlass.engine.state.Version;
import dev.windlass.engine.state.WindowChanges;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a copy remembers of its journal does not grow with the windows, and still covers each. Record N is of window N. */
class LongHistoryTest {
    private static final int WINDOWS = 20_000;

    private final Bench bench = new Bench();
    private MemoryCopy copy;

    @BeforeEach
    void noteRecords() {
        copy = bench.call(replica -> replica.restore(bench.journal(), Version.EMPTY));
        for (long window = 0; window < WINDOWS; window++) {
            var changes = List.of(new WindowChanges(window, List.of(), List.of()));
            var record = new StateRecord(Version.endOf(window - 1), 0, changes, null, 0);
            copy.note(record, new Span(window, window + 1), 1, 100);
        }
    }

    @Test
    void aReplayRemembersOnlySomeRecordsAndSettlesNoneTooEarly() {
        Set<Long> anchors = new HashSet<>();
        for (long window = 0; window < WINDOWS; window++) {
            copy.notePublished(allThrough(window));
            anchors.add(copy.anchoredFrom());
            assertThat(copy.anchoredFrom()).isLessThanOrEqualTo(window);
        }

        assertThat(anchors).hasSizeLessThan(WINDOWS / 4).contains(WINDOWS - 1L);
    }

    /** A record that it left out would be trimmed from the journal while its window is kept. */
    @Test
    void anImageTellsWhereTheRecordOfItsOwnWindowIs() {
        LongStream.range(1_000, 1_200).forEach(window -> {
            copy.notePublished(allThrough(window));

            assertThat(copy.standing().extents())
                    .hasSizeLessThan(500)
                    .anyMatch(extent -> extent.span().start() <= window
                            && window < extent.span().end());
        });
    }
}
