package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.contraction.removal.Seen;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.testing.Harness;
import dev.windlass.engine.local.LocalRunner;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Retractions whose tombstones take many slices and passes, on a hub whose links have their sightings in two partitions. */
class LargeRetractionsTest {
    private static final int NEIGHBOURS = 150_000;
    private static final long WINDOW_MILLIS = 60_000;
    private static final AccountId HUB = AccountId.of(0);

    private final LocalRunner runner = new LocalRunner(
            JobPlan.of(new Contraction(), Map.of()),
            Harness.REPEATABLE.withPartitions(2).withWindowMillis(WINDOW_MILLIS));
    private long window;

    @AfterEach
    void close() {
        runner.close();
    }

    @Test
    void aRangeOfTimeSparesTheLinksThatEitherOwnerHasSeenOutsideIt() {
        // Alone in a window, a link reaches the hub's owner. Among many it stays with the neighbour's.
        for (int neighbour = 1; neighbour <= 40; neighbour++) {
            run(linksTo(IntStream.of(neighbour * (NEIGHBOURS / 40))));
        }
        long from = window * WINDOW_MILLIS;
        run(linksTo(IntStream.rangeClosed(1, NEIGHBOURS)));

        retract(new RetractionRows(), Seen.of(0, from, null));
        assertThat(linksOf(HUB)).isEqualTo(NEIGHBOURS);

        for (int neighbour = 1; neighbour <= 40; neighbour++) {
            run(linksTo(IntStream.of(NEIGHBOURS - neighbour, NEIGHBOURS + neighbour)));
        }
        retract(new RetractionRows(), Seen.of(from + WINDOW_MILLIS, Long.MAX_VALUE, null));
        assertThat(linksOf(HUB)).isEqualTo(NEIGHBOURS);
        assertThat(IntStream.rangeClosed(1, 40).mapToLong(step -> linksOf(AccountId.of(NEIGHBOURS + step))))
                .containsOnly(0L);

        retract(new RetractionRows(), Seen.of(from, from + WINDOW_MILLIS, null));
        assertThat(Contraction.linkReader(runner.open(window - 1))
                        .links(HUB, null, 100, null)
                        .orElseThrow()
                        .links())
                .hasSize(80)
                .allMatch(link -> link.time() < link.lastTime());
        assertThat(Contraction.reader(runner.open(window - 1))
                        .lookup(AccountIds.of(HUB))
                        .sizes())
                .containsExactly(81);
    }

    @Test
    void aHubThatIsNamedManyTimesIsListedOnce() {
        run(linksTo(IntStream.rangeClosed(1, NEIGHBOURS)));
        RetractionRows names = new RetractionRows();
        IntStream.range(0, 99_999).forEach(_ -> names.addAccount(HUB));
        names.addPair(HUB, AccountId.of(5), null);

        retract(names, null);
        run(linksTo(IntStream.of(NEIGHBOURS)));

        assertThat(linksOf(HUB)).isOne();
        assertThat(Contraction.reader(runner.open(window - 1)).components()).isEqualTo(NEIGHBOURS);
    }

    private Rows linksTo(IntStream neighbours) {
        Rows links = new Rows(LinkRows.WIDTH);
        neighbours.forEach(neighbour -> LinkRows.add(links, 0, neighbour, window * WINDOW_MILLIS));
        return links;
    }

    private void run(Rows input) {
        var _ = runner.runInPasses(window++, List.of(List.of(input)), _ -> true);
    }

    private void retract(RetractionRows names, Seen seen) {
        run(names.toRows(window * WINDOW_MILLIS, 0, names.summary(seen, "")));
        long limit = window + 10;
        do {
            assertThat(window).isLessThan(limit);
            var _ = runner.runInPasses(window++, Collections.nCopies(20, List.of()));
        } while (new RetractionReader(runner.open(window - 1)).appliedHere() == 0);
    }

    private long linksOf(AccountId account) {
        return Contraction.linkReader(runner.open(window - 1))
                .count(account, null)
                .orElseThrow()
                .links();
    }
}
