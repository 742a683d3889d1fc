package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Channel;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.Keys;
import dev.windlass.api.Loop;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.removal.Retraction;
import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.LinkRows;
import dev.windlass.engine.ClockMode;
import dev.windlass.simulation.workload.RetractedLinks;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each window of a second has removals, so that one repair follows another, while a slow node loses its partitions and gets them back. */
class PlannedMovesTest {
    private static final int ACCOUNTS = 1_500;
    private static final int SLOW = 5;
    private static final int REMOVALS_PER_WINDOW = 10;
    private static final int MOST_WINDOWS_TO_APPLY = 20;

    private final Scenario s = new Scenario(1);
    private final Tenants tenants = new Tenants(s);
    private final RetractedLinks workload =
            new RetractedLinks(24, 16_384, Map.of()).with(new Effort(16, 12_000, 1_000));

    @ParameterizedTest
    @ValueSource(ints = {15, 30})
    void noSearchStartsAgainAndRemovalsGoOn(int delayMillis) {
        s.nodes = 6;
        s.partitions = 12;
        s.clock = ClockMode.WALL;
        s.grace = Duration.ofMillis(100);
        s.workload = workload;
        s.run(() -> {
            List<int[]> links = IntStream.range(2, 2 * ACCOUNTS)
                    .mapToObj(link -> new int[] {link / 2, s.world.random().nextInt(link / 2)})
                    .toList();
            long loaded = window() + 1;
            Rows batch = new Rows(LinkRows.WIDTH);
            links.forEach(link -> LinkRows.add(batch, link[0], link[1], loaded * s.windowMillis));
            s.clients.writer().submit(batch);
            s.clients.publish(loaded);
            s.cluster
                    .nodes()
                    .forEach(node -> s.cluster.process(node).machine().setSendDelayMicros(1_000L * delayMillis));

            tenants.take(SLOW, 40);
            removeUntilSlowNodeHas(0, links);
            tenants.leaveAll();
            removeUntilSlowNodeHas(2, links);

            long last = window() + MOST_WINDOWS_TO_APPLY;
            s.clients.publish(last);
            s.clients.readWhole(last);
            assertThat(s.world.runLog().linesWith("A repair starts again")).isEmpty();
            List<Retraction> retractions =
                    BackupTest.call(s, node -> new RetractionReader(node.open(last)).through(Long.MAX_VALUE, 500));
            assertThat(retractions)
                    .hasSizeGreaterThan(60)
                    .allMatch(each -> each.window().orElseThrow() - each.id().window() <= MOST_WINDOWS_TO_APPLY);
        });
    }

    @Test
    void aMoveDoesNotWaitForAWindowThatNobodyCloses() {
        s.nodes = 6;
        s.partitions = 12;
        s.workload = new EndlessWork(0, /* isUrgent= */ false) {
            @Override
            public void define(Dataflow flow) {
                Channel toSelf = Channel.byAddress("to-self", 1);
                flow.declare(Finish.WORK_UNDER_WAY, toSelf);
                flow.source(Schema.of(Long.class)).window().iterateIncrementally(context -> new Loop() {
                    @Override
                    public void entry(Superstep step) {
                        // A process that has had no message would count as one that has just joined.
                        step.outbox(toSelf).send(Keys.address(context.partition(), 0));
                    }

                    @Override
                    public void step(Superstep step) {}

                    @Override
                    public void finish(Finish finish) {
                        finish.publish(Finish.WORK_UNDER_WAY, 1);
                    }
                });
            }
        };
        s.run(() -> {
            s.submit(0, 20);
            s.close(0);
            s.clients.publish(0);
            s.cluster.process(SLOW).pause();
            s.world.sleep(15_000);
            assertThat(s.cluster.engine(0).status().nodes().get(SLOW).partitions())
                    .isZero();
            s.cluster.process(SLOW).resume();

            s.await(
                    "give the partitions back",
                    () -> s.clients.status().nodes().get(SLOW).partitions() == 2);
        });
    }

    private void removeUntilSlowNodeHas(int partitions, List<int[]> links) {
        for (int windows = 0; s.clients.status().nodes().get(SLOW).partitions() != partitions; windows++) {
            assertThat(windows)
                    .as("windows until the node has %d partitions", partitions)
                    .isLessThan(180);
            RetractionRows names = new RetractionRows();
            for (int removal = 0; removal < REMOVALS_PER_WINDOW; removal++) {
                int[] link = s.world.pick(links);
                names.addPair(AccountId.of(link[0]), AccountId.of(link[1]), null);
            }
            s.clients.writer().submitInOrder(workload.retraction(names, null));
            s.world.sleep(s.windowMillis - s.clients.watermark().now() % s.windowMillis);
        }
    }

    private long window() {
        return s.clients.watermark().now() / s.windowMillis;
    }
}
