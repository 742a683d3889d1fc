package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Finish;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.engine.local.LocalRunner;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rebuild would hide a repair that fails, so here it is too slow to end. */
class RepairTest {
    private static final int GIANT = 20_000;

    private final Random random = new Random(1);
    private final RetractingRun run = new RetractingRun(
            new Contraction().with(new Effort(16, 30_000, 10)),
            LocalRunner.Options.defaults().withPartitions(16));

    @AfterEach
    void close() {
        run.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void oneThatStartsAgainTakesNoMessageOfTheLostOne(int windowsUntilLoss) {
        run.spare(0);
        linkChainsAndCutThem(30);
        IntStream.range(0, windowsUntilLoss).forEach(_ -> run.close(1));
        assertThat(run.hasPending()).isTrue();

        run.loseHeap(0);
        run.spare(20);

        assertAppliedWithin(8);
    }

    @Test
    void aLongOneAsksThatPartitionsStayUntilItEnds() {
        run.spare(0);
        linkChainsAndCutThem(60);
        List<Boolean> atStake = new ArrayList<>();
        while (run.hasPending() && run.window() < 60) {
            run.close(1);
            atStake.add(run.runner.open(run.window() - 1).total(Finish.WORK_AT_STAKE) > 0);
        }

        assertThat(atStake).startsWith(false).endsWith(true, true, false);
    }

    @Test
    void manyCutsInsideAGiantAreRepairedTogether() {
        link(GIANT, _ -> random.nextInt(GIANT / 10), _ -> random.nextInt(GIANT / 10));
        run.links.subList(0, 200).forEach(link -> run.retractPair(link.src(), link.dst(), null));
        run.close(1);
        run.spare(100);

        assertAppliedWithin(2);
    }

    @Test
    void theGiantDoesNotHangOnARingOfARetractedHub() {
        int hub = 2 * GIANT;
        link(GIANT, account -> account, account -> account / 2);
        link(2_000, index -> GIANT + index, _ -> hub);
        run.link(hub, 77);
        run.close(1);
        link(2_000, index -> GIANT + index, _ -> 77);
        run.retractAccount(AccountId.of(hub));
        run.close(1);

        assertAppliedWithin(1);
    }

    /** A chain of each length hangs from the centre of a star. */
    private void linkChainsAndCutThem(int longest) {
        link(3_000, index -> -1 - index, _ -> 0);
        for (int length = 1; length <= longest; length++) {
            int first = 100 * length;
            link(length, index -> first + index, index -> index == 0 ? -first / 100 : first + index - 1);
            run.retractPair(AccountId.of(first), AccountId.of(-length), null);
        }
        run.close(1);
    }

    private void link(int count, IntUnaryOperator src, IntUnaryOperator dst) {
        run.link(IntStream.range(0, count)
                .mapToObj(index -> new Link(
                        AccountId.of(src.applyAsInt(index)),
                        AccountId.of(dst.applyAsInt(index)),
                        run.window() * RetractingRun.WINDOW_MILLIS,
                        ""))
                .toList());
    }

    private void assertAppliedWithin(int windows) {
        for (int left = windows; left > 0 && run.hasPending(); left--) {
            run.close(1);
        }
        assertThat(run.hasPending()).isFalse();
        SplitChecks.assertExact(run, run.window() - 1, random);
    }
}
