package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.engine.Tuning;
import dev.windlass.simulation.workload.Components;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A client with a few connections looks up through an outage that no standby hides. */
class StalledLookupsTest {
    private static final int ACCOUNTS = 400;
    private static final int CONNECTIONS = 12;
    private static final int READER = 6;
    private static final int MILLIS_APART = 5;

    private final Scenario s = new Scenario(1);
    private final SmallLookups lookups = new SmallLookups(s, ACCOUNTS);
    private int busy;
    private int answered;
    private int refused;

    @Test
    void lookupsThatNeedALostPartitionLeaveTheConnectionsToTheOthers() {
        run(() -> {
            s.cluster.process(7).pause();
            lookUpFor(700);
            answered = 0;
            refused = 0;

            lookUpFor(500);

            assertThat(answered + refused).isGreaterThan(450 / MILLIS_APART);
            assertThat(answered).isPositive();
            assertThat(refused).isPositive();
            s.world.sleep(10_000);
            refused = 0;
            lookUpFor(200);
            assertThat(refused).isZero();
        });
    }

    @Test
    void aLoneReaderWaitsForTheFailover() {
        run(() -> {
            s.cluster.process(7).pause();
            for (int count = 0; count < 20; count++) {
                CompletableFuture<?> lookup = lookups.begin(READER);
                s.await("end the lookup", lookup::isDone);
            }

            assertThat(lookups.checkAndGetLongestMillis()).isGreaterThan(1_000);
        });
    }

    @Test
    void aNodeThatReachesNoVoterRefusesAtOnce() {
        run(() -> {
            List<Integer> voters = List.of(0, 1, 2, 3, 4);
            s.cluster.site().topology().cut(List.of(READER), voters);
            lookUpFor(700);
            refused = 0;

            lookUpFor(500);

            assertThat(refused).isGreaterThan(450 / MILLIS_APART);
            s.cluster.site().topology().mend(List.of(READER), voters);
        });
    }

    private void run(Runnable script) {
        s.nodes = 8;
        s.partitions = 8;
        s.tuning = s.tuning.withStandbys(Tuning.Standbys.NONE);
        s.workload = new Components(ComponentsJob.CONTRACTION, ACCOUNTS);
        s.run(() -> {
            s.submit(0, ACCOUNTS / 2);
            s.clients.publish(0);
            s.world.sleep(3_000);
            lookUpFor(50);
            script.run();
            lookups.excuseRefusals();
            s.world.sleep(5_000);
            var _ = lookups.checkAndGetLongestMillis();
        });
    }

    private void lookUpFor(int millis) {
        for (int turn = 0; turn < millis / MILLIS_APART; turn++) {
            if (busy < CONNECTIONS) {
                busy++;
                var _ = lookups.begin(READER).whenComplete((_, failure) -> {
                    busy--;
                    answered += failure == null ? 1 : 0;
                    refused += failure == null ? 0 : 1;
                });
            }
            s.world.sleep(MILLIS_APART);
        }
    }
}
