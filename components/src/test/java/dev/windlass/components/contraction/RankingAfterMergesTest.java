package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.ArchiveView;
import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.PartitionView;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.ForestView;
import dev.windlass.components.contraction.store.SizeIndex;
import dev.windlass.components.contraction.store.SizeList;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.read.RingReader.Order;
import dev.windlass.components.read.RingReader.Ring;
import dev.windlass.engine.local.LocalRunner;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pair N is the accounts 2N and 2N + 1, and ends by joining the ring of account 0. */
class RankingAfterMergesTest {
    private static final Query READS =
            new Query("reads-of-a-ranking", Routing.BY_ADDRESS, (_, state) -> readsFor100Pairs(state));

    private final Job job = flow -> {
        new Contraction().define(flow);
        ForestView.declare(flow, READS);
    };
    private final LocalRunner runner = new LocalRunner(
            JobPlan.of(job, Map.of()),
            LocalRunner.Options.defaults().withPartitions(1).withWindowMillis(1_000));
    private final BitSet pairs = new BitSet();
    private final List<BitSet> pairsByWindow = new ArrayList<>();

    @AfterEach
    void close() {
        runner.close();
    }

    @Test
    void aRankingLeapsTheRingsThatHaveMerged() {
        addPairs(1, 200);
        addPairs(200, 60_000);
        merge(IntStream.range(200, 30_000));
        merge(IntStream.range(30_000, 60_000).filter(pair -> pair % 10_000 != 0));

        assertThat(runner.open(3).askAll(READS, new Rows(1)).getFirst().get(0, 0))
                .isLessThan(1_000);
        checkEveryWindow();
    }

    @ParameterizedTest
    @ValueSource(ints = {1_100, 1_200, 1_300})
    void aSmallWindowThatUncoversManyMergedRingsHasThemLeaptToo(int newest) {
        addPairs(1, 200);
        addPairs(200, 30_000);
        addPairs(30_000, 30_000 + newest);
        merge(IntStream.range(200, 30_000));
        merge(IntStream.range(30_000, 30_000 + newest));

        assertThat(runner.open(4).askAll(READS, new Rows(1)).getFirst().get(0, 0))
                .isLessThan(1_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void noRingIsLeaptInAnyWindow(long seed) {
        Random random = new Random(seed);
        for (int round = 0; round < 8; round++) {
            addPairs(1 + round * 12_000, 1 + (round + 1) * 12_000);
            int newest = round * 12_000;
            int oneIn = 30 + random.nextInt(400);
            merge(pairs.stream().filter(pair -> pair > newest ? random.nextInt(oneIn) > 0 : random.nextInt(3) == 0));
        }

        checkEveryWindow();
    }

    private void checkEveryWindow() {
        for (int window = 0; window < pairsByWindow.size(); window++) {
            BitSet then = pairsByWindow.get(window);
            assertThat(Contraction.reader(runner.open(window)).top(Order.SIZE, 1_000, 2))
                    .extracting(Ring::label)
                    .hasSize(Math.min(1_000, then.cardinality()))
                    .doesNotHaveDuplicates()
                    .allMatch(label -> then.get((int) label.key() / 2));
        }
    }

    private void addPairs(int from, int to) {
        pairs.set(from, to);
        run(IntStream.range(from, to).toArray(), pair -> 2 * pair + 1);
    }

    private void merge(IntStream some) {
        int[] ending = some.toArray();
        IntStream.of(ending).forEach(pairs::clear);
        run(ending, _ -> 0);
    }

    private void run(int[] linked, IntUnaryOperator farEnd) {
        int window = pairsByWindow.size();
        Rows batch = new Rows(3);
        for (int pair : linked) {
            LinkRows.add(batch, 2L * pair, farEnd.applyAsInt(pair), window * 1_000L);
        }
        runner.run(window, List.of(batch));
        pairsByWindow.add((BitSet) pairs.clone());
    }

    private static Rows readsFor100Pairs(PartitionView state) {
        Rows reads = new Rows(1);
        reads.add(0);
        ArchiveView entries = state.archive(SizeIndex.ENTRIES);
        var counting = (ArchiveView) Proxy.newProxyInstance(
                ArchiveView.class.getClassLoader(), new Class<?>[] {ArchiveView.class}, (_, method, arguments) -> {
                    reads.set(0, 0, reads.get(0, 0) + 1);
                    return method.invoke(entries, arguments);
                });
        TableView sizes = state.table(SizeIndex.SIZES);
        var list = new SizeList(
                state.table(Forest.ACCOUNTS),
                counting,
                state.archive(SizeList.GAPS),
                sizes.get(sizes.find(2), SizeIndex.HEAD));
        IntStream.range(0, 100).forEach(_ -> list.nextCurrent());
        return reads;
    }
}
