package dev.windlass.simulation.scenario;

import static dev.windlass.simulation.scenario.BackupTest.call;
import static dev.windlass.simulation.scenario.BackupTest.during;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.backup.Head;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.simulation.scenario.BackupTest.Backup;
import dev.windlass.simulation.workload.Churn;
import dev.windlass.simulation.workload.RetractedLinks;
import dev.windlass.simulation.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** New ids take the rows of accounts that are gone, while the state is copied in every way that it can be. */
class ReusedRowsTest {
    private static final int KEPT = 3;

    private final Churn churn =
            new Churn(new RetractedLinks(200, 16, Map.of()).with(new Effort(Effort.LEAST_SMALL_RING, 400, 100)));

    @ParameterizedTest
    @EnumSource(Tuning.Standbys.class)
    void everyKeptWindowIsExactThroughFailoversRestartsAndNewNodes(Tuning.Standbys standbys) {
        Scenario s = scenario(standbys.name().length());
        s.nodes = 7;
        s.tuning = s.tuning.withStandbys(standbys).withCutEverySupersteps(3);
        s.runFromTheStart(() -> {
            s.cluster.site().setLineup(Lineup.of(5), 0);
            s.clients.awaitHealth();
            for (long window = 0; window < 40; window++) {
                long latest = window;
                s.submit(window, 20);
                s.clients.writer().submitInOrder(churn.retraction(s.world.random()));
                if (window % 4 == 0) {
                    during(s, () -> s.clients.publish(latest));
                    s.clients.awaitHealth();
                }
                s.clients.publish(window);
                switch ((int) window) {
                    case 18 -> s.cluster.site().setLineup(Lineup.of(7), 1_000);
                    case 25 -> BackupTest.restartAll(s);
                    case 33 -> BackupTest.loseAllCopies(s);
                    default -> {}
                }
                LongStream.rangeClosed(Math.max(0, window - KEPT + 1), window).forEach(s.clients::readWhole);
            }
            s.clients.verify(KEPT);
        });

        assertThat(churn.reusedSlots()).isGreaterThan(100);
    }

    /** The backup is slow, and the links of later windows take free rows meanwhile. */
    @ParameterizedTest
    @ValueSource(ints = {20, 23})
    void aRestoredClusterHasTheIdsOfItsWindowAndGoesOnReusingRows(int last) {
        Scenario original = scenario(last);
        List<Rows> input = new ArrayList<>();
        List<Backup> made = new ArrayList<>();
        original.run(() -> {
            IntStream.rangeClosed(0, last).forEach(window -> input.add(publish(original, window)));
            Head head = call(original, node -> node.backups().head(last));
            List<Map<Long, byte[]>> pages = new ArrayList<>();
            for (int partition = 0; partition < original.partitions; partition++) {
                if (partition < KEPT - 1) {
                    BackupTest.publish(original, last + 1L + partition);
                }
                pages.add(BackupTest.pagesOf(original, last, partition));
            }
            made.add(new Backup(churn, head, pages, List.of(), input));
        });
        int reusedBefore = churn.reusedSlots();

        Scenario s = scenario(last + 100);
        s.run(() -> {
            during(s, () -> BackupTest.restore(s, made.getFirst()));
            Workload.Model model = churn.newModel();
            IntStream.rangeClosed(0, last).forEach(window -> model.apply(window, input.get(window)));
            assertThat(BackupTest.results(s, last)).containsExactlyInAnyOrderElementsOf(model.facts());
            for (int window = last + 1; window < last + 15; window++) {
                model.apply(window, publish(s, window));
                assertThat(BackupTest.results(s, window)).containsExactlyInAnyOrderElementsOf(model.facts());
            }
        });

        assertThat(reusedBefore).isPositive();
        assertThat(churn.reusedSlots()).isGreaterThan(reusedBefore);
    }

    private Scenario scenario(long seed) {
        Scenario s = BackupTest.scenario(seed, churn);
        s.keptWindows = KEPT;
        return s;
    }

    /** Publishes and reads a window with a retraction and some links, and returns its input. */
    private Rows publish(Scenario s, int window) {
        var submission = Submission.ordered("gone-" + window, 0, churn.retraction(s.world.random()), new byte[0]);
        Rows all = new Rows(s.workload.plan().inputWidth());
        for (Rows rows : List.of(
                submission.recordsUnder(call(s, node -> node.submit(submission))), BackupTest.publish(s, window))) {
            all.addRange(rows, 0, rows.size());
        }
        var _ = BackupTest.results(s, window);
        return all;
    }
}
