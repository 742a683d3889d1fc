package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Declaration;
import dev.windlass.api.JobPlan;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.simulation.workload.Workload;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No number of totals makes the control record outgrow the metadata store. Each total here takes about a kilobyte. */
class ManyTotalsTest {
    private final Scenario s = new Scenario(1);

    @ParameterizedTest
    @CsvSource({"15, 100", "190, 6"})
    void aBacklogOfWindowsWithManyTotalsIsPublishedAndKept(int totals, int windowsWithInput) {
        List<Aggregate> sums = publishing(totals);
        s.futureWindows = 2 * windowsWithInput;
        s.run(() -> {
            for (int window = 0; window < windowsWithInput; window++) {
                s.submit(2L * window, 1);
            }
            s.clients.publish(2L * windowsWithInput);
            s.crash(s.cluster.process(s.clients.status().coordinator()), 1_000);
            s.clients.awaitHealth();

            for (int window = 0; window < 2 * windowsWithInput; window++) {
                assertThat(s.cluster.engine(0).open(window).total(sums.getLast()))
                        .isEqualTo(window / 2 * 2 + 1);
            }
        });
    }

    @Test
    void totalsThatCannotBeStoredFailTheirWindowAndNoNode() {
        publishing(1_000);
        s.run(() -> {
            s.submit(0, 1);
            s.close(0);

            s.await("fail", () -> !s.clients.status().jobFailure().isEmpty());

            assertThat(s.clients.status().jobFailure()).contains("Window 0", "totals", "200000");
        });
    }

    private List<Aggregate> publishing(int totals) {
        List<Aggregate> added = IntStream.range(0, totals)
                .mapToObj(number -> Aggregate.max(number + "x".repeat(1_000)))
                .toList();
        s.nodes = 3;
        s.partitions = 3;
        s.workload = new Declaring(s.workload, added);
        s.probe.finish = (place, finish) -> added.forEach(total -> finish.publish(total, place.window() + 1));
        return added;
    }

    private record Declaring(Workload job, List<Aggregate> added) implements Workload {
        @Override
        public JobPlan plan() {
            JobPlan plan = job.plan();
            List<Declaration> all =
                    Stream.concat(plan.declarations().stream(), added.stream()).toList();
            return new JobPlan(plan.input(), plan.stages(), all);
        }

        @Override
        public void addRecord(Rows batch, long time, RandomGenerator random) {
            job.addRecord(batch, time, random);
        }

        @Override
        public List<String> read(PublishedWindow window) {
            return job.read(window);
        }

        @Override
        public Model newModel() {
            return job.newModel();
        }
    }
}
