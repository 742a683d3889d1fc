package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.components.link.AccountIds;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.calls.Engine;
import dev.windlass.simulation.workload.Components;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A node whose bulk connection is lost still answers pings, as does one behind a slow line. */
class LostBulkLineTest {
    private static final int ACCOUNTS = 200;

    private final Scenario s = new Scenario(1);

    @Test
    void aReadGoesOnToTheStandby() {
        afterOneWindow(() -> {
            s.cluster.site().topology().cutBulk(0, 1);

            CompletableFuture<Boolean> read = startAtFirstNode(LostBulkLineTest::lookUpAll);
            // A lookup asks once for each level of its trees, and each time loses 3 s.
            s.world.sleep(30_000);

            assertThat(read).isCompleted();
        });
    }

    @Test
    void callsWithNoOtherWayEndInARefusal() {
        afterOneWindow(() -> {
            IntStream.range(1, s.nodes)
                    .forEach(other -> s.cluster.site().topology().cutBulk(other, 0));

            List<CompletableFuture<Boolean>> calls = List.of(
                    startAtFirstNode(LostBulkLineTest::lookUpAll),
                    startAtFirstNode(engine -> engine.readInput(0, _ -> {})));
            s.world.sleep(70_000);

            assertThat(calls).allMatch(CompletableFuture::isCompletedExceptionally);
        });
    }

    @Test
    void aLoopThatNeedsTheLineGoesOnWithoutOneOfItsNodes() {
        afterOneWindow(() -> {
            s.submit(1, 200);
            s.cluster.site().topology().cutBulk(3, 4);

            s.close(1);
            s.world.sleep(30_000);

            assertThat(s.clients.status().published()).isEqualTo(1);
            s.clients.readWhole(1);
        });
    }

    private void afterOneWindow(Runnable steps) {
        s.workload = new Components(ComponentsJob.CONTRACTION, ACCOUNTS);
        s.run(() -> {
            s.submit(0, 50);
            s.clients.publish(0);
            s.world.sleep(5_000);
            steps.run();
        });
    }

    private static void lookUpAll(Engine engine) {
        AccountIds accounts = new AccountIds();
        LongStream.range(0, ACCOUNTS).forEach(accounts::add);
        var _ = ComponentsJob.CONTRACTION.reader(engine.open(0)).lookup(accounts);
    }

    private CompletableFuture<Boolean> startAtFirstNode(Consumer<Engine> call) {
        CompletableFuture<Boolean> outcome = new CompletableFuture<>();
        s.cluster.process(0).start(() -> {
            try {
                call.accept(s.cluster.engine(0));
                outcome.complete(true);
            } catch (EngineException e) {
                outcome.completeExceptionally(e);
            }
        });
        return outcome;
    }
}
