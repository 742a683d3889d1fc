package dev.windlass.components.contraction;

import static dev.windlass.components.contraction.RetractingRun.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.export.GraphExport;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.testing.BindingOracle;
import dev.windlass.components.testing.Harness;
import dev.windlass.engine.local.LocalRunner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pair of accounts may have any number of kinds of link, as when a payment's reference is in that column. */
class ManyKindsTest {
    private static final int PARTITIONS = 4;

    /** It takes a few seconds. The limit only ends a run whose time grows with the square of the kinds, which takes an hour. */
    @Test
    @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aMillionAreTakenInOnePassAndExported() {
        int kinds = 1_000_000;
        Rows rows = new Rows(LinkRows.WIDTH);
        IntStream.range(0, kinds).forEach(kind -> Link.FORMAT.write(link(1, 2, 0, kind), rows));
        try (LocalRunner runner = new LocalRunner(
                JobPlan.of(new Contraction(), Map.of()), Harness.REPEATABLE.withPartitions(PARTITIONS))) {
            runner.run(0, List.of(rows));

            long[] exported = {0};
            IntStream.range(0, PARTITIONS)
                    .forEach(partition ->
                            new GraphExport(runner.open(0)).readLinks(partition, page -> exported[0] += page.size()));
            assertThat(exported[0]).isEqualTo(kinds);
        }
    }

    /** A hub's sightings of one kind may lie in two partitions, and the export has to find each in the other. */
    @ParameterizedTest
    @ValueSource(ints = {3, 300, 30_000})
    void theExportHasEachOnceWithItsFirstAndLastTime(int kinds) {
        Random random = new Random(kinds);
        try (RetractingRun run = new RetractingRun(new Contraction(), Harness.REPEATABLE.withPartitions(PARTITIONS))) {
            for (int window = 0; window < 6; window++) {
                List<Link> links = new ArrayList<>();
                for (int left = window % 2 == 0 ? 15_000 : 40; left > 0; left--) {
                    links.add(link(
                            0,
                            1 + random.nextInt(4),
                            window * WINDOW_MILLIS + random.nextInt(9),
                            random.nextInt(kinds)));
                }
                run.link(links);
                run.close(1);
            }
            Map<String, List<Long>> expected = new HashMap<>();
            run.links.forEach(link -> expected.merge(
                    link.dst() + link.kind(),
                    List.of(link.time(), link.time()),
                    (one, other) -> List.of(Math.min(one.get(0), other.get(0)), Math.max(one.get(1), other.get(1)))));

            for (int partition = 0; partition < PARTITIONS; partition++) {
                new GraphExport(run.runner.open(5))
                        .readLinks(
                                partition,
                                page -> page.forEach(link -> {
                                    AccountId other = link.src().equals(AccountId.of(0)) ? link.dst() : link.src();
                                    assertThat(List.of(link.time(), link.lastTime()))
                                            .isEqualTo(expected.remove(other + link.kind()));
                                }));
            }
            assertThat(expected).isEmpty();
        }
    }

    /** The pair leaves its ring, and is joined again by the one link that stands for all its kinds. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPairThatIsCutOffStaysJoinedByItsEarliestLinkThatBinds(boolean bindsOneKind) {
        BindingOracle binding =
                new BindingOracle(bindsOneKind ? List.of("", "kind-4000") : List.of(), Map.of(), WINDOW_MILLIS);
        try (RetractingRun run =
                new RetractingRun(new Contraction(), binding, Harness.REPEATABLE.withPartitions(PARTITIONS))) {
            IntStream.range(2, 100).forEach(account -> run.link(account, account / 2));
            run.link(-1, 50);
            run.link(IntStream.range(0, 6_000)
                    .mapToObj(kind -> link(-1, -2, 9_000 - kind, kind))
                    .toList());
            run.close(1);
            run.retractPair(AccountId.of(-1), AccountId.of(50), null);
            IntStream.range(0, 3).forEach(_ -> run.close(20));

            assertThat(run.hasPending()).isFalse();
            SplitChecks.assertExact(run, 3, new Random(1));
            assertThat(Contraction.reader(run.runner.open(3))
                            .path(AccountId.of(-1), AccountId.of(-2))
                            .links())
                    .extracting(Link::kind)
                    .containsExactly(bindsOneKind ? "kind-4000" : "kind-5999");
        }
    }

    @Test
    void removingThemAllTakesOneSmallRepair() {
        Meter meter = new Meter();
        try (RetractingRun run = new RetractingRun(
                meter.around(JobPlan.of(new Contraction(), Map.of())), Harness.REPEATABLE.withPartitions(PARTITIONS))) {
            run.link(IntStream.range(0, 20_000)
                    .mapToObj(kind -> link(1, 2, 0, kind))
                    .toList());
            run.retractPair(AccountId.of(1), AccountId.of(2), null);
            run.close(1);
            meter.start();
            run.close(1);

            assertThat(run.hasPending()).isFalse();
            assertThat(meter.takeLog()).singleElement().asString().startsWith("A repair for 2 removed links");
            SplitChecks.assertLabels(run, 1);
        }
    }

    private static Link link(long src, long dst, long time, int kind) {
        return new Link(AccountId.of(src), AccountId.of(dst), time, "kind-" + kind);
    }
}
