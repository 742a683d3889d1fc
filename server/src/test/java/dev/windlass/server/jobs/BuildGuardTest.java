package dev.windlass.server.jobs;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Loop;
import dev.windlass.api.Rows;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.examples.WeakComponents;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BuildGuardTest {
    private static final JobPlan JOB = JobPlan.of(new WeakComponents(), Map.of());

    /** With two partitions, the builds run side by side. With one, the second build restores what the first saved. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void twoBuildsNeverShareALoop(int partitions) {
        AtomicInteger instances = new AtomicInteger();
        JobPlan guarded = BuildGuard.around(JOB, 0);
        Loop.Factory anyBuild = context -> BuildGuard.around(JOB, Math.min(1, instances.getAndIncrement()))
                .stages()
                .getFirst()
                .loop()
                .create(context);
        JobPlan mixed = new JobPlan(
                JOB.input(), List.of(new JobPlan.Stage(rows -> rows, anyBuild, false)), guarded.declarations());
        Rows edges = new Rows(JOB.inputWidth());
        edges.add(0, 1, 2);
        var options =
                LocalRunner.Options.defaults().withPartitions(partitions).withRestoreAtEverySuperstep(partitions == 1);

        try (LocalRunner runner = new LocalRunner(mixed, options)) {
            assertThatThrownBy(() -> runner.run(0, List.of(edges))).hasMessageContaining("another jar");
        }
    }
}
