package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Finish;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Loop;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.read.RingReader;
import dev.windlass.engine.local.LocalRunner;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UpgradedRebuildTest {
    @Test
    void aRingThatFormsBetweenTwoRebuildsKeepsItsEarliestLinks() {
        assertEarliestAfterASwitchThatLeaves(0);
    }

    /** Release 0.5.0 does not know the count of filed hooks, so its switch leaves that of the forest that is gone. */
    @Test
    void soDoesItIfTheLastReleaseFinishedTheFirst() {
        assertEarliestAfterASwitchThatLeaves(1);
    }

    private static void assertEarliestAfterASwitchThatLeaves(int hooksFiled) {
        JobPlan plan = JobPlan.of(new Contraction().with(new Effort(Effort.LEAST_SMALL_RING, 1, 100_000)), Map.of());
        JobPlan.Stage usual = plan.stages().getFirst();
        JobPlan.Stage stage = usual.withLoop(context -> context.window() == 5
                ? new Leaving(usual.loop().create(context), hooksFiled)
                : usual.loop().create(context));
        try (var run = new RetractingRun(
                new JobPlan(plan.input(), List.of(stage), plan.declarations()),
                LocalRunner.Options.defaults().withPartitions(1))) {
            rebuild(run);
            run.link(1, 2);
            run.close(1);
            rebuild(run);

            SplitChecks.assertExact(run, 10, new Random(1));
            RingReader.Path path = Contraction.reader(run.runner.open(10)).path(AccountId.of(1), AccountId.of(2));
            assertThat(path.links()).hasSize(1);
            assertThat(path.earliest())
                    .as("the new ring's path is the earliest")
                    .isTrue();
        }
    }

    private static void rebuild(RetractingRun run) {
        run.link(-3, -4);
        run.retractAccount(AccountId.of(-4));
        IntStream.range(0, 5).forEach(_ -> run.close(10));
        assertThat(run.hasPending()).isFalse();
    }

    private record Leaving(Loop loop, int hooksFiled) implements Loop {
        @Override
        public void prepare(Rows batch) {
            loop.prepare(batch);
        }

        @Override
        public void entry(Superstep step) {
            loop.entry(step);
        }

        @Override
        public void step(Superstep step) {
            loop.step(step);
        }

        @Override
        public void finish(Finish finish) {
            loop.finish(finish);
            Register.HOOKS_FILED.set(finish, hooksFiled);
        }
    }
}
