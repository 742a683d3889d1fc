package dev.windlass.server.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class GivingWayTest {
    private static final Duration FETCH = Duration.ofMillis(2);

    @Test
    void offersAPauseInProportionToTheLastFetch() {
        List<Duration> pauses = new ArrayList<>();
        List<Integer> pages = new ArrayList<>();
        var slow = List.of(1, 2).iterator();
        new GivingWay<>(
                        new Iterator<Integer>() {
                            @Override
                            public boolean hasNext() {
                                return slow.hasNext();
                            }

                            @Override
                            public Integer next() {
                                for (long start = System.nanoTime(); System.nanoTime() - start < FETCH.toNanos(); ) {
                                    Thread.onSpinWait();
                                }
                                return slow.next();
                            }
                        },
                        page -> page,
                        pauses::add)
                .forEachRemaining(pages::add);

        assertThat(pages).containsExactly(1, 2);
        assertThat(pauses.getFirst()).isZero();
        assertThat(pauses.getLast()).isBetween(FETCH.multipliedBy(3), Duration.ofSeconds(3));
    }
}
