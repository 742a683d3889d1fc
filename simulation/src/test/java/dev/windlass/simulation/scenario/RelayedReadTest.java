package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.simulation.platform.Operation;
import dev.windlass.simulation.workload.Components;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a cluster of 25 nodes, the five from 5, 10, 15 and 20 on take turns to ask the voters for each other. */
class RelayedReadTest {
    private static final int NODES = 25;
    private static final int RELAY = 10;
    private static final int ACCOUNTS = 400;

    @Test
    void neitherAVoterNorTheGiantsRootSendsThreeTimesAsMuchAsTheAverageNode() {
        Scenario s = scenario(1);
        s.run(() -> {
            SmallLookups lookups = warmUp(s);
            int[] frames = new int[NODES];
            s.meter().set((operation, process) -> {
                frames[process.node()] += operation == Operation.CONTROL_FRAME ? 1 : 0;
                return false;
            });
            for (int turn = 0; turn < 100; turn++) {
                s.cluster.nodes().forEach(lookups::startOn);
                s.world.sleep(1);
            }
            int average = IntStream.of(frames).sum() / NODES;

            assertThat(IntStream.of(frames)).allMatch(sent -> sent < 3 * average, "less than three times " + average);
            assertThat(lookups.checkAndGetLongestMillis()).isLessThan(50);
        });
    }

    @Test
    void theNodesOfABlockShareTheRelaysWork() {
        Scenario s = scenario(1);
        s.run(() -> {
            SmallLookups lookups = warmUp(s);
            int[] frames = new int[NODES];
            s.meter().set((operation, process) -> {
                frames[process.node()] += operation == Operation.CONTROL_FRAME ? 1 : 0;
                return false;
            });
            for (int turn = 0; turn < 100; turn++) {
                s.cluster.nodes().forEach(lookups::startOn);
                s.world.sleep(5);
            }
            int ofFirstNodes =
                    IntStream.of(5, 10, 15, 20).map(node -> frames[node]).sum();
            int ofAllBlocks = IntStream.of(frames).skip(5).sum();

            assertThat(ofFirstNodes).isLessThan(ofAllBlocks / 4);
            assertThat(lookups.checkAndGetLongestMillis()).isLessThan(10);
        });
    }

    /** Each voter is among the promptest of some relay, and each other node has its turn. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4, RELAY + 2})
    void noLookupGoesBackOrWaitsLongWhileWindowsArePublishedAndANodePauses(int victim) {
        Scenario s = scenario(victim);
        s.run(() -> {
            SmallLookups lookups = warmUp(s);
            s.world.start(() -> LongStream.range(1, 8).forEach(window -> {
                s.submit(window, 20);
                s.clients.publish(window);
            }));
            s.world.after(120_000, s.cluster.process(victim)::pause);
            s.world.after(500_000, s.cluster.process(victim)::resume);
            for (int turn = 0; turn < 1_400; turn++) {
                lookups.startOn((victim + 1 + s.world.random().nextInt(NODES - 1)) % NODES);
                s.world.sleep(turn % 2);
            }

            assertThat(lookups.checkAndGetLongestMillis()).isLessThan(50);
        });
    }

    @Test
    void aPausedRelayDelaysNoLookupForLong() {
        Scenario s = scenario(2);
        s.run(() -> {
            SmallLookups lookups = warmUp(s);
            s.world.after(20_000, s.cluster.process(RELAY)::pause);
            for (int turn = 0; turn < 200; turn++) {
                lookups.startOn(RELAY + 1 + turn % 4);
                s.world.sleep(2);
            }

            assertThat(lookups.checkAndGetLongestMillis()).isLessThan(75);
        });
    }

    /** The relay sleeps through a commit with questions in its sockets, and its block hears nothing from the coordinator. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aRelayThatWakesDoesNotAnswerFromTheWindowBefore(long seed) {
        Scenario s = scenario(seed);
        s.run(() -> {
            var _ = warmUp(s);
            int behind = RELAY + 1;
            assertThat(s.clients.reader().latest(behind)).contains(0L);
            s.cluster.site().topology().cut(List.of(s.clients.status().coordinator()), List.of(RELAY, behind));
            s.world.start(() -> s.clients.reader().latest(behind));
            s.world.after(s.world.random().nextInt(1_000), s.cluster.process(RELAY)::pause);
            var _ = s.world.fork(() -> s.close(1));
            s.await("publish window 1", () -> s.clients.reader().latest(0).orElse(0L) == 1);

            s.cluster.process(RELAY).resume();

            assertThat(s.clients.reader().latest(behind)).contains(1L);
        });
    }

    private static Scenario scenario(long seed) {
        Scenario s = new Scenario(seed);
        s.nodes = NODES;
        s.partitions = NODES;
        s.workload = new Components(ComponentsJob.CONTRACTION, ACCOUNTS);
        return s;
    }

    private static SmallLookups warmUp(Scenario s) {
        s.submit(0, 2 * ACCOUNTS);
        s.clients.publish(0);
        s.world.sleep(3_000);
        return new SmallLookups(s, ACCOUNTS);
    }
}
