package dev.windlass.service.endpoints;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
    @Test
    void givesEveryPageOfSourcesOfAnyLength() {
        List<Iterator<Integer>> sources = List.of(
                List.of(1).iterator(),
                Collections.emptyIterator(),
                List.of(2, 3, 4).iterator());
        try (var pages = new ReadAhead<>(sources)) {
            assertThat(pages).toIterable().containsExactly(1, 2, 3, 4);
        }
    }

    @Test
    void furtherSourcesStartAsEarlierOnesEnd() {
        List<Iterator<Integer>> sources = List.of(
                List.of(1, 2).iterator(),
                Collections.emptyIterator(),
                List.of(3, 4).iterator());
        try (var pages = new ReadAhead<>(sources, 1)) {
            assertThat(pages).toIterable().containsExactly(1, 2, 3, 4);
        }
    }

    @Test
    void aSourceThatFailsIsNotTakenForFinished() {
        Iterator<Integer> failing = Stream.of(1, 0).map(divisor -> 1 / divisor).iterator();
        try (var pages = new ReadAhead<>(List.of(List.of(1).iterator(), failing))) {
            assertThatThrownBy(() -> pages.forEachRemaining(_ -> {})).isInstanceOf(ArithmeticException.class);
        }
    }
}
