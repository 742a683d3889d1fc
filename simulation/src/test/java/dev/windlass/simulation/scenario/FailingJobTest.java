package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A job that fails in one window stops there, loudly, and leaves the earlier windows readable. */
class FailingJobTest {
    private static final long BAD_WINDOW = 7;

    private final Scenario s = new Scenario(1);
    private boolean broken = true;
    private long turns;

    @Test
    void aJobThatThrowsPublishesNothingUntilItIsMended() {
        s.probe.superstep = (place, step) -> {
            if (broken && place.window() == BAD_WINDOW && place.partition() == 3 && step.number() == 2) {
                throw new IllegalStateException("Out of cheese");
            }
        };
        s.run(() -> {
            // Supersteps are counted over the whole job, and the keyBy before the loop takes two.
            assertThatPublishingStops("Window 7", "superstep 4", "Out of cheese");

            broken = false;
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 1_000));
            s.clients.verify(3);
        });
    }

    @Test
    void aJobThatNeverConvergesPublishesNothing() {
        s.maxSupersteps = 50;
        s.probe.superstep = (place, step) -> {
            if (place.window() == BAD_WINDOW) {
                step.voteToContinue();
            }
        };
        s.run(() -> assertThatPublishingStops("Window 7", "superstep 49", "limit is 50"));
    }

    @Test
    void aCancelledLoopStopsRunningAndLosesNoInput() {
        s.probe.superstep = (place, step) -> {
            turns++;
            if (broken && place.window() == BAD_WINDOW) {
                step.voteToContinue();
            }
        };
        s.run(() -> {
            s.submit(BAD_WINDOW, 10);
            s.close(BAD_WINDOW);
            s.await("run the loop for a while", () -> turns > 500);

            s.clients.writer().setCancelled(true);
            s.world.sleep(1_000);
            long turnsWhenCancelled = turns;
            s.submit(BAD_WINDOW + 1, 10);
            s.world.sleep(30_000);
            assertThat(turns).isEqualTo(turnsWhenCancelled);
            assertThat(s.clients.status().blockedBy()).contains("cancelled");
            assertThat(s.clients.status().published()).isEqualTo(BAD_WINDOW - 1);

            broken = false;
            s.clients.writer().setCancelled(false);
            s.clients.verify(3);
        });
    }

    @Test
    void aCancelOutlastsItsCoordinator() {
        s.probe.superstep = (_, step) -> {
            turns++;
            step.voteToContinue();
        };
        s.run(() -> {
            s.submit(0, 10);
            s.close(0);
            s.await("run the loop for a while", () -> turns > 100);
            s.clients.writer().setCancelled(true);
            s.world.sleep(2_000);
            long turnsWhenCancelled = turns;
            s.world.sleep(5_000);
            assertThat(turns).isEqualTo(turnsWhenCancelled);

            s.crash(s.cluster.process(s.clients.status().coordinator()), 1_000);
            for (int tenth = 0; tenth < 300; tenth++) {
                s.world.sleep(100);
                assertThat(turns).as("turns of the cancelled loop").isEqualTo(turnsWhenCancelled);
            }

            s.clients.writer().setCancelled(false);
            s.await("run the loop again", () -> turns > turnsWhenCancelled);
        });
    }

    private void assertThatPublishingStops(String... statusWords) {
        s.submit(BAD_WINDOW - 1, 10);
        s.submit(BAD_WINDOW, 10);
        s.submit(BAD_WINDOW + 1, 10);
        s.clients.publish(BAD_WINDOW - 1);
        s.close(BAD_WINDOW + 1);
        for (int node : s.cluster.nodes()) {
            s.world.sleep(7_000);
            assertThat(s.clients.reader().latest(node)).contains(BAD_WINDOW - 1);
            assertThat(s.clients.reader().status(node).orElseThrow().blockedBy())
                    .contains(statusWords);
            assertThat(s.clients.reader().status(node).orElseThrow().jobFailure())
                    .contains(statusWords);
        }
        s.clients.readWhole(BAD_WINDOW - 1);
    }
}
