package dev.windlass.components.contraction;

import static dev.windlass.components.contraction.RetractingRun.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Keys;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.Link;
import dev.windlass.components.read.RingReader;
import dev.windlass.components.testing.BindingOracle;
import dev.windlass.components.testing.Harness;
import dev.windlass.components.testing.Kruskal;
import dev.windlass.engine.local.WindowRun;
import dev.windlass.engine.loop.PassHeadroom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Specific cases of caps. {@link MixedRunTest} mixes them at random. */
class CapsTest {
    private static final AccountId DEVICE = AccountId.parse("device:1");
    private static final AccountId ANN = AccountId.parse("ann");
    private static final AccountId BOB = AccountId.parse("bob");
    private static final AccountId CY = AccountId.parse("cy");

    @Test
    void aFullDeviceKeepsItsRingAndTakesNobodyElse() {
        try (RetractingRun run = runWith(new Contraction(), Map.of("device:", 2), 3)) {
            for (AccountId customer : List.of(ANN, BOB, CY)) {
                meet(run, customer);
                run.close(1);
            }

            assertThat(sizes(run, 2)).containsExactly(3, 3, 1, 3);
            assertThat(run.truth(2).full()).isEqualTo(Map.of(DEVICE, 2L));
            assertExact(run);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 8})
    void aDeviceThatMeetsTooManyInOneWindowBindsNobody(int passes) {
        try (RetractingRun run = runWith(new Contraction(), Map.of("device:", 2), 3)) {
            List.of(ANN, BOB, CY).forEach(customer -> meet(run, customer));
            run.close(passes);

            assertThat(sizes(run, 0)).containsExactly(1, 1, 1, 1);
            assertExact(run);
        }
    }

    /** With an effort of 1, every retraction is applied by a rebuild, and with the larger one by a repair. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100_000})
    void anAccountStartsAfreshOnlyAfterAWindowWithoutIt(int effort) {
        var job = new Contraction().with(new Effort(Effort.LEAST_SMALL_RING, effort, 1_000));
        try (RetractingRun run = runWith(job, Map.of("device:", 2), 2)) {
            List.of(ANN, BOB, CY).forEach(customer -> meet(run, customer));
            run.close(1);
            run.retractAccount(DEVICE);
            run.close(1);
            do {
                // The device's new link comes in a later pass of the window than the one in which the retraction takes
                // effect.
                run.link(1, 2);
                meet(run, ANN);
                run.close(2);
            } while (run.hasPending());
            assertThat(run.truth(run.window() - 1).full()).containsKey(DEVICE);

            run.retractAccount(DEVICE);
            do {
                run.close(5);
            } while (run.hasPending());
            meet(run, BOB);
            run.close(1);

            assertThat(sizes(run, run.window() - 1)).containsExactly(1, 2, 1, 2);
            assertExact(run);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100_000})
    void aRetractedAccountExistsJustWhileItHasALinkThoughNoneBinds(int effort) {
        var job = new Contraction().with(new Effort(Effort.LEAST_SMALL_RING, effort, 1_000));
        try (RetractingRun run = runWith(job, Map.of("device:", 0), 2)) {
            run.retractAccount(ANN);
            run.close(1);
            meet(run, ANN);
            meet(run, BOB);
            for (AccountId customer : List.of(BOB, ANN)) {
                run.retractPair(customer, DEVICE, null);
                do {
                    run.close(5);
                } while (run.hasPending());

                assertThat(sizes(run, run.window() - 1)[0]).isEqualTo(customer.equals(BOB) ? 1 : 0);
            }
            assertExact(run);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 65536", "1, 64", "4, 64"})
    void aPlaceholderBindsNobodyAndSwampsNoPartition(int passes, int remainderEdges) {
        try (RetractingRun run = runWith(Contraction.withRemainder(remainderEdges), Map.of("device:", 10), 16)) {
            for (int batch = 0; batch < 64; batch++) {
                run.link(IntStream.range(500 * batch, 500 * (batch + 1))
                        .mapToObj(customer -> new Link(AccountId.of(customer), DEVICE, customer, "device"))
                        .toList());
            }
            WindowRun last = run.close(passes);

            Harness.assertBalanced(last);
            assertThat(last.supersteps()).isLessThan(8);
            assertThat(Contraction.reader(run.runner.open(0)).components()).isEqualTo(32_001);
        }
    }

    @Test
    void repeatsAtAnIdThatIsAtItsCapReadNoLinks() {
        Meter meter = new Meter();
        var rules = new BindingOracle(List.of(), Map.of("device:", 2), WINDOW_MILLIS);
        JobPlan plan = meter.around(JobPlan.of(new Contraction(), rules.parameters()));
        try (RetractingRun run = new RetractingRun(plan, rules, Harness.REPEATABLE.withPartitions(3))) {
            meter.start();
            for (int window = 0; window < 20; window++) {
                meet(run, window % 2 == 0 ? ANN : BOB);
                run.close(1);
            }
            assertThat(meter.takeCosts()).containsEntry(Meter.Cost.LOOKUPS, 0L);

            meet(run, CY);
            run.close(1);

            assertThat(meter.takeCosts().get(Meter.Cost.LOOKUPS)).isPositive();
            assertThat(run.truth(20).full()).isEqualTo(Map.of(DEVICE, 20L));
            assertExact(run);
        }
    }

    /** A shop that has filled a pass by itself has its links in all partitions, and otherwise in its own. */
    @ParameterizedTest
    @ValueSource(ints = {1, 120})
    void manyIdsAtTheirCapAreCountedInLittleHeap(int passes) {
        int cap = 400;
        int shops = 120;
        Meter meter = new Meter();
        var rules = new BindingOracle(List.of(), Map.of("shop:", cap), WINDOW_MILLIS);
        JobPlan plan = meter.around(JobPlan.of(new Contraction(), rules.parameters()));
        try (RetractingRun run = new RetractingRun(plan, rules, Harness.REPEATABLE.withPartitions(3))) {
            run.runner.setSpare(new PassHeadroom(Long.MAX_VALUE, Long.MAX_VALUE, 256 << 10, _ -> 0, false));
            for (int shop = 0; shop < shops; shop++) {
                int each = shop;
                run.link(IntStream.range(0, cap)
                        .mapToObj(customer -> purchase(run, each, customer))
                        .toList());
            }
            run.close(passes);
            meter.start();

            run.link(IntStream.range(0, shops)
                    .mapToObj(shop -> purchase(run, shop, shop % 4 == 0 ? cap : shop))
                    .toList());
            run.close(1);

            Map<Meter.Cost, Long> costs = meter.takeCosts();
            assertThat(costs.get(Meter.Cost.ENTRIES)).isGreaterThan((long) shops * cap / 2);
            assertThat(costs.get(Meter.Cost.HEAP_KIB) + costs.get(Meter.Cost.MAIL_KIB))
                    .isLessThan(3 * 256);
            assertThat(costs.get(Meter.Cost.LARGEST_ARRAY_KIB)).isLessThan(256);
            assertThat(run.truth(1).full()).hasSize(shops / 4);
            SplitChecks.assertLabels(run, 1);
            BindingChecks.assertExact(run, 1, new Random(1));
        }
    }

    private static Link purchase(RetractingRun run, int shop, int customer) {
        return new Link(
                AccountId.parse("shop:" + shop),
                AccountId.of(1_000L * shop + customer),
                run.window() * WINDOW_MILLIS,
                "");
    }

    /** The smaller effort makes every retraction a rebuild. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100_000})
    void aRetractedNeighbourThatComesBackCountsAgain(int effort) {
        var job = new Contraction().with(new Effort(Effort.LEAST_SMALL_RING, effort, 1_000));
        try (RetractingRun run = runWith(job, Map.of("device:", 2), 2)) {
            for (List<AccountId> goneAndNew : List.of(List.of(ANN, BOB), List.of(BOB, CY))) {
                goneAndNew.forEach(customer -> meet(run, customer));
                run.close(1);
                run.retractPair(goneAndNew.getFirst(), DEVICE, null);
                do {
                    run.close(1);
                } while (run.hasPending());
            }
            meet(run, ANN);
            run.close(1);
            meet(run, BOB);
            run.close(1);

            assertThat(run.truth(run.window() - 1).full()).isEqualTo(Map.of(DEVICE, run.window() - 1L));
            assertExact(run);
        }
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 24));
    }

    /** With a small heap, the edges that were held until the window's close take many passes to join. */
    @ParameterizedTest
    @MethodSource("seeds")
    void historiesShowTheEarliestLinksThatBind(int seed) {
        Random random = new Random(Keys.mix(seed));
        Map<String, Integer> caps =
                Map.of("1", random.nextInt(6), random.nextBoolean() ? "*" : "2", random.nextInt(3, 9));
        var job = Contraction.withRemainder(List.of(0, 12, 40, 65_536).get(seed % 4));
        try (RetractingRun run = runWith(job, caps, random.nextInt(1, 6))) {
            long heapBytes = seed % 3 == 0 ? Long.MAX_VALUE : 2_000;
            run.runner.setSpare(new PassHeadroom(Long.MAX_VALUE, Long.MAX_VALUE, heapBytes, _ -> 0, false));
            List<List<Link>> windows = new ArrayList<>();
            for (int window = 0; window < 5; window++) {
                int first = run.links.size();
                for (int batch = 0; batch < 8; batch++) {
                    run.link(IntStream.range(0, random.nextInt(30))
                            .mapToObj(_ -> linkAtRandom(run, random))
                            .toList());
                }
                run.close(random.nextInt(1, 10));
                windows.add(run.links.subList(first, run.links.size()).stream()
                        .filter(run.truth(window).links()::contains)
                        .toList());
            }

            assertExact(run);
            Kruskal kruskal = new Kruskal(windows, window -> run.truth(window).rings());
            RingReader reader = Contraction.reader(run.runner.open(4));
            run.truth(4).rings().forEach((account, ring) -> {
                assertThat(reader.path(account, ring.label()).links()).isEqualTo(kruskal.path(account, ring.label()));
                if (account.equals(ring.label())) {
                    assertThat(reader.history(account, 1_000)).contains(kruskal.history(4, account, 1_000));
                }
            });
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "a | must be PREFIX=N",
                "=3 | must be PREFIX=N",
                "a=-1 | must be PREFIX=N",
                "a=10001 | from 0 to 10000",
                "a=1,a=2 | two caps"
            })
    void refusesCapsThatAreNotValid(String caps, String cause) {
        assertThatThrownBy(() -> JobPlan.of(new Contraction(), Map.of("caps", caps)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(cause);
    }

    private static RetractingRun runWith(Contraction job, Map<String, Integer> caps, int partitions) {
        return new RetractingRun(
                job, new BindingOracle(List.of(), caps, WINDOW_MILLIS), Harness.REPEATABLE.withPartitions(partitions));
    }

    private static void meet(RetractingRun run, AccountId customer) {
        run.link(List.of(new Link(customer, DEVICE, run.window() * WINDOW_MILLIS + run.links.size(), "device")));
    }

    private static Link linkAtRandom(RetractingRun run, Random random) {
        int src = random.nextInt(300);
        int dst = random.nextInt(4) == 0 ? random.nextInt(300) : src + random.nextInt(3);
        return new Link(AccountId.of(src), AccountId.of(dst), run.window() * WINDOW_MILLIS + random.nextInt(200), "");
    }

    /** Returns the sizes of the rings of Ann, Bob, Cy and the device in a window. */
    private static int[] sizes(RetractingRun run, int window) {
        RingReader reader = Contraction.reader(run.runner.open(window));
        return Arrays.stream(reader.lookup(AccountIds.of(ANN, BOB, CY, DEVICE)).sizes())
                .mapToInt(Math::toIntExact)
                .toArray();
    }

    private static void assertExact(RetractingRun run) {
        Random random = new Random(1);
        for (int window = 0; window < run.window(); window++) {
            SplitChecks.assertExact(run, window, random);
            BindingChecks.assertExact(run, window, random);
        }
    }
}
