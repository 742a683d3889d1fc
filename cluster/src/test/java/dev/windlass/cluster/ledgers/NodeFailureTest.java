package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.append;
import static dev.windlass.cluster.ledgers.Samples.assertHolds;
import static dev.windlass.cluster.ledgers.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.cluster.DirectBuffers;
import dev.windlass.engine.platform.LedgerSealed;
import dev.windlass.engine.platform.Ledgers;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.BKException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that are killed, paused or gone for good, and a ZooKeeper that goes away. */
class NodeFailureTest {
    @TempDir
    Path root;

    @Test
    void appendsAndSealsGoOnWhileABookieIsPausedOrKilled() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 5)) {
            cluster.spawn(3, 4);
            cluster.start(0, 1, 2);
            cluster.node(0).avoid(Set.of(1, 2));
            Ledgers.Writer writer = write(cluster.node(0), 20);
            Ledgers.Writer abandoned = write(cluster.node(0), 20);
            assertThat(cluster.holders(writer.id())).containsExactlyInAnyOrder(0, 3, 4);
            cluster.node(0).avoid(Set.of());

            cluster.pause(3);
            assertHolds(cluster.node(1).seal(abandoned.id()).join(), 20);
            append(writer, 20);
            assertThat(cluster.holders(writer.id())).doesNotContain(3);

            cluster.kill(4);
            append(writer, 20);
            assertThat(cluster.holders(writer.id())).containsExactlyInAnyOrder(0, 1, 2);
            assertHolds(cluster.node(2).seal(writer.id()).join(), 60);
            assertThat(cluster.temporaryDirectory()).isEmptyDirectory();
        }
    }

    @Test
    void aWriterThatLearnsOfASealFromTheCatalogFailsAsSealed() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 6).startAll()) {
            cluster.node(0).avoidSlow(Set.of(0, 1, 2));
            Ledgers.Writer writer = write(cluster.node(0), 5);
            cluster.node(0).avoidSlow(Set.of());
            assertThat(cluster.holders(writer.id())).containsOnly(3, 4, 5);
            cluster.awaitSeal(1, writer.id());
            cluster.stop(3, 4, 5);

            assertThatThrownBy(writer.append(new byte[1])::join).hasCauseInstanceOf(LedgerSealed.class);
        }
    }

    @Test
    void appendsThatMeetAFailureHoldNoMemory() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 4)) {
            cluster.spawn(2, 3);
            cluster.start(0, 1);
            cluster.node(0).avoid(Set.of(3));
            Ledgers.Writer moved = write(cluster.node(0), 0);
            cluster.node(0).avoid(Set.of());
            long before = DirectBuffers.POOL.pinnedDirectMemory();

            cluster.pause(2);
            appendMegabytes(moved).join();
            cluster.kill(2);
            cluster.pause(3);
            CompletableFuture<Void> stuck = appendMegabytes(moved);
            cluster.kill(3);
            assertThatThrownBy(stuck::join).hasCauseInstanceOf(BKException.class);

            TestCluster.await(
                    "the entries are freed", () -> DirectBuffers.POOL.pinnedDirectMemory() - before < 1 << 20);
        }
    }

    @Test
    void withNoSpareBookieAPausedOneIsWaitedFor() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3)) {
            cluster.spawn(2);
            cluster.start(0, 1);
            Ledgers.Writer writer = write(cluster.node(0), 5);

            cluster.pause(2);
            var append = writer.append(Samples.entry(writer.id(), 5));
            Thread.sleep(2_000);
            assertThat(append).as("two copies are not enough").isNotDone();
            cluster.resume(2);

            append.join();
            assertHolds(writer, 6);
        }
    }

    @Test
    void confirmedEntriesSurviveKillingTheBookiesInTheMiddleOfWrites() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 4)) {
            cluster.spawn(0, 1, 2);
            cluster.start(3);
            cluster.setFull(3, true);
            Ledgers.Writer writer = append(cluster.awaitCreate(3), 30);
            var last = writer.append(Samples.entry(writer.id(), 30));
            for (int index = 31; index < 2_000; index++) {
                last = writer.append(Samples.entry(writer.id(), index));
            }
            TestCluster.await("some entries are confirmed", () -> writer.size() > 100);
            cluster.kill(0, 1, 2);
            last.exceptionally(_ -> null).join();
            int confirmed = writer.size();

            cluster.setFull(3, false);
            cluster.start(0, 1, 2);
            Ledgers.Reader reader = cluster.node(0).seal(writer.id()).join();
            assertThat(reader.size()).isGreaterThanOrEqualTo(confirmed);
            assertHolds(reader, reader.size());
            cluster.awaitComplete();
        }
    }

    @Test
    void anEntryThatACrashToreOnTwoNodesDoesNotBlockSealing() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            long ledgerId = write(cluster.node(0), 5).id();
            cluster.stop(0, 1, 2);
            for (int node : new int[] {0, 1}) {
                appendTornEntry(cluster.fileOf(node, ledgerId), ledgerId, Entries.FIRST_ENTRY_ID + 5);
            }

            cluster.startAll();
            assertHolds(cluster.node(2).seal(ledgerId).join(), 5);
        }
    }

    @Test
    void theCopiesOfANodeThatStaysAwayAreMadeAgainAlsoInOpenLedgers() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 4).startAll()) {
            cluster.node(0).avoid(Set.of(3));
            Ledgers.Writer closed = write(cluster.node(0), 30);
            Ledgers.Writer idle = write(cluster.node(0), 30);
            Ledgers.Writer busy = write(cluster.node(0), 15);
            Ledgers.Reader openedBefore = cluster.node(3).seal(closed.id()).join();
            cluster.node(0).avoid(Set.of());

            cluster.stop(2);
            append(busy, 10);
            List.of(0, 1, 3).forEach(node -> cluster.node(node).avoid(Set.of(2)));
            for (Ledgers.Writer ledger : List.of(closed, idle, busy)) {
                TestCluster.await(
                        "node 2 holds nothing",
                        () -> cluster.record(ledger.id()).getAllEnsembles().values().stream()
                                .noneMatch(ensemble -> ensemble.contains(Peers.bookieOf(2))));
            }
            cluster.awaitComplete();
            append(busy, 5);
            cluster.node(1).seal(busy.id()).join();

            cluster.awaitComplete();
            cluster.stopAllBut(3);
            assertHolds(openedBefore, 30);
            assertHolds(cluster.node(3).seal(idle.id()).join(), 30);
            assertHolds(cluster.node(3).seal(busy.id()).join(), 30);
        }
    }

    @Test
    void theStoreOutlivesZooKeepersOutageAndItsSessions() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            Ledgers.Writer writer = write(cluster.node(0), 10);

            cluster.stopZooKeeper();
            append(writer, 10);
            assertThatThrownBy(cluster.node(1).create(Samples.OWNER)::join).hasCauseInstanceOf(BKException.class);
            cluster.startZooKeeper();
            assertHolds(append(cluster.awaitCreate(1), 10), 10);

            cluster.expireSessions();
            assertHolds(append(cluster.awaitCreate(2), 10), 10);
            assertHolds(cluster.node(1).seal(writer.id()).join(), 20);
            cluster.awaitComplete();
        }
    }

    @Test
    void deletingLedgersFreesTheirDiskSpaceAndMetadata() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            // An owner's list stays when it is empty.
            cluster.node(0).delete(write(cluster.node(0), 0).id()).join();
            int znodesWhenEmpty = cluster.znodes();
            Ledgers.Writer kept = cluster.node(0).create(Samples.OWNER).join();
            List<Long> deleted = new ArrayList<>();
            // About 60 MB, of which 4 are kept.
            for (int round = 0; round < 20; round++) {
                append(kept, 10);
                deleted.add(write(cluster.node(1), 300).id());
            }
            assertThat(bytesOf(cluster.files(2))).isGreaterThan(40L << 20);
            deleted.forEach(ledgerId -> cluster.node(2).delete(ledgerId).join());

            TestCluster.await("space is freed", () -> bytesOf(cluster.files(2)) < 20L << 20);
            assertHolds(kept, 200);
            cluster.node(0).delete(kept.id()).join();
            assertThat(cluster.znodes()).isEqualTo(znodesWhenEmpty);
        }
    }

    private static CompletableFuture<Void> appendMegabytes(Ledgers.Writer writer) {
        return Stream.generate(() -> writer.append(new byte[Ledgers.MAX_ENTRY_BYTES]))
                .limit(30)
                .toList()
                .getLast();
    }

    /** Adds an entry of which only the start was written. */
    private static void appendTornEntry(Path file, long ledgerId, long entryId) throws IOException {
        ByteBuf entry = Samples.stored(ledgerId, entryId, 1_000);
        ByteBuffer torn = ByteBuffer.allocate(4_096)
                .put(Records.prefix(Files.size(file), entry))
                .put(entry.nioBuffer(0, 100));
        Files.write(file, torn.array(), StandardOpenOption.APPEND);
    }

    private static long bytesOf(List<Path> files) {
        return files.stream().mapToLong(file -> file.toFile().length()).sum();
    }
}
