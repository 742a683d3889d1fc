package dev.windlass.components.contraction;

import static dev.windlass.components.contraction.RetractingRun.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Keys;
import dev.windlass.components.contraction.Meter.Cost;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.testing.Harness;
import dev.windlass.engine.loop.PassHeadroom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Removals beside hubs, beside pairs with very many kinds and of many labels take effect within a small heap, on few partitions or
 * many. Nothing runs a window again here, so none may fail. After a change to searches, try {@code -Dshapes.seeds=30}.
 */
class OddShapesTest {
    /** The spare heap of all partitions together. A node lets its loops have nearly three times as much. */
    private static final long HEAP_BYTES = 4 << 20;

    private static final int MANY = 30_000;

    enum Shape {
        /** Many searches go through a hub whose first links are removed. */
        HUB_WITH_REMOVED_LINKS,
        /** An account that stays or leaves has a neighbour with very many kinds of link. */
        BESIDE_MANY_KINDS,
        /** Some or all of such a pair's links are removed, by name or by time. */
        OF_MANY_KINDS,
        /** A rebuild finds a retracted account that has very many links to itself. */
        OWN_LINKS,
        FEW_LABELS,
        MANY_LABELS,
        /** A small ring gets the first heights, among many other accounts. */
        FIRST_HEIGHTS,
        /** Many links go at once from a ring whose accounts have many each. */
        DENSE_RING
    }

    private final Meter meter = new Meter();
    private final List<Link> links = new ArrayList<>();
    private Random random;
    private RetractingRun run;
    private int partitions;

    static Stream<Arguments> cases() {
        return IntStream.range(0, Integer.getInteger("shapes.seeds", 2))
                .boxed()
                .flatMap(seed -> Stream.of(Shape.values()).map(shape -> Arguments.of(shape, seed)));
    }

    @ParameterizedTest
    @MethodSource("cases")
    void everyRemovalTakesEffectInItsHeap(Shape shape, int seed) {
        random = new Random(Keys.mix(seed));
        partitions = seed % 2 == 0 ? 12 + random.nextInt(13) : 2 + random.nextInt(5);
        try (RetractingRun each = new RetractingRun(
                meter.around(JobPlan.of(new Contraction(), Map.of())), Harness.REPEATABLE.withPartitions(partitions))) {
            run = each;
            run.runner.setSpare(new PassHeadroom(
                    Long.MAX_VALUE,
                    Long.MAX_VALUE,
                    HEAP_BYTES / partitions,
                    done -> Math.max(0, 2_000 - done),
                    /* isBehind= */ false));
            switch (shape) {
                case HUB_WITH_REMOVED_LINKS -> removeBesideAHub();
                case BESIDE_MANY_KINDS -> removeBesideManyKinds(seed);
                case OF_MANY_KINDS -> removeManyKinds(seed);
                case OWN_LINKS -> rebuildBesideOwnLinks();
                case FEW_LABELS -> removeLabels(16, 2_500);
                case MANY_LABELS -> removeLabels(3_000, 17);
                case FIRST_HEIGHTS -> removeInASmallRing();
                case DENSE_RING -> removeInADenseRing();
            }
        }
    }

    private void removeBesideAHub() {
        long shop = -1;
        int larger = 14_000;
        addRing(1_000_000, larger, larger / 2);
        Link last = links.getLast();
        close();
        run.retractPair(last.src(), last.dst(), null);
        apply();
        int oldest = 300 * partitions;
        int customers = oldest + 4_000;
        IntStream.range(0, oldest).forEach(customer -> link(customer, shop, ""));
        close();
        IntStream.range(oldest, customers).forEach(customer -> link(customer, shop, ""));
        IntStream.range(customers - 300, customers).forEach(customer -> link(customer, -2 - customer, ""));
        close();
        run.retractAccounts(ids(LongStream.range(0, oldest)));
        apply();
        link(oldest + 2_000, 1_000_000, "");
        close();
        run.retractAccounts(ids(LongStream.range(customers - 300, customers).map(customer -> -2 - customer)));
        apply();
    }

    private void removeBesideManyKinds(int seed) {
        addRing(0, 200, 50);
        link(-1, 7, "");
        link(-1, -3, "");
        addKinds(-1, -2);
        run.retractPair(AccountId.of(-1), AccountId.of(-3), null);
        apply();
        run.retractPair(AccountId.of(-1), AccountId.of(7), seed % 3 == 0 ? null : "");
        apply();
    }

    private void removeManyKinds(int seed) {
        addRing(0, 200, 50);
        link(-1, -2, "");
        addKinds(-1, 7);
        run.retractSeen(WINDOW_MILLIS, (seed % 2 == 0 ? 2 : 3) * WINDOW_MILLIS);
        apply();
        if (random.nextBoolean()) {
            run.retractPair(AccountId.of(-1), AccountId.of(7), null);
        } else {
            run.retractAccount(AccountId.of(7));
        }
        apply();
    }

    private void rebuildBesideOwnLinks() {
        IntStream.range(0, 6_000).forEach(account -> link(account, account + 1, ""));
        link(-1, -2, "");
        close();
        run.retractAccount(AccountId.of(-1));
        apply();
        addKinds(-1, -1);
        run.retractPair(AccountId.of(3_000), AccountId.of(3_001), null);
        apply();
        assertThat(meter.takeLog()).anyMatch(line -> line.contains("The rebuilt forest takes over"));
    }

    private void removeLabels(int rings, int size) {
        for (long first = 0; first < (long) rings * size; first += size) {
            link(first, first + 7, "");
            addRing(first + 1, size - 1, 0);
        }
        close();
        run.retractAccounts(ids(LongStream.range(0, rings).map(ring -> ring * size)));
        apply();
    }

    private void removeInASmallRing() {
        LongStream.range(0, 150_000).forEach(account -> link(account, account / 10 * 10, ""));
        close();
        addRing(1_000_000, 400, 200);
        List<Link> last = List.copyOf(links.reversed().subList(0, 3));
        close();
        last.forEach(link -> run.retractPair(link.src(), link.dst(), null));
        apply();
    }

    private void removeInADenseRing() {
        addRing(0, 6_000, 60_000);
        close();
        run.retractAccounts(ids(random.longs(600, 0, 6_000).distinct()));
        apply();
    }

    /** Adds a random tree, and some further links. */
    private void addRing(long first, int size, int further) {
        IntStream.range(1, size).forEach(account -> link(first + account, first + random.nextInt(account), ""));
        IntStream.range(0, further).forEach(_ -> link(first + random.nextInt(size), first + random.nextInt(size), ""));
    }

    /** Closes three windows, in which a pair has links that are each of another kind. */
    private void addKinds(long src, long dst) {
        for (int window = 0; window < 3; window++) {
            random.longs(MANY / 3).forEach(number -> link(src, dst, "transfer-%040x".formatted(number)));
            close();
        }
    }

    private static List<AccountId> ids(LongStream accounts) {
        return accounts.mapToObj(AccountId::of).toList();
    }

    private void link(long src, long dst, String kind) {
        links.add(new Link(
                AccountId.of(src), AccountId.of(dst), run.window() * WINDOW_MILLIS + random.nextInt(1_000), kind));
    }

    private void close() {
        for (int from = 0; from < links.size(); from += 1_000) {
            run.link(links.subList(from, Math.min(links.size(), from + 1_000)));
        }
        links.clear();
        run.close(1);
    }

    /** Runs windows until no retraction is pending, and checks what they have cost. */
    private void apply() {
        close();
        meter.start();
        var _ = meter.takeCosts();
        for (int last = run.window() + 20; run.hasPending(); run.close(100)) {
            assertThat(run.window()).isLessThan(last);
        }
        SplitChecks.assertLabels(run, run.window() - 1);
        Map<Cost, Long> costs = meter.takeCosts();
        assertThat(costs.get(Cost.HEAP_KIB) + costs.get(Cost.MAIL_KIB))
                .as("%s", costs)
                .isLessThan(2 * HEAP_BYTES / 1_024);
        assertThat(costs.get(Cost.LARGEST_READ)).isLessThan(MANY / 2 + 5_000);
        assertThat(costs.get(Cost.MOST_NEW_ROWS) * partitions * 32).isLessThan(HEAP_BYTES);
    }
}
