package dev.windlass.simulation.scenario;

import static dev.windlass.simulation.scenario.BackupTest.call;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.components.contraction.removal.Retraction;
import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.contraction.removal.Seen;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.link.LinkRows;
import dev.windlass.engine.Submission;
import dev.windlass.knownbugs.KnownBug;
import dev.windlass.simulation.scenario.BackupTest.Backup;
import dev.windlass.simulation.workload.RetractedLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A retraction that takes many passes must show in the same window, however fast a replay closes the windows. */
class ReplayedRemovalsTest {
    private static final int ACCOUNTS = 1_500;
    private static final int LAST = 16;
    private static final long UNHURRIED_MILLIS = 60_000;

    private Scenario s;
    private RetractedLinks workload;

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void itTakesEffectAsEarlyAsInAClusterWithTimeToSpare(boolean isInBackup, boolean goesLive) {
        compare(isInBackup, goesLive, UNHURRIED_MILLIS);
    }

    /**
     * The first cluster's windows close one after another, so its retraction gets only one pass in each. Its backup and its replay are
     * the same as for one with time to spare, so no replay can pass both tests. The ids for which that matters are listed as in doubt.
     */
    @Test
    @KnownBug(fails = "the window of the retraction")
    void oneThatTheFirstClusterTookLongerForTakesEffectAsLate() {
        compare(/* isInBackup= */ true, /* goesLive= */ false, 0);
    }

    private void compare(boolean isInBackup, boolean goesLive, long millisPerWindow) {
        List<Backup> backups = new ArrayList<>();
        List<Retraction> first = new ArrayList<>();
        int retractedIn = isInBackup ? 1 : 3;
        prepare();
        s.run(() -> {
            for (int window = 0; window <= LAST; window++) {
                send(window);
                if (window == retractedIn) {
                    retract(window);
                }
                if (window == 1) {
                    backups.add(backUp());
                }
                s.world.sleep(millisPerWindow);
                BackupTest.close(s, window);
            }
            first.addAll(retractions());
        });
        assertThat(first.getFirst().window()).isPresent();

        prepare();
        s.run(() -> {
            BackupTest.restore(s, backups.getFirst());
            for (int window = 1; window <= LAST; window++) {
                send(window);
                if (window == retractedIn && !isInBackup) {
                    retract(window);
                }
            }
            if (goesLive) {
                var _ = call(s, node -> {
                    node.useWallClock();
                    return true;
                });
                s.await("the replay", () -> call(s, node -> node.latestWindow().orElse(0)) >= LAST);
            } else {
                BackupTest.close(s, LAST);
            }

            assertThat(retractions())
                    .as("the window of the retraction")
                    .map(Retraction::window)
                    .containsExactly(first.getFirst().window());
        });
    }

    private void prepare() {
        workload = new RetractedLinks(ACCOUNTS, 0, Map.of()).with(new Effort(Effort.LEAST_SMALL_RING, 60, 100));
        s = new Scenario(1);
        s.nodes = 3;
        s.partitions = 3;
        s.workload = workload;
        s.futureWindows = LAST;
        s.keptWindows = 1L << 40;
    }

    /** Window 0 has a large ring, and each later one a link. */
    private void send(int window) {
        Random random = new Random(window);
        Rows links = new Rows(LinkRows.WIDTH);
        for (int count = window == 0 ? 2 * ACCOUNTS : 1; count > 0; count--) {
            long time = (long) window * s.windowMillis + random.nextInt(s.windowMillis);
            LinkRows.add(links, random.nextInt(ACCOUNTS), random.nextInt(ACCOUNTS), time);
        }
        var _ = call(s, node -> node.submit(new Submission("links-" + window, 0, links, new byte[0])));
    }

    /** Retracts half of the ring's links, with the end of a window as its {@code until}. */
    private void retract(int window) {
        Rows rows = workload.retraction(new RetractionRows(), Seen.of(0, s.windowMillis / 2, null));
        var _ = call(
                s,
                node -> node.submit(
                        Submission.covering("half", 0, rows, new byte[0]).from(window)));
    }

    private Backup backUp() {
        return new Backup(
                workload,
                call(s, node -> node.backups().head(0)),
                IntStream.range(0, s.partitions)
                        .mapToObj(partition -> BackupTest.pagesOf(s, 0, partition))
                        .toList(),
                List.of(),
                List.of());
    }

    private List<Retraction> retractions() {
        return call(s, node -> new RetractionReader(node.open(LAST)).through(Long.MAX_VALUE, 1_000));
    }
}
