package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.testing.Harness;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.engine.local.WindowRun;
import dev.windlass.engine.loop.PassHeadroom;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Windows that are too large for the solver while they are open, when it takes 1,000 edges, must still share loops once they are late. */
class LargeBacklogTest {
    private static final long WINDOW_MILLIS = 60_000;
    private static final int PARTITIONS = 16;
    private static final int ACCOUNTS_PER_RING = 5;
    private static final int LINKS_PER_RING = ACCOUNTS_PER_RING * (ACCOUNTS_PER_RING - 1) / 2;
    private static final int MOST_SUPERSTEPS_OF_WHOLE_PASS = 7;

    private final LocalRunner runner = new LocalRunner(
            JobPlan.of(Contraction.withRemainder(1_000), Map.of()), Harness.REPEATABLE.withPartitions(PARTITIONS));
    private final Random random = new Random(1);
    private IntUnaryOperator partitionOfRepeat = repeat -> repeat % PARTITIONS;
    private int barrierMillis = 30;
    private long window;
    private long rings;
    private long joinedRings;

    @AfterEach
    void close() {
        runner.close();
    }

    @Test
    void aClusterThatHasFallenBehindSharesOneLoopAmongWindowsThatEachTookRounds() {
        setSpare(Long.MAX_VALUE, /* isBehind= */ false);
        assertThat(run(4, 150, 10_000)).allMatch(each -> each.supersteps() > MOST_SUPERSTEPS_OF_WHOLE_PASS);

        setSpare(Long.MAX_VALUE, /* isBehind= */ true);

        assertThat(loopsOf(run(20, 150, 10_000))).isEqualTo(1);
    }

    @Test
    void aClosedWindowGoesToTheSolverEvenAlone() {
        var _ = run(1, 1_500, 0);
        setSpare(Long.MAX_VALUE, /* isBehind= */ true);

        assertThat(run(1, 150, 10_000).getFirst().supersteps()).isLessThanOrEqualTo(MOST_SUPERSTEPS_OF_WHOLE_PASS);
    }

    /** The solver's one thread would then take longer than all the supersteps that it saves. */
    @Test
    void butNotWhereBarriersAreQuick() {
        barrierMillis = 2;
        var _ = run(1, 1_500, 0);
        setSpare(Long.MAX_VALUE, /* isBehind= */ true);

        assertThat(run(3, 150, 10_000)).allMatch(each -> each.supersteps() > MOST_SUPERSTEPS_OF_WHOLE_PASS);
    }

    /** After a large pass, links are not weeded at their grandparents. Two fifths of these repeats would then count as edges. */
    @Test
    void oneLargeWindowDoesNotMakeAllLaterOnesSeemLarge() {
        var _ = run(1, 2_000, 0);
        joinAllRings();

        List<Integer> loops =
                Stream.generate(() -> loopsOf(run(2, 0, 3_600))).limit(6).toList();

        assertThat(loops).startsWith(2).endsWith(1, 1);
    }

    @Test
    void aLateClusterSharesAgainAfterWindowsThatTheSolverCannotTake() {
        setSpare(Long.MAX_VALUE, /* isBehind= */ true);
        assertThat(loopsOf(run(7, 600, 10_000))).isEqualTo(7);

        assertThat(loopsOf(run(20, 150, 10_000))).isLessThanOrEqualTo(6);
    }

    /** At the 1,000 bytes that are first reckoned for an edge, the solver would have room for two of these windows. */
    @Test
    void theSolversRoomFollowsWhatItsEdgesHaveTaken() {
        setSpare(4_000_000, /* isBehind= */ true);
        var _ = run(10, 150, 0);

        assertThat(loopsOf(run(20, 150, 0))).isBetween(3, 5);
    }

    /** An equal share of the heap has room for 6,250 links, and one partition gets over 5,000 of each window. */
    @Test
    void aPartitionWithMoreInputThanTheOthersDoesNotStopTheSharing() {
        var _ = run(1, 1_500, 0);
        setSpare(40_000_000, /* isBehind= */ true);
        partitionOfRepeat = repeat -> repeat % 2 == 0 ? 0 : repeat % PARTITIONS;

        assertThat(loopsOf(run(10, 150, 10_000))).isEqualTo(1);
    }

    /** One partition has room for only one window's links, and the others cannot know that. */
    @Test
    void windowsThatOnePartitionRefusesAreNotLookedUpAgainAndAgain() {
        var _ = run(1, 1_500, 0);
        setSpare(4_000_000, /* isBehind= */ true);
        partitionOfRepeat = repeat -> repeat % 2 == 0 ? 0 : repeat % PARTITIONS;
        long alone = run(1, 1, 12_000).getFirst().messages();

        List<WindowRun> runs = run(20, 1, 12_000);

        assertThat(loopsOf(runs)).isEqualTo(20);
        assertThat(runs.stream().mapToLong(WindowRun::messages).sum()).isLessThan(runs.size() * alone * 3 / 2);
    }

    private void setSpare(long heapBytes, boolean isBehind) {
        runner.setSpare(new PassHeadroom(Long.MAX_VALUE, Long.MAX_VALUE, heapBytes / PARTITIONS, _ -> 0, isBehind)
                .withBarrierMillis(barrierMillis));
    }

    /** Runs a backlog whose windows each bring some new rings, and repeat links of the earlier ones. */
    private List<WindowRun> run(int windows, int newRings, int repeats) {
        SortedMap<Long, List<Rows>> backlog = new TreeMap<>();
        long ringsBefore = rings - joinedRings;
        for (int count = 0; count < windows; count++) {
            List<Rows> batches = Stream.generate(() -> new Rows(LinkRows.WIDTH))
                    .limit(PARTITIONS)
                    .toList();
            for (int ring = 0; ring < newRings; ring++, rings++) {
                for (int link = 0; link < LINKS_PER_RING; link++) {
                    addLink(batches.get(random.nextInt(PARTITIONS)), rings, link);
                }
            }
            for (int repeat = 0; repeat < repeats; repeat++) {
                addLink(
                        batches.get(partitionOfRepeat.applyAsInt(repeat)),
                        random.nextLong(rings),
                        random.nextInt(LINKS_PER_RING));
            }
            backlog.put(window++, batches);
        }
        List<WindowRun> runs = runner.runBacklog(backlog, _ -> false);
        assertThat(LongStream.range(0, windows))
                .allMatch(index -> Contraction.reader(runner.open(window - windows + index))
                                .components()
                        == ringsBefore + (index + 1) * newRings);
        return runs;
    }

    private void joinAllRings() {
        Rows links = new Rows(LinkRows.WIDTH);
        for (long ring = 1; ring < rings; ring++) {
            LinkRows.add(links, 0, ring * ACCOUNTS_PER_RING, window * WINDOW_MILLIS);
        }
        var _ = runner.run(window++, List.of(links));
        joinedRings = rings - 1;
    }

    /** All pairs of a ring's accounts are linked. */
    private void addLink(Rows batch, long ring, int link) {
        int from = link % ACCOUNTS_PER_RING;
        int to = (from + 1 + link / ACCOUNTS_PER_RING) % ACCOUNTS_PER_RING;
        LinkRows.add(batch, ring * ACCOUNTS_PER_RING + from, ring * ACCOUNTS_PER_RING + to, window * WINDOW_MILLIS);
    }

    private static int loopsOf(List<WindowRun> runs) {
        return (int) runs.stream().filter(each -> each.supersteps() > 0).count();
    }
}
