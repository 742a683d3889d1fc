package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Finish;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.components.contraction.heights.StoredHeights;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.HeightParts;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.testing.Harness;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A ring that keeps losing and regaining links gets ever new trees of heights, whose ranks have 18 bits. */
class WornRanksTest {
    private static final int ACCOUNTS = 60;
    private static final int TREES_PER_WINDOW = 10_000;

    // The fields of a row of plantings.
    private static final int CURRENT = 1;
    private static final int RANK = 5;

    @Test
    void rebuildsLetThemStartAgainInBothForests() {
        JobPlan plan = JobPlan.of(StoredHeights.around(new Contraction()), Map.of());
        JobPlan.Stage stage = plan.stages().getFirst();
        Loop.Factory loops = context -> new Ageing(context, stage.loop().create(context));
        Random random = new Random(1);
        try (RetractingRun run = new RetractingRun(
                new JobPlan(plan.input(), List.of(stage.withLoop(loops)), plan.declarations()),
                Harness.REPEATABLE.withPartitions(3))) {
            IntStream.range(0, 3 * ACCOUNTS).forEach(link -> run.link(link / 3, (link / 3 + 1 + link % 3) % ACCOUNTS));
            for (int window = 0, cut = 0; window < 100; window++) {
                run.link(cut, cut + 1);
                cut = (cut + 1 + random.nextInt(10)) % (ACCOUNTS - 1);
                run.retractPair(AccountId.of(cut), AccountId.of(cut + 1), null);
                run.close(10);

                SplitChecks.assertLabels(run, window);
                var _ = StoredHeights.assertInvariant(
                        run.runner.open(window), run.truth(window).links());
            }
            IntStream.range(0, 3).forEach(_ -> run.close(10));
            assertThat(run.hasPending()).isFalse();
        }
    }

    /** Begins each window as if every ring with heights had just been through many trees. */
    private record Ageing(LoopContext context, Loop loop) implements Loop {
        @Override
        public void entry(Superstep step) {
            Table plantings = ForestPhase.live(step, context.window()).table(HeightParts.PLANTINGS);
            for (int row = 0; context.pass() == 0 && row < plantings.size(); row++) {
                if (plantings.get(row, CURRENT) != 0) {
                    plantings.setPair(row, CURRENT, 0, 0);
                    plantings.set(row, RANK, plantings.get(row, RANK) + TREES_PER_WINDOW);
                }
            }
            loop.entry(step);
        }

        @Override
        public void step(Superstep step) {
            loop.step(step);
        }

        @Override
        public void finish(Finish finish) {
            loop.finish(finish);
        }
    }
}
