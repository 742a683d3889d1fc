package dev.windlass.simulation.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.engine.local.LocalRunner;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SumsTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7})
    void theJobAgreesWithItsModelWithoutACluster(int partitions) {
        Sums sums = new Sums(30, 5, 3, true);
        Workload.Model model = sums.newModel();
        SplittableRandom random = new SplittableRandom(partitions);
        try (LocalRunner runner =
                new LocalRunner(sums.plan(), LocalRunner.Options.defaults().withPartitions(partitions))) {
            for (long window = 0; window < 5; window++) {
                Rows batch = new Rows(sums.plan().inputWidth());
                for (int i = 0; i < 6; i++) {
                    sums.addRecord(batch, window, random);
                }
                runner.run(window, List.of(batch));
                model.apply(window, batch);

                assertThat(sums.read(runner.open(window))).containsExactlyInAnyOrderElementsOf(model.facts());
            }
        }
    }
}
