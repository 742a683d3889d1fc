package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.append;
import static dev.windlass.cluster.ledgers.Samples.assertHolds;
import static dev.windlass.cluster.ledgers.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.platform.Ledgers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node I is in zone I mod 3. */
class SpreaderTest {
    private static final int ZONES = 3;

    @TempDir
    private Path root;

    @Test
    void writesGoOnWithoutAZoneAndTheCopiesSpreadOutAgainWhenItReturns() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 6).inZones(ZONES).startAll()) {
            cluster.awaitComplete();
            // These nodes have no follower of the list of nodes, so only a new ledger tells them the zones of later
            // starters.
            for (int node = 0; node < 6; node++) {
                cluster.node(node).delete(write(cluster.node(node), 0).id()).join();
            }
            long closed = cluster.writeAndClose(10);
            Ledgers.Writer moved = write(cluster.node(0), 5);
            assertThat(List.of(closed, moved.id())).allMatch(ledgerId -> isSpread(cluster, ledgerId));
            int formerHolder = cluster.holders(closed).stream()
                    .filter(node -> node % ZONES == 2)
                    .findFirst()
                    .orElseThrow();
            long bytesBefore = cluster.fileOf(formerHolder, closed).toFile().length();

            cluster.stop(2, 5);
            append(moved, 5);
            cluster.announceDown(2, 5);
            long meanwhile = write(cluster.node(1), 10).id();
            List<Long> ledgers = List.of(closed, moved.id(), meanwhile);
            TestCluster.await(
                    "the zone's copies are made again",
                    () -> ledgers.stream()
                            .flatMap(ledgerId -> LedgerRecords.nodes(cluster.record(ledgerId)).stream())
                            .noneMatch(node -> node % ZONES == 2));
            TestCluster.await("the nodes know of the shortfall", () -> crowdedLedgers(cluster, 0, 1, 3, 4) >= 3);

            cluster.start(2, 5);
            cluster.announceDown();
            cluster.awaitComplete();

            assertThat(ledgers).allMatch(ledgerId -> isSpread(cluster, ledgerId));
            assertThat(cluster.holders(closed)).contains(formerHolder);
            assertThat(cluster.fileOf(formerHolder, closed).toFile().length()).isLessThan(bytesBefore + 1_000);
            TestCluster.await(
                    "the copy that has moved back is freed",
                    () -> IntStream.range(0, 6)
                                    .filter(node -> Files.exists(cluster.fileOf(node, closed)))
                                    .count()
                            == 3);
            cluster.stop(0, 1, 3, 4);
            ledgers.forEach(
                    ledgerId -> assertHolds(cluster.node(2).seal(ledgerId).join(), 10));
        }
    }

    @Test
    void anExistingClusterIsGivenZones() throws Exception {
        try (TestCluster cluster =
                new TestCluster(root, 6).givingUpAfter(Duration.ofMinutes(10)).startAll()) {
            List<Long> ledgers = new ArrayList<>();
            for (Set<Integer> others : List.of(Set.of(2, 4, 5), Set.of(1, 3, 4), Set.of(1, 2, 5))) {
                cluster.node(0).avoid(others);
                ledgers.add(write(cluster.node(0), 10).id());
            }
            assertThat(ledgers).noneMatch(ledgerId -> isSpread(cluster, ledgerId));

            cluster.inZones(ZONES);
            for (int node = 0; node < 6; node++) {
                cluster.stop(node);
                cluster.start(node);
                cluster.awaitComplete();
            }

            // A new ledger makes a node look for zones at once, in place of its follower of the list of nodes.
            for (int node = 0; node < 6; node++) {
                ledgers.add(write(cluster.node(node), 10).id());
            }
            cluster.awaitComplete();
            assertThat(ledgers).allMatch(ledgerId -> isSpread(cluster, ledgerId));
            cluster.stop(1, 2, 4, 5);
            ledgers.subList(0, 3)
                    .forEach(ledgerId ->
                            assertHolds(cluster.node(0).seal(ledgerId).join(), 10));
        }
    }

    @Test
    void anOpenLedgerOutsideTheGroupsIsSealedAndOneInsideIsLeftAlone() throws Exception {
        try (TestCluster cluster =
                new TestCluster(root, 6).givingUpAfter(Duration.ofMinutes(10)).startAll()) {
            cluster.node(0).avoid(Set.of(3, 4, 5));
            long astray = write(cluster.node(0), 3).id();
            cluster.node(0).avoid(Set.of());
            long inGroup = Stream.generate(() -> write(cluster.node(0), 3).id())
                    .filter(ledgerId -> cluster.holders(ledgerId).contains(0))
                    .findFirst()
                    .orElseThrow();
            Peers peers = new Peers(cluster.config(0), Duration.ofMinutes(10), System::nanoTime);

            try (LedgerClient client = new LedgerClient(peers, cluster.catalog())) {
                Spreader spreader = new Spreader(peers, cluster.catalog(), client, Set.of());
                spreader.round(cluster.catalog().currentIndex(0).join(), () -> false);
                spreader.regroup(() -> false);
            }

            assertThat(cluster.record(astray).isClosed()).isTrue();
            assertThat(cluster.record(inGroup).isClosed()).isFalse();
        }
    }

    @Test
    void aNewHolderIsBusyOnceAZoneIsBackEvenIfItHasNotHeardOfItsCopy() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 6)
                .inZones(ZONES)
                .givingUpAfter(Duration.ofMinutes(10))
                .startAll()) {
            cluster.stop(2, 5);
            cluster.announceDown(2, 5);
            Peers peers = new Peers(cluster.config(3), Duration.ofMinutes(10), System::nanoTime);
            peers.avoid(Set.of(2, 5));
            try (Catalog catalog = new Catalog(peers.config());
                    LedgerClient client = new LedgerClient(peers, catalog)) {
                catalog.readZones().join();
                Spreader spreader = new Spreader(peers, catalog, client, Set.of());
                Catalog.Index before = catalog.currentIndex(3).join();
                spreader.round(before, () -> false);
                cluster.node(0).avoid(Set.of(2, 4, 5));
                long crowded = write(cluster.node(0), 3).id();
                assertThat(spreader.isBusy()).isFalse();

                cluster.start(2, 5);
                peers.avoid(Set.of());

                assertThat(spreader.isBusy()).isTrue();
                spreader.round(before, () -> false);
                assertThat(isSpread(cluster, crowded)).isTrue();
                assertThat(spreader.isBusy()).isFalse();
            }
        }
    }

    private static int crowdedLedgers(TestCluster cluster, int... nodes) {
        return IntStream.of(nodes)
                .map(node -> cluster.node(node).crowdedLedgers())
                .sum();
    }

    private static boolean isSpread(TestCluster cluster, long ledgerId) {
        return cluster.record(ledgerId).getAllEnsembles().values().stream()
                .allMatch(ensemble -> Peers.nodesOf(ensemble).stream()
                                .map(node -> node % ZONES)
                                .distinct()
                                .count()
                        == ZONES);
    }
}
