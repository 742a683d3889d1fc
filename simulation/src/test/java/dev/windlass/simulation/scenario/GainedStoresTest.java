package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.api.TableSpec;
import dev.windlass.simulation.workload.RetractedLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The mending of an earlier release's rings begins in the first pass after the upgrade, so an idle cluster needs one too. */
class GainedStoresTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aJobThatHasGainedAStoreGetsOnePassWithoutInput(boolean gains) {
        SortedSet<Long> windowsRun = new TreeSet<>();
        Scenario s = new Scenario(1);
        s.workload = new RetractedLinks(100, 0, Map.of());
        s.run(() -> {
            s.submit(0, 10);
            s.clients.publish(3);

            JobPlan old = s.cluster.plan();
            var declarations = new ArrayList<>(old.declarations());
            if (gains) {
                declarations.add(new TableSpec("gained", 2).startingEmpty());
            }
            JobPlan.Stage stage = old.stages().getFirst();
            JobPlan.Stage watched = stage.withLoop(context -> {
                windowsRun.add(context.window());
                return stage.loop().create(context);
            });
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 1_000));
            s.cluster.replacePlan(new JobPlan(old.input(), List.of(watched), declarations, old.build()));
            s.clients.publish(10);
        });

        assertThat(windowsRun.tailSet(1L)).isEqualTo(new TreeSet<>(gains ? List.of(4L) : List.of()));
    }
}
