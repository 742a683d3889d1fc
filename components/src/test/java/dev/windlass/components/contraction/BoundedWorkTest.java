package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.contraction.removal.Seen;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.read.Labels;
import dev.windlass.components.read.RingReader;
import dev.windlass.components.testing.Harness;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.engine.local.WindowRun;
import dev.windlass.engine.loop.PassHeadroom;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Retractions, and the reads after them, work within the heap that they are given. */
class BoundedWorkTest {
    private static final long WINDOW_MILLIS = 60_000;
    private static final int PARTITIONS = 2;
    private static final Query RULES = new Query(
            "first-rule",
            Routing.BY_ADDRESS,
            (_, state) -> state.archive(new ArchiveSpec("seen-rules-v1", LinkRows.WIDTH))
                    .read(0, 1));

    private final LocalRunner runner = new LocalRunner(
            JobPlan.of(
                    flow -> {
                        new Contraction().define(flow);
                        flow.declare(RULES);
                    },
                    Map.of()),
            Harness.REPEATABLE.withPartitions(PARTITIONS).withWindowMillis(WINDOW_MILLIS));
    private Rows input = new Rows(LinkRows.WIDTH);
    private long window;
    private long supersteps;

    @AfterEach
    void close() {
        runner.close();
    }

    @Test
    void aPassMarksNoMoreLinksThanItsHeapHolds() {
        for (int round = 0; round < 10; round++) {
            IntStream.range(0, 10_000).forEach(account -> link(account, 10_000 * (window + 1) + account));
            run();
        }
        RetractionRows names = new RetractionRows();
        IntStream.range(0, 10_000).forEach(account -> names.addAccount(AccountId.of(account)));
        input = names.toRows(window * WINDOW_MILLIS, 0, names.summary(null, ""));
        run();
        limitHeap(runner, 256 << 10);

        assertThat(run().messages()).isBetween(1L, 20_000L);
    }

    @Test
    void theReasonsOfSeenAreNotSentToEveryPartition() {
        input = new RetractionRows().toRows(0, 0, new RetractionRows().summary(Seen.of(0, 1, null), "r".repeat(2_000)));
        run();

        Rows request = new Rows(1);
        request.add();
        assertThat(runner.open(0).askAll(RULES, request))
                .hasSize(PARTITIONS)
                .allMatch(rules -> rules.size() == 1 && rules.bytesLength(0) < 100);
    }

    @Test
    void twentyThousandRangesTakeNoMoreWindowsThanOne() {
        IntStream.range(0, 5_000).forEach(pair -> LinkRows.add(input, 2L * pair, 2L * pair + 1, 7L * pair));
        run();
        for (long range = 0; range < 20_000; range++) {
            RetractionRows none = new RetractionRows();
            input.addCopy(
                    none.toRows(WINDOW_MILLIS, range, none.summary(Seen.of(2 * range, 2 * range + 1, null), "")), 0);
        }
        IntStream.range(0, 2).forEach(_ -> run());

        assertThat(new RetractionReader(runner.open(2)).appliedHere()).isEqualTo(20_000);
        assertThat(Contraction.reader(runner.open(2)).components()).isEqualTo(7_500);
    }

    @Test
    void aRebuildJoinsLinksWithLongKindsInMoreParts() {
        assertThat(superstepsToRebuild("k".repeat(64))).isGreaterThan(superstepsToRebuild("") * 5 / 4);
    }

    @Test
    void aRepairCountsItsLongPaths() {
        Random random = new Random(1);
        IntStream.range(0, 2_000)
                .forEach(account -> LinkRows.add(input, account, account + 1, random.nextLong(WINDOW_MILLIS)));
        run();
        IntStream.range(0, 400).forEach(_ -> link(random.nextInt(2_000), random.nextInt(2_000)));
        run();
        RetractionRows names = new RetractionRows();
        random.ints(400, 0, 2_000)
                .forEach(account -> names.addPair(AccountId.of(account), AccountId.of(account + 1), null));
        limitHeap(runner, 2 << 20);
        supersteps = 0;

        retract(names, null, () -> {});

        // It gives way to a rebuild. To its end it would take 164, of which most are slow.
        assertThat(supersteps).isLessThan(120);
    }

    @Test
    void manyPiecesThatAreJoinedAgainAreExportedAndRankedInLittleHeap() {
        int rings = 40_000;
        Runnable joinTwoOfEach = () -> IntStream.range(0, rings).forEach(ring -> link(3L * ring + 1, 3L * ring + 2));
        IntStream.range(0, rings).forEach(ring -> link(3L * ring, 3L * ring + 1));
        joinTwoOfEach.run();
        run();
        retract(new RetractionRows(), Seen.of(0, WINDOW_MILLIS, null), () -> {
            joinTwoOfEach.run();
            link(-2 * window, -2 * window - 1);
        });

        assertThat(inLittleHeap(reader -> count(reader.merges())).intValue()).isEqualTo(rings + 2);
        assertThat(inLittleHeap(reader -> count(reader.splits())).intValue()).isEqualTo(rings);
        List<RingReader.Ring> grown = inLittleHeap(reader -> reader.top(RingReader.Order.GROWTH, 5, Long.MAX_VALUE));
        assertThat(grown).containsExactly(new RingReader.Ring(AccountId.of(1 - 2 * window), 2, 2, Map.of()));
    }

    @Test
    void aPathThatLongWaysRoundHaveMadeTooLongIsNotLoadedWhole() {
        int steps = 40;
        int detour = 3_000;
        Random random = new Random(1);
        for (long account = 0; account < (steps + 1L) * detour; account++) {
            if (account % detour == 0 && account > 0) {
                link(account - detour, account);
            } else if (account > 0) {
                LinkRows.add(input, account - 1, account, random.nextLong(WINDOW_MILLIS));
            }
            if (account % detour < 400) {
                link(account - account % detour, -1 - account);
            }
        }
        run();
        IntStream.rangeClosed(1, steps).forEach(step -> link((long) step * detour - 1, (long) step * detour));
        run();
        for (long joint = 0; joint < (long) steps * detour; joint += detour) {
            RetractionRows names = new RetractionRows();
            names.addPair(AccountId.of(joint), AccountId.of(joint + detour), null);
            retract(names, null, () -> {});
        }
        CountingWindow last = new CountingWindow(runner.open(window - 1), 0);

        RingReader.Path path = Contraction.reader(last).path(AccountId.of(0), AccountId.of((long) steps * detour));

        assertThat(path.connected()).isTrue();
        assertThat(path.links()).isNull();
        assertThat(last.mostBytes()).isLessThan(24 << 20);
    }

    @Test
    void aLongPathThatRetractionsHaveMadeShortIsShown() {
        assertThat(pathAfterCuttingWaysOf(60)).as("the short path").hasSize(200);
    }

    @Test
    void soIsOneThatWasFarLonger() {
        assertThat(pathAfterCuttingWaysOf(160)).as("the short path").hasSize(200);
    }

    /** A later link leads past each of those ways. */
    private @Nullable List<Link> pathAfterCuttingWaysOf(long length) {
        int ways = 200;
        LongStream.range(0, length * ways).forEach(account -> link(account, account + 1));
        run();
        LongStream.range(0, ways).forEach(way -> link(length * way, length * way + length));
        run();
        // Cuts that are close together would have the accounts between them joined anew.
        for (long first = 0; first < 20; first++) {
            RetractionRows names = new RetractionRows();
            for (long way = first; way < ways; way += 20) {
                names.addPair(AccountId.of(length * way + 20), AccountId.of(length * way + 21), null);
            }
            retract(names, null, () -> {});
        }
        return Contraction.reader(runner.open(window - 1))
                .path(AccountId.of(0), AccountId.of(length * ways))
                .links();
    }

    private static long superstepsToRebuild(String kind) {
        try (RetractingRun run = new RetractingRun(new Contraction(), Harness.REPEATABLE.withPartitions(PARTITIONS))) {
            limitHeap(run.runner, 64 << 10);
            IntStream.range(0, 1_000).forEach(account -> run.link(-1, account));
            run.link(IntStream.range(0, 4_000)
                    .mapToObj(pair -> new Link(AccountId.of(2L * pair), AccountId.of(2L * pair + 1), 0, kind))
                    .toList());
            run.retractAccount(AccountId.of(-1));
            long supersteps = run.close(1).supersteps();
            while (run.hasPending()) {
                assertThat(run.window()).isLessThan(400);
                supersteps += run.close(1).supersteps();
            }
            return supersteps;
        }
    }

    private static void limitHeap(LocalRunner limited, long bytes) {
        limited.setSpare(new PassHeadroom(Long.MAX_VALUE, Long.MAX_VALUE, bytes, _ -> 1_000, /* isBehind= */ false));
    }

    private <T> T inLittleHeap(Function<RingReader, T> read) {
        CountingWindow last = new CountingWindow(runner.open(window - 1), 1 << 20);
        T result = read.apply(Contraction.reader(last));
        assertThat(last.mostBytes()).isLessThan(3 << 20);
        return result;
    }

    private static Integer count(Iterator<Labels> pages) {
        int rows = 0;
        while (pages.hasNext()) {
            rows += pages.next().accounts().size();
        }
        return rows;
    }

    private void link(long src, long dst) {
        LinkRows.add(input, src, dst, window * WINDOW_MILLIS);
    }

    private WindowRun run() {
        Rows rows = input;
        input = new Rows(LinkRows.WIDTH);
        WindowRun run = runner.runInPasses(window++, List.of(List.of(rows)), Rows::hasBytes);
        supersteps += run.supersteps();
        return run;
    }

    private void retract(RetractionRows names, Seen seen, Runnable inEachWindow) {
        input = names.toRows(window * WINDOW_MILLIS, 0, names.summary(seen, ""));
        run();
        for (long limit = window + 100; new RetractionReader(runner.open(window - 1)).appliedHere() == 0; run()) {
            assertThat(window).isLessThan(limit);
            inEachWindow.run();
        }
    }
}
