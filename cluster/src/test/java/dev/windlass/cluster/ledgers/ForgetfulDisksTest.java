package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.append;
import static dev.windlass.cluster.ledgers.Samples.assertHolds;
import static dev.windlass.cluster.ledgers.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.platform.Ledgers;
import dev.windlass.engine.platform.Ledgers.Copies;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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
                        .isNotNull();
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
}
