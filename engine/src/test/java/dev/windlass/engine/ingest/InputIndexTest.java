package dev.windlass.engine.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.engine.log.Span;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputIndexTest {
    private static final int WINDOWS = 86_400;

    /** Record N holds window N. Every hundredth is a bundle of that and the two before it. */
    @Test
    void aDayOfSecondsTakesFewEntriesAndEveryWindowIsStillFound() {
        InputIndex written = new InputIndex();
        written.add(
                List.of(new Part(1_000L * WINDOWS, 1_000L * WINDOWS, new Rows(1))),
                new Span(WINDOWS, WINDOWS + 1),
                100);
        for (int window = 0; window < WINDOWS; window++) {
            long first = window % 100 == 99 ? window - 2 : window;
            written.add(List.of(new Part(first, window, new Rows(1))), new Span(window, window + 1), 100);
        }
        InputCheckpoint checkpoint = written.checkpoint(WINDOWS, List.of(), List.of());
        InputIndex index = new InputIndex();
        index.restore(checkpoint);

        assertThat(checkpoint.extents().size() + checkpoint.bundles().size()).isLessThan(3_000);
        for (int window = 0; window < WINDOWS; window++) {
            Span span = index.of(window);
            long lastRecord = window % 100 >= 97 ? window / 100 * 100 + 99 : window;
            assertThat(span.start()).isBetween(window - WINDOWS / 50L, (long) window);
            assertThat(span.end()).isBetween(lastRecord + 1, window + WINDOWS / 50L);
        }
        for (int window = 0; window < WINDOWS - 1; window += 97) {
            index.expireThrough(window);
            assertThat(index.extents().firstPositionAfter(window, Long.MAX_VALUE))
                    .isBetween(window - WINDOWS / 50L, window + 1L);
            assertThat(index.extents().through(window + 1).getFirst().span().start())
                    .isLessThanOrEqualTo(window + 1);
        }
    }
}
