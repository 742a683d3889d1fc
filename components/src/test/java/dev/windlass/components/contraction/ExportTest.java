package dev.windlass.components.contraction;

import static dev.windlass.components.contraction.RetractingRun.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.export.GraphExport;
import dev.windlass.components.contraction.removal.RetractedIds;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.IdDigest;
import dev.windlass.components.link.Link;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.link.LoadRows;
import dev.windlass.components.link.RowType;
import dev.windlass.components.testing.BindingOracle;
import dev.windlass.components.testing.Harness;
import dev.windlass.components.testing.Oracle;
import dev.windlass.engine.local.LocalRunner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ExportTest {
    private static final int WINDOWS = 14;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("exports.seeds", 40));
    }

    @Test
    void accountsThatHaveLostManyLinksShareTheirRoundTrips() {
        int accounts = 3_000;
        try (RetractingRun run = new RetractingRun(new Contraction(), Harness.REPEATABLE.withPartitions(3))) {
            for (int account = 0; account < accounts; account++) {
                for (int step = 1; step <= 6; step++) {
                    run.link(account, (account + step) % accounts);
                }
                run.link(account, account % 2 == 0 ? -1 : -2);
            }
            run.close(1);
            run.link(-1, accounts - 1);
            run.retractSeen(0, WINDOW_MILLIS);
            settle(run);
            CountingWindow window = new CountingWindow(run.runner.open(run.window() - 1), Long.MAX_VALUE);

            assertThat(loneIn(window))
                    .isEqualTo(Set.copyOf(LongStream.range(-2, accounts - 1)
                            .filter(account -> account != -1)
                            .mapToObj(AccountId::of)
                            .toList()));
            assertThat(window.timesAsked("export-probes")).isBetween(3, 60);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aLoadGivesTheSameRingsAndFullIdsHoweverItsPassesFall(long seed) {
        checkLoad(seed, /* hasRetractedIds= */ true);
    }

    /** An export of format 1 has none. */
    @ParameterizedTest
    @MethodSource("seeds")
    void soDoesOneWithoutRetractedIds(long seed) {
        checkLoad(seed, /* hasRetractedIds= */ false);
    }

    private static void checkLoad(long seed, boolean hasRetractedIds) {
        Random random = new Random(seed);
        BindingOracle binding = new BindingOracle(List.of(), Map.of("device:", 1 + random.nextInt(4)), WINDOW_MILLIS);
        try (RetractingRun old = new RetractingRun(new Contraction(), binding, Harness.REPEATABLE.withPartitions(3));
                LocalRunner moved = new LocalRunner(
                        JobPlan.of(
                                random.nextBoolean() ? new Contraction() : Contraction.withRemainder(2),
                                binding.parameters()),
                        Harness.REPEATABLE.withPartitions(1 + random.nextInt(6)))) {
            play(old, random);
            int last = old.window() - 1;
            SortedMap<Long, List<Rows>> input = inputOf(old.runner.open(last), hasRetractedIds);

            if (random.nextBoolean()) {
                var _ = moved.runBacklog(input, _ -> false);
            } else {
                input.forEach((window, batches) -> {
                    Collections.shuffle(batches, random);
                    int cut = random.nextInt(batches.size() + 1);
                    var _ = moved.runInPasses(
                            window, List.of(batches.subList(0, cut), batches.subList(cut, batches.size())));
                });
            }

            Map<AccountId, Oracle.Component> rings = new HashMap<>();
            Harness.collect(Contraction.reader(moved.open(last)).labels(0, 1), rings);
            assertThat(rings).isEqualTo(old.truth(last).rings());
            Map<AccountId, Long> full = new HashMap<>();
            Contraction.linkReader(moved.open(last))
                    .fullAccounts()
                    .forEachRemaining(page -> page.forEach(each -> full.put(each.account(), each.window())));
            assertThat(full).isEqualTo(old.truth(last).full());
            assertThat(loneIn(moved.open(last))).isEqualTo(loneIn(old.runner.open(last)));
            assertThat(retractedIn(moved.open(last)))
                    .isEqualTo(hasRetractedIds ? retractedIn(old.runner.open(last)) : Set.of());
        }
    }

    @Test
    void retractedIdsAreListedWhereverTheyAreKept() {
        try (RetractingRun run = new RetractingRun(new Contraction(), Harness.REPEATABLE.withPartitions(1))) {
            List<AccountId> ids = IntStream.range(0, 30_000)
                    .mapToObj(id -> AccountId.parse(id % 2 == 0 ? "card:" + id : Integer.toString(id)))
                    .toList();
            run.link(ids.subList(0, 10_000).stream()
                    .map(id -> new Link(id, AccountId.of(-1), 0, ""))
                    .toList());
            run.retractAccounts(ids.subList(0, 20_000));
            run.retractAccountsWithEmptyRange(ids.subList(20_000, 30_000));
            run.close(1);
            assertThat(retractedIn(run.runner.open(0))).isEmpty();

            settle(run);

            for (int window = 0; window < 3; window++) {
                assertThat(retractedIn(run.runner.open(run.window() - 1)))
                        .isEqualTo(Set.copyOf(
                                ids.stream().map(RetractedIds::digestOf).toList()));
                run.close(1);
            }
        }
    }

    private static void play(RetractingRun run, Random random) {
        for (int window = 0; window < WINDOWS; window++) {
            long start = run.window() * WINDOW_MILLIS;
            run.link(IntStream.range(0, 25)
                    .mapToObj(link -> new Link(
                            AccountId.of(random.nextInt(80)),
                            AccountId.parse("device:" + random.nextInt(40)),
                            start + link,
                            ""))
                    .toList());
            switch (random.nextInt(5)) {
                case 0 -> run.retractAccount(AccountId.parse("device:" + random.nextInt(40)));
                case 1 -> run.expire(null, 3 * WINDOW_MILLIS, random.nextBoolean());
                case 2 -> run.retractSeen(Math.max(0, start - 2 * WINDOW_MILLIS), start);
                default -> {}
            }
            run.close(1);
        }
        settle(run);
    }

    private static void settle(RetractingRun run) {
        do {
            run.close(1);
        } while (run.hasPending());
    }

    /** Returns what a load sends, by window and with a batch for each row. */
    private static SortedMap<Long, List<Rows>> inputOf(PublishedWindow window, boolean hasRetractedIds) {
        GraphExport export = new GraphExport(window);
        List<Rows> rows = new ArrayList<>();
        for (int partition = 0; partition < window.partitions(); partition++) {
            export.readLinks(
                    partition,
                    page -> page.forEach(link -> LongStream.of(link.time(), link.lastTime())
                            .forEach(time -> Link.FORMAT.write(
                                    new Link(link.src(), link.dst(), time, link.kind()), next(rows)))));
            export.readFull(
                    partition,
                    page -> page.forEach(full -> add(full.account(), full.window(), /* isFull= */ true, rows)));
        }
        if (hasRetractedIds) {
            retractedIn(window)
                    .forEach(id -> LoadRows.addDigest(next(rows), RowType.ONCE_RETRACTED, WINDOW_MILLIS, id));
        }
        loneIn(window).forEach(lone -> add(lone, window.window(), /* isFull= */ false, rows));
        SortedMap<Long, List<Rows>> input = new TreeMap<>(Map.of(window.window(), new ArrayList<>()));
        rows.forEach(row -> input.computeIfAbsent(row.get(0, 0) / WINDOW_MILLIS, _ -> new ArrayList<>())
                .add(row));
        return input;
    }

    private static void add(AccountId account, long window, boolean isFull, List<Rows> batches) {
        LoadRows.addAccount(next(batches), AccountIds.of(account).rows(), 0, window * WINDOW_MILLIS, isFull);
    }

    private static Rows next(List<Rows> batches) {
        batches.add(new Rows(LinkRows.WIDTH));
        return batches.getLast();
    }

    private static Set<IdDigest> retractedIn(PublishedWindow window) {
        Set<IdDigest> ids = new HashSet<>();
        IntStream.range(0, window.partitions())
                .forEach(partition -> new GraphExport(window).readRetracted(partition, ids::addAll));
        return ids;
    }

    private static Set<AccountId> loneIn(PublishedWindow window) {
        Set<AccountId> lone = new TreeSet<>();
        IntStream.range(0, window.partitions())
                .forEach(partition -> new GraphExport(window).readUnlinked(partition, lone::addAll));
        return lone;
    }
}
