package dev.windlass.cluster.ledgers;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.engine.platform.Zones;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeersTest {
    private long nowNanos;

    @Test
    void copiesGoToSeparateMachinesAndEvenlyToTheirNodes() {
        Peers peers = peersOn("aabbccdd");
        int[] copies = new int[8];
        for (int ledger = 0; ledger < 8_000; ledger++) {
            List<Integer> chosen = chooseThree(peers);
            assertThat(chosen.stream().map(node -> node / 2)).doesNotHaveDuplicates();
            chosen.forEach(node -> copies[node]++);
        }
        // The mean is 3,000, and these bounds are eleven standard deviations from it.
        assertThat(Arrays.stream(copies)).allSatisfy(count -> assertThat(count).isBetween(2_500, 3_500));
    }

    @Test
    void aSecondBookieThatFailsWithoutWarningPointsToACut() {
        Peers peers = peersOn("abcde");
        peers.avoid(Set.of(1));
        peers.failed(1);
        peers.failed(2);
        assertThat(peers.haveSeveralFailedUnannounced()).isFalse();

        peers.failed(3);
        assertThat(peers.haveSeveralFailedUnannounced()).isTrue();

        nowNanos += Duration.ofSeconds(10).toNanos();
        assertThat(peers.haveSeveralFailedUnannounced()).isFalse();
    }

    @Test
    void theVotersOfALargeClusterGetNoCopies() {
        Peers peers = peersOn("abcdefghijklmnopqrst".repeat(2));
        assertThat(IntStream.range(0, 1_000).boxed().flatMap(_ -> chooseThree(peers).stream()))
                .allMatch(node -> node >= 5);
    }

    @Test
    void aMachineTakesASecondCopyOnlyWhenTheOthersAreDown() {
        Peers peers = peersOn("aabbc");
        assertThat(chooseThree(peers)).contains(4);

        peers.avoid(Set.of(4));
        assertThat(chooseThree(peers)).doesNotContain(4);
    }

    @Test
    void aSlowNodeIsBetterThanAllCopiesInOneZone() {
        Peers peers = nineInThreeZones();
        peers.avoid(Set.of(2, 5, 8));
        peers.avoidSlow(Set.of(1, 4, 7));

        assertThat(peers.chooseAll(List.of()).orElseThrow().stream().map(node -> node % 3))
                .containsExactlyInAnyOrder(0, 0, 1);
        assertThat(peers.isWorthLeaving(1, List.of(0, 3, 1))).isFalse();
        assertThat(peers.isWorthLeaving(1, List.of(0, 4, 1))).isTrue();
    }

    @Test
    void aZoneThatAllOthersRefuseWritesNoLedgerOfItsOwn() {
        assertThat(nineInThreeZones().chooseAll(List.of(1, 2, 4, 5, 7, 8))).isEmpty();
    }

    private Peers nineInThreeZones() {
        Peers peers = peersOn("abcdefghi");
        peers.config()
                .known()
                .adoptZones(
                        new Zones(IntStream.range(0, 9).boxed().collect(toMap(node -> node, node -> "z" + node % 3))),
                        1);
        return peers;
    }

    @Test
    void anAvoidedNodeIsTheLastResortAndOneThatHasJustFailedIsNone() {
        Peers peers = peersOn("aaa");
        peers.avoid(Set.of(1));
        assertThat(chooseThree(peers).getLast()).isEqualTo(1);

        peers.failed(1);
        assertThat(peers.choose(List.of(0, 2), List.of())).isEmpty();
        pass(Duration.ofSeconds(1));
        assertThat(peers.choose(List.of(0, 2), List.of())).contains(1);
    }

    @Test
    void readsGoToThisNodeFirstAndToSilentAndAvoidedNodesLast() {
        Peers peers = peersOn("aaaaa");
        peers.avoid(Set.of(4));
        peers.asked(3);
        peers.asked(2);
        pass(Duration.ofMillis(1));
        peers.answered(2);

        assertThat(peers.inReadOrder(List.of(4, 3, 2, 1, 0))).containsExactly(0, 2, 1, 3, 4);
    }

    @Test
    void aNodeIsLostOnlyAfterBeingAvoidedWithoutABreak() {
        Peers peers = peersOn("aaaaa");
        peers.avoid(Set.of(1, 2));
        pass(Duration.ofSeconds(40));
        peers.avoid(Set.of(1));
        peers.avoid(Set.of(1, 2));
        assertThat(peers.lost()).isEmpty();

        pass(Duration.ofSeconds(40));
        assertThat(peers.lost()).containsExactly(1);
    }

    @Test
    void aBookieIsNotCalledOnlyForAWhileAfterThisNodeHasFoundItSilent() {
        Peers peers = peersOn("abcde");
        peers.avoid(Set.of(1));
        assertThat(peers.isWorthCalling(1)).isTrue();

        peers.dropped(1);
        pass(Duration.ofSeconds(5));
        assertThat(peers.isWorthCalling(1)).isFalse();
        pass(Duration.ofSeconds(5));
        assertThat(peers.isWorthCalling(1)).isTrue();

        peers.avoid(Set.of());
        peers.dropped(2);
        assertThat(peers.isWorthCalling(2)).isFalse();
        pass(Duration.ofSeconds(2));
        assertThat(peers.isWorthCalling(2)).isTrue();
    }

    @Test
    void aBookieThatCannotBeSparedIsAlwaysCalled() {
        Peers peers = peersOn("abc");
        peers.avoid(Set.of(1));
        peers.dropped(1);
        assertThat(peers.isWorthCalling(1)).isTrue();
    }

    /** Returns node 0's view of a cluster with one node for each letter, which names its host. */
    private Peers peersOn(String hosts) {
        List<NodeAddress> nodes = IntStream.range(0, hosts.length())
                .mapToObj(node -> new NodeAddress(hosts.substring(node, node + 1), 1_000 + 10 * node))
                .toList();
        return new Peers(
                new NodeConfig(0, nodes, Path.of("unused"), "127.0.0.1"), Duration.ofMinutes(1), () -> nowNanos);
    }

    private void pass(Duration time) {
        nowNanos += time.toNanos();
    }

    private static List<Integer> chooseThree(Peers peers) {
        List<Integer> chosen = new ArrayList<>();
        while (chosen.size() < 3) {
            chosen.add(peers.choose(chosen, List.of()).orElseThrow());
        }
        return chosen;
    }
}
