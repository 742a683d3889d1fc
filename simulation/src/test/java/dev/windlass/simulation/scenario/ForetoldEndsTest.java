package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.engine.Limit;
import dev.windlass.simulation.platform.Operation;
import dev.windlass.simulation.workload.Components;
import dev.windlass.simulation.world.Topology.Port;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner tells its standbys where their journals will end while it still syncs a pass. */
class ForetoldEndsTest {
    private static final long WINDOW = 3;
    private static final int HANDED = 64 << 10;
    private static final int NOT_HANDED = 1;

    private final Scenario s = new Scenario(1);
    private int coordinator;
    private int owner;

    /** The sync takes a round trip, and the report half of one. */
    @Test
    void tellingTheStandbysTakesNoRoundTripOfItsOwn() {
        beforeClose(HANDED, () -> {
            s.cluster.nodes().forEach(node -> s.cluster.process(node).machine().setSendDelayMicros(15_000));
            long[] finishedAt = {0};
            s.probe.finish = (_, _) ->
                    finishedAt[0] = s.cluster.process(coordinator).machine().wallMillis();

            s.clients.publish(WINDOW);

            long publishedAt = s.cluster
                    .engine(coordinator)
                    .summary(WINDOW, Duration.ofSeconds(1))
                    .publishedAt();
            assertThat(publishedAt - finishedAt[0]).isLessThan(4 * 15);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {HANDED, NOT_HANDED})
    void aCommitProvesItToStandbysThatHearNoMoreOfTheOwner(int handedBytes) {
        beforeClose(handedBytes, () -> {
            s.cluster
                    .nodes()
                    .forEach(node -> s.cluster.process(node).machine().disk().limit(50, 1 << 30));
            onOwners(Operation.LEDGER_APPEND, () -> s.world.after(10_000, this::cutOwnerOffFromItsStandbys));
            s.world.start(() -> s.close(WINDOW));
            var _ = s.cluster.engine(coordinator).summary(WINDOW, Duration.ofSeconds(1));
            s.cluster.process(owner).kill();
            long killedAt = s.world.millis();

            assertThat(s.clients.reader().latestResults(coordinator)).isTrue();
            assertThat(s.clients.reader().shown()).isEqualTo(WINDOW);
            assertThat(s.world.millis() - killedAt).isLessThan(400);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {HANDED, NOT_HANDED})
    void aRecordThatGoesToAnotherLedgerIsNotCommittedBeforeTheStandbysKnow(int handedBytes) {
        beforeClose(handedBytes, () -> {
            s.cluster.nodes().forEach(s.cluster.site().ledgers()::sealLedgersOn);
            onOwners(Operation.LEDGER_CREATE, this::cutOwnerOffFromItsStandbys);
            long epoch = s.clients.status().epoch();
            s.world.start(() -> s.close(WINDOW));
            s.world.sleep(500);
            long mendedAt = s.cluster.process(coordinator).machine().wallMillis();
            s.cluster.site().topology().mendPorts();

            assertThat(s.cluster
                            .engine(coordinator)
                            .summary(WINDOW, Duration.ofSeconds(2))
                            .publishedAt())
                    .isGreaterThanOrEqualTo(mendedAt);
            assertThat(s.clients.status().epoch()).isEqualTo(epoch);
            s.cluster.crash(owner);
            s.clients.verify(2);
        });
    }

    private void cutOwnerOffFromItsStandbys() {
        List<Integer> others =
                s.cluster.nodes().stream().filter(node -> node != coordinator).toList();
        s.cluster.site().topology().cutPort(Port.ENGINE, List.of(owner), others);
    }

    private void onOwners(Operation first, Runnable action) {
        s.meter().set((operation, process) -> {
            boolean springs = operation == first && process.node() == owner;
            if (springs) {
                action.run();
            }
            return springs;
        });
    }

    private void beforeClose(int handedBytes, Runnable script) {
        s.workload = new Components(ComponentsJob.CONTRACTION, 200);
        s.tuning = s.tuning.withLimit(Limit.HANDED_RECORD_BYTES, handedBytes);
        s.run(() -> {
            for (long window = 0; window < WINDOW; window++) {
                s.submit(window, 20);
                s.clients.publish(window);
            }
            s.submit(WINDOW, 100);
            s.world.sleep(3_000);
            coordinator = s.clients.status().coordinator();
            owner = s.cluster.nodes().reversed().stream()
                    .filter(node ->
                            node != coordinator && node != s.cluster.site().metadataLeader())
                    .findFirst()
                    .orElseThrow();
            script.run();
        });
    }
}
