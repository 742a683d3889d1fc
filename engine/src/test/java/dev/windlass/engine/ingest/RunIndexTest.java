package dev.windlass.engine.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.log.Span;
import org.junit.jupiter.api.Test;

class RunIndexTest {
    private static final Span FILTER = new Span(7, 8);

    /** The second block takes three entries, and hash 5 fills the third and spills over on both sides. */
    private final RunIndex index =
            new RunIndex(new long[] {-9, 0, 5, 5, 8}, new long[] {0, 1, 4, 5, 6, 7}, 1, FILTER, 8);

    @Test
    void aHashIsLookedForInEveryBlockThatMayHoldIt() {
        assertThat(index.blocksOf(-9, -9)).isEqualTo(new Span(0, 1));
        assertThat(index.blocksOf(3, 3)).isEqualTo(new Span(1, 4));
        assertThat(index.blocksOf(5, 5)).isEqualTo(new Span(1, 6));
        assertThat(index.blocksOf(6, 7)).isEqualTo(new Span(5, 6));
        assertThat(index.blocksOf(Long.MAX_VALUE, Long.MAX_VALUE)).isEqualTo(new Span(6, 7));
        assertThat(index.blocksOf(Long.MIN_VALUE, Long.MAX_VALUE)).isEqualTo(new Span(0, 7));
    }

    @Test
    void nothingIsReadBelowTheFirstHashOrFromAnEmptyRun() {
        assertThat(index.blocksOf(Long.MIN_VALUE, -10)).isEqualTo(new Span(0, 0));
        assertThat(new RunIndex(new long[0], new long[] {0}, 0, FILTER, 8).blocksOf(1, 1))
                .isEqualTo(new Span(0, 0));
    }
}
