package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.health.Bottleneck;
import dev.windlass.simulation.workload.Sums;
import dev.windlass.simulation.world.Topology;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that run well, on a network that does not. */
class BrokenLinksTest {
    private static final int NODES = 20;
    private static final int VOTERS = 5;

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aFewBrokenLinksCostOneEndOfEachWithinSeconds(int links) {
        Scenario s = largeCluster(links);
        s.run(() -> {
            long brokenAt = breakLinksAndCloseAWindow(s, links);
            s.clients.publish(0);

            assertThat(s.world.millis() - brokenAt).isLessThan(15_000);
            s.clients.verify(1);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void complaintsThatWouldCostManyMembersCostNoneIfTheyPassWithinAMinute(int seed) {
        Scenario s = largeCluster(seed);
        s.run(() -> {
            long epoch = s.clients.status().epoch();
            breakLinksAndCloseAWindow(s, 7);
            s.world.sleep(50_000);
            forEachLink(s, 7, Topology::mend);
            s.clients.verify(1);

            assertThat(s.clients.status().epoch()).isEqualTo(epoch);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void complaintsThatWouldCostManyMembersCountOnceTheyHaveLastedAMinute(int seed) {
        Scenario s = largeCluster(seed);
        s.run(() -> {
            long brokenAt = breakLinksAndCloseAWindow(s, 7);
            s.world.sleep(30_000);
            s.clients.publish(0);

            assertThat(s.world.millis() - brokenAt).isBetween(60_000L, 75_000L);
            s.clients.verify(1);
        });
    }

    /** Each cut is shorter than a lease, so it never stops writing for long enough to lose its office that way. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aCoordinatorWhoseNetworkKeepsFailingBrieflyIsReplaced(int seed) {
        Scenario s = new Scenario(seed);
        s.run(() -> {
            int coordinator = s.clients.status().coordinator();
            for (int cut = 0; cut < 3; cut++) {
                cutOffBriefly(s, coordinator, 1);
                s.world.sleep(10_000);
                assertThat(s.clients.status().coordinator()).isEqualTo(coordinator);
            }

            cutOffBriefly(s, coordinator, 3);
            s.submit(0, 20);
            s.clients.verify(1);
            assertThat(s.world.runLog().lastLines(1_000))
                    .contains("Node " + coordinator + " is far slower than the other nodes, because of its network");
            assertThat(s.clients.status().coordinator()).isNotEqualTo(coordinator);
        });
    }

    /** No cut is long enough for the node to be given up, and yet every superstep waits for one to end. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aWorkerWhoseNetworkKeepsFailingBrieflyLosesItsWork(int seed) {
        Scenario s = new Scenario(seed);
        s.run(() -> {
            int worker = (s.clients.status().coordinator() + 1) % s.nodes;
            List<Integer> node = List.of(worker);
            for (int time = 0; time < 10; time++) {
                s.cluster.site().topology().cut(node, s.cluster.nodes());
                s.world.sleep(900);
                s.cluster.site().topology().mend(node, s.cluster.nodes());
                s.world.sleep(900);
            }

            assertThat(s.clients.status().nodes().get(worker).partitions()).isZero();
            assertThat(s.clients.status().nodes().get(worker).slow()).isEqualTo(Bottleneck.NETWORK);
        });
    }

    /** Pings, reports and the small frames that test a line all get through. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeWhoseLargePacketsAreLostLosesItsWork(boolean isCoordinator) {
        Scenario s = new Scenario(1);
        s.workload = new Sums(4_000, 3, 2, false);
        s.run(() -> {
            int victim = (s.clients.status().coordinator() + (isCoordinator ? 0 : 1)) % s.nodes;
            s.submit(0, 5_000);
            s.clients.leaveOut(Set.of(victim));
            s.cluster.site().topology().loseLargeFrames(victim);

            s.clients.verify(1);
            s.world.sleep(60_000);

            assertThat(s.clients.status().nodes().get(victim).partitions()).isZero();
            assertThat(s.clients.status().nodes().get(victim).slow()).isEqualTo(Bottleneck.NETWORK);
        });
    }

    @Test
    void soDoesOneThatLosesOnlyFullJumboFrames() {
        Scenario s = new Scenario(1);
        s.run(() -> {
            int victim = (s.clients.status().coordinator() + 1) % s.nodes;
            s.cluster.site().topology().setPacketBytes(8_960);
            s.cluster.site().topology().loseLargeFrames(victim);

            s.world.sleep(20_000);

            assertThat(s.clients.status().nodes().get(victim).partitions()).isZero();
            assertThat(s.clients.status().nodes().get(victim).slow()).isEqualTo(Bottleneck.NETWORK);
        });
    }

    private static Scenario largeCluster(int seed) {
        Scenario s = new Scenario(seed);
        s.nodes = NODES;
        s.partitions = NODES;
        return s;
    }

    private static long breakLinksAndCloseAWindow(Scenario s, int links) {
        s.submit(0, 100);
        forEachLink(s, links, Topology::cut);
        s.close(0);
        return s.world.millis();
    }

    /** The links have no end in common, and none is a voter's. */
    private static void forEachLink(Scenario s, int links, Change change) {
        for (int link = 0; link < links; link++) {
            List<Integer> ends = List.of(VOTERS + 2 * link, VOTERS + 2 * link + 1);
            change.apply(s.cluster.site().topology(), ends, ends);
        }
    }

    private static void cutOffBriefly(Scenario s, int node, int times) {
        Topology topology = s.cluster.site().topology();
        List<Integer> others = IntStream.range(0, s.nodes)
                .filter(other -> other != node)
                .boxed()
                .toList();
        for (int time = 0; time < times; time++) {
            topology.cut(others, List.of(node));
            s.world.sleep(1_200);
            topology.mend(others, List.of(node));
            s.world.sleep(3_000);
        }
    }

    private interface Change {
        void apply(Topology topology, List<Integer> from, List<Integer> to);
    }
}
