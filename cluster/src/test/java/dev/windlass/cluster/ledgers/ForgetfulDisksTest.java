package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.append;
import static dev.windlass.cluster.ledgers.Samples.assertHolds;
import static dev.windlass.cluster.ledgers.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import dev.windlass.engine.platform.Ledgers;
import dev.windlass.engine.platform.Ledgers.Copies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Several disks are empty or old at once. What any disk still has is never given up. */
class ForgetfulDisksTest {
    @TempDir
    private Path root;

    @Test
    void twoDisksThatAreAMomentOldDoNotOutvoteAThirdThatStartsLater() throws Exception {
        try (TestCluster cluster =
                new TestCluster(root, 3).givingUpAfter(Duration.ofMinutes(10)).startAll()) {
            List<Long> ledgers = Stream.generate(() -> write(cluster.node(0), 9).id())
                    .limit(20)
                    .toList();
            cluster.stop(0, 1, 2);
            for (long ledgerId : ledgers) {
                cluster.shorten(0, ledgerId, 0.3);
                cluster.shorten(1, ledgerId, 0.3);
            }

            cluster.start(0, 1);
            assertThatThrownBy(cluster.node(0).seal(ledgers.getFirst())::join)
                    .hasMessageContaining("node 2 does not answer");
            cluster.start(2);
            for (long ledgerId : ledgers) {
                assertHolds(cluster.awaitSeal(0, ledgerId), 9);
            }
        }
    }

    @Test
    void twoDisksThatAreAMomentOldDoNotOutvoteAThirdThatStaysAwayForLong() throws Exception {
        try (TestCluster cluster =
                new TestCluster(root, 3).givingUpAfter(Duration.ZERO).startAll()) {
            long ledgerId = write(cluster.node(0), 9).id();
            cluster.stop(0, 1, 2);
            cluster.shorten(0, ledgerId, 0.3);
            cluster.shorten(1, ledgerId, 0.3);

            cluster.start(0, 1);
            cluster.node(0).seal(ledgerId).exceptionally(_ -> null).join();
            cluster.start(2);

            assertThat(cluster.awaitSeal(0, ledgerId).size())
                    .as("the entries that the seal has kept")
                    .isEqualTo(9);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoEmptyOrOldDisksWaitForTheThirdHoweverLongItIsAway(boolean empty) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            Ledgers.Writer writer = write(cluster.node(2), 10);
            cluster.awaitGenerationAbove(0, 0);
            cluster.awaitGenerationAbove(1, 0);
            cluster.backUp(0);
            cluster.backUp(1);
            for (int round = 0; round < 2; round++) {
                List<Long> before = List.of(
                        cluster.catalog().generationOf(0).join(),
                        cluster.catalog().generationOf(1).join());
                append(writer, 10);
                cluster.awaitGenerationAbove(0, before.get(0));
                cluster.awaitGenerationAbove(1, before.get(1));
            }
            cluster.stop(0, 1, 2);
            for (int node : List.of(0, 1)) {
                cluster.rollBack(node);
                if (empty) {
                    cluster.wipe(node);
                }
            }

            for (int start = 0; start < 2; start++) {
                cluster.start(0, 1);
                Thread.sleep(1_000);
                assertThatThrownBy(cluster.node(0).seal(writer.id())::join)
                        .hasMessageContainingAll("node 1 has an empty or old disk", "node 2 does not answer");
                cluster.stop(0, 1);
            }
            cluster.startAll().awaitComplete();
            cluster.stopAllBut(0);
            assertHolds(cluster.node(0).seal(writer.id()).join(), 30);
        }
    }

    @Test
    void aStartWithoutAnyVolumeChangesNothing() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            long ledgerId = write(cluster.node(0), 10).id();
            cluster.stop(0, 1, 2);

            try (var _ = cluster.unmount(0);
                    var _ = cluster.unmount(1);
                    var _ = cluster.unmount(2)) {
                cluster.startAll();
                assertThatThrownBy(cluster.node(0).seal(ledgerId)::join).hasMessageContaining("Put back the disks");
                assertThat(cluster.node(0)
                                .create(Samples.OWNER)
                                .handle((_, failure) -> failure)
                                .join())
                        .as("the failure to create a ledger on stand-ins alone")
                        .hasMessageContaining("node 0 has an empty or old disk");
                assertThat(cluster.node(0).copies()).isEqualTo(Copies.REPAIRING);
                cluster.stop(0, 1, 2);
            }

            cluster.startAll().awaitComplete();
            assertHolds(cluster.node(0).seal(ledgerId).join(), 10);
        }
    }

    @Test
    void aReadThatFindsOnlyEmptyDisksNamesThemAndTheRemedy() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            long ledgerId = cluster.writeAndClose(10);
            cluster.stop(0, 1, 2);
            for (int node = 0; node < 3; node++) {
                cluster.wipe(node);
            }
            cluster.startAll();

            Ledgers.Reader reader = cluster.node(0).seal(ledgerId).join();

            TestCluster.await(
                    "a failure that names the disks",
                    () -> reader.read(0, 10)
                            .handle((_, failure) -> String.valueOf(failure))
                            .join()
                            .matches(".*nodes \\[0, 1, 2].*empty or old disks.*put back.*"));
        }
    }

    @Test
    void oneEmptyDiskOfTwoIsRefilled() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 2).startAll()) {
            long ledgerId = write(cluster.node(0), 10).id();
            cluster.stop(0, 1);
            cluster.wipe(1);

            cluster.startAll().awaitComplete();
            cluster.stop(0);
            assertHolds(cluster.node(1).seal(ledgerId).join(), 10);
        }
    }

    @Test
    void oneUnreadableCopyOfTwoDoesNotBlockTheSeal() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 2).startAll()) {
            long ledgerId = write(cluster.node(0), 10).id();
            cluster.stop(0, 1);

            try (var _ = cluster.makeUnreadable(cluster.fileOf(1, ledgerId))) {
                cluster.startAll();
                assertHolds(cluster.awaitSeal(0, ledgerId), 10);
            }
        }
    }

    @Test
    void aSingleNodeDoesNotStartWithoutItsLedgers() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            long ledgerId = cluster.writeAndClose(10);
            cluster.stop(0);

            try (var _ = cluster.unmount(0)) {
                for (int start = 0; start < 2; start++) {
                    assertThatThrownBy(() -> cluster.open(0).close()).hasMessageContaining("Is its volume mounted?");
                }
            }

            cluster.startAll().awaitComplete();
            assertHolds(cluster.node(0).seal(ledgerId).join(), 10);
        }
    }

    @Test
    void aStoreDoesNotStartUnderAnOldCatalogAndDeletesNothing() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            cluster.writeAndClose(10);
            cluster.stop(0);
            AutoCloseable rollBack = cluster.backUpZooKeeper();
            cluster.start(0);
            // The store has noted one generation for certain once the catalog has the next.
            for (int raised = 0; raised < 2; raised++) {
                long before = Futures.awaitZooKeeper(() -> cluster.catalog().generationOf(0));
                Ledgers.Writer writer = write(cluster.node(0), 0);
                TestCluster.await("a new generation", () -> {
                    append(writer, 1);
                    return cluster.catalog().generationOf(0).join() > before;
                });
            }
            cluster.stop(0);
            rollBack.close();

            List<Path> files = cluster.files(0);
            assertThatThrownBy(() -> cluster.open(0).close()).hasMessageContaining("metadata is older");
            assertThat(cluster.files(0)).isEqualTo(files);
        }
    }

    @Test
    void twoStoresFromBeforeTheUpgradeDoNotPassForCurrent() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            long ledgerId = write(cluster.node(2), 9).id();
            cluster.awaitGenerationAbove(0, 0);
            cluster.awaitGenerationAbove(1, 0);
            cluster.stop(0, 1, 2);
            for (int node : List.of(0, 1)) {
                cluster.shorten(node, ledgerId, 0.3);
                removeMarks(cluster, node);
            }

            cluster.start(0, 1);
            Thread.sleep(1_000);
            assertThatThrownBy(cluster.node(0).seal(ledgerId)::join)
                    .hasMessageContaining("node 1 has an empty or old disk");

            cluster.start(2);
            assertHolds(cluster.awaitSeal(0, ledgerId), 9);
        }
    }

    @Test
    void disksThatComeBackDoNotCutShortALedgerThatMovedToTheirStandIns() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 5).startAll()) {
            cluster.node(0).avoidSlow(Set.of(3, 4));
            Ledgers.Writer writer = write(cluster.node(0), 10);

            cluster.node(0).avoidSlow(Set.of(1, 2));
            TestCluster.await(
                    "the ledger has moved",
                    () -> Set.copyOf(cluster.holders(append(writer, 1).id())).equals(Set.of(0, 3, 4)));
            int entries = append(writer, 10).size();
            cluster.stop(0, 3, 4);
            // A stand-in leaves the generation alone until it is refilled, so the disks that come back pass for
            // current.
            for (int node : List.of(3, 4)) {
                for (Path file : cluster.files(node)) {
                    if (file.toString().endsWith(".journal") || file.equals(cluster.fileOf(node, writer.id()))) {
                        Files.delete(file);
                    }
                }
            }

            cluster.start(3, 4);
            Thread.sleep(1_000);
            assertThatThrownBy(cluster.node(3).seal(writer.id())::join).hasMessageContaining("node 0 does not answer");

            cluster.start(0);
            assertHolds(cluster.awaitSeal(3, writer.id()), entries);
        }
    }

    @Test
    void aLedgerOnStandInsThatWereRefilledWaitsForOneOfThem() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            long earlier = cluster.writeAndClose(10);
            for (int node = 0; node < 3; node++) {
                cluster.stop(node);
                cluster.backUp(node);
                cluster.wipe(node);
                cluster.start(node);
                cluster.awaitComplete();
            }
            long later = write(cluster.node(0), 10).id();
            cluster.stop(0, 1, 2);
            AutoCloseable standIn = cluster.unmount(2);
            for (int node = 0; node < 3; node++) {
                cluster.rollBack(node);
            }

            cluster.startAll();
            assertThatThrownBy(cluster.node(0).seal(later)::join).hasMessageContaining("Put back the disks");
            cluster.stop(2);
            standIn.close();
            cluster.start(2);

            cluster.awaitComplete();
            cluster.stopAllBut(0);
            assertHolds(cluster.node(0).seal(earlier).join(), 10);
            assertHolds(cluster.node(0).seal(later).join(), 10);
        }
    }

    @Test
    void ledgersThatWereSwappedBetweenTwoNodesAreRefused() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            cluster.stop(0, 1);
            cluster.wipe(0);
            Files.move(cluster.dataDir(1), cluster.dataDir(0));

            assertThatThrownBy(() -> cluster.open(0).close()).hasMessageContaining("are those of node 1");
        }
    }

    @Test
    void ledgersThatWereSwappedAtTheUpgradeAreRefusedAndServeOnceTheyAreBack() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 4).startAll()) {
            cluster.node(2).avoidSlow(Set.of(1));
            long without1 = write(cluster.node(2), 10).id();
            // An idle writer leaves a slow node too, so each ledger has a writer of its own.
            cluster.node(3).avoidSlow(Set.of(0));
            long without0 = write(cluster.node(3), 10).id();
            assertThat(cluster.holders(without1)).containsOnly(0, 2, 3);
            assertThat(cluster.holders(without0)).containsOnly(1, 2, 3);
            // Once the catalog has a generation, stores without marks are behind, and could not seal these.
            cluster.awaitSeal(2, without1);
            cluster.awaitSeal(3, without0);
            cluster.stop(0, 1, 2, 3);
            for (int node = 0; node < 4; node++) {
                removeMarks(cluster, node);
            }

            swapDisks(cluster, 0, 1);
            assertThatThrownBy(() -> cluster.open(0).close()).hasMessageContaining("Give this node its own");
            assertThatThrownBy(() -> cluster.open(1).close()).hasMessageContaining("Give this node its own");
            swapDisks(cluster, 0, 1);

            cluster.startAll().awaitComplete();
            cluster.stop(2, 3);
            assertHolds(cluster.node(0).seal(without1).join(), 10);
            assertHolds(cluster.node(0).seal(without0).join(), 10);
        }
    }

    /** Stores that name no node may be taken by the wrong one, if they have no ledger that is not its. */
    @Test
    void storesThatWereSwappedAtTheUpgradeAndAreTakenLoseNothing() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 7).startAll()) {
            long onFirstThree = writeOn(cluster, 6, Set.of(0, 1, 2));
            for (int node = 0; node < 3; node++) {
                writeOn(cluster, node, Set.of(node, node + 3, 6));
            }
            cluster.stopAsEarlierRelease();
            for (int node = 0; node < 6; node++) {
                removeMarks(cluster, node);
            }
            for (int node = 0; node < 3; node++) {
                swapDisks(cluster, node, node + 3);
            }

            cluster.startAll();

            assertHolds(cluster.awaitSeal(0, onFirstThree), 10);
            cluster.awaitComplete();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneOfTwoNodesReplacesAStoreOrAFileThatNeverOpens(boolean wholeStore) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 2).startAll()) {
            long closed = cluster.writeAndClose(10);
            long open = write(cluster.node(0), 10).id();
            cluster.stop(1);
            if (wholeStore) {
                Files.createDirectory(cluster.dataDir(1).resolve("ledgers/store-2/99.journal"));
            } else {
                var _ = cluster.makeUnreadable(cluster.fileOf(1, closed));
            }

            cluster.start(1);
            cluster.awaitComplete();

            cluster.stop(0);
            assertHolds(cluster.node(1).seal(closed).join(), 10);
            assertHolds(cluster.node(1).seal(open).join(), 10);
        }
    }

    private static long writeOn(TestCluster cluster, int writer, Set<Integer> holders) {
        cluster.node(writer).avoidSlow(Sets.difference(Set.of(0, 1, 2, 3, 4, 5, 6), holders));
        long ledgerId = write(cluster.node(writer), 10).id();
        assertThat(cluster.holders(ledgerId)).containsExactlyInAnyOrderElementsOf(holders);
        return ledgerId;
    }

    /** Leaves a store as 0.3.0 would have. */
    private static void removeMarks(TestCluster cluster, int node) throws IOException {
        for (Path file : cluster.files(node)) {
            if (file.getFileName().toString().matches("(generation|node).*")) {
                Files.delete(file);
            }
        }
    }

    private void swapDisks(TestCluster cluster, int one, int other) throws IOException {
        Path aside = Files.move(cluster.dataDir(one), root.resolve("aside"));
        Files.move(cluster.dataDir(other), cluster.dataDir(one));
        Files.move(aside, cluster.dataDir(other));
    }
}
