package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.append;
import static dev.windlass.cluster.ledgers.Samples.assertHolds;
import static dev.windlass.cluster.ledgers.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.platform.Ledgers;
import dev.windlass.engine.platform.Ledgers.Copies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Empty, old, damaged and full disks. With three nodes, every node has a copy of every ledger. */
class BadDiskTest {
    private TestCluster cluster;

    enum Damage {
        EMPTIED(_ -> new byte[0]),
        TRUNCATED(bytes -> Arrays.copyOf(bytes, bytes.length / 2)),
        BITS_FLIPPED(Damage::flipBits);

        @SuppressWarnings("ImmutableEnumChecker")
        private final UnaryOperator<byte[]> change;

        Damage(UnaryOperator<byte[]> change) {
            this.change = change;
        }

        void applyTo(Path file) throws IOException {
            Files.write(file, change.apply(Files.readAllBytes(file)));
        }

        private static byte[] flipBits(byte[] bytes) {
            SplittableRandom random = new SplittableRandom(1);
            for (int flips = 0; flips < Math.min(bytes.length, 20); flips++) {
                bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
            }
            return bytes;
        }
    }

    /** A part of a record, and where one of its bytes is, counted from the ledger's id. */
    enum Part {
        CHECKSUM_OF_HEAD(-8),
        HIGH_BYTE_OF_LENGTH(-4),
        LOW_BYTE_OF_LENGTH(-1),
        LEDGER_ID(7),
        ENTRY_ID(15),
        CHECKSUM(32);

        private final int offset;

        Part(int offset) {
            this.offset = offset;
        }
    }

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        cluster = new TestCluster(root, 3).startAll();
    }

    @AfterEach
    void stop() throws Exception {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldOrEmptyDiskCutsNoLedgerShortWhileAnotherNodeIsDown(boolean empty) throws Exception {
        cluster.stop(2);
        cluster.backUp(2);
        cluster.start(2);
        List<Long> ledgers =
                Stream.generate(() -> write(cluster.node(0), 12).id()).limit(40).toList();
        cluster.stop(0, 1, 2);
        if (empty) {
            cluster.wipe(2);
        } else {
            cluster.rollBack(2);
        }

        cluster.start(2);
        assertThatThrownBy(cluster.node(2).seal(ledgers.getFirst())::join).hasMessageContaining("cannot be sealed");
        assertThat(cluster.node(2).copies()).isEqualTo(Copies.REPAIRING);
        cluster.start(1);
        for (long ledgerId : ledgers) {
            CompletableFuture<Ledgers.Reader> sealed = cluster.node(2).seal(ledgerId);
            if (empty) {
                assertThatThrownBy(sealed::join)
                        .hasMessageContainingAll("node 2 has an empty or old disk", "node 0 does not answer");
            } else if (sealed.exceptionally(_ -> null).join() != null) {
                // A disk that is only a moment old does not know it, and may help to seal.
                assertHolds(sealed.join(), 12);
            }
        }
        cluster.start(0);
        ledgers.forEach(ledgerId -> assertHolds(cluster.node(2).seal(ledgerId).join(), 12));

        assertNodeTwoAloneHolds(ledgers, 12);
    }

    /** The bookie cannot see such a loss, and denies the entries. Each ledger's file ends somewhere else, and the first is gone. */
    @Test
    void aLostOrShortenedFileCutsNoLedgerShortWhileAnotherNodeIsDown() throws Exception {
        List<Long> ledgers =
                Stream.generate(() -> write(cluster.node(0), 9).id()).limit(12).toList();
        cluster.stop(0, 1, 2);
        for (int index = 0; index < ledgers.size(); index++) {
            cluster.shorten(2, ledgers.get(index), (double) index / ledgers.size());
        }

        cluster.start(2);
        assertThatThrownBy(cluster.node(2).seal(ledgers.getLast())::join).hasMessageContaining("cannot be sealed");
        cluster.start(1);
        for (long ledgerId : ledgers) {
            assertThatThrownBy(cluster.node(2).seal(ledgerId)::join).hasMessageContaining("node 0 does not answer");
        }
        cluster.start(0);
        for (long ledgerId : ledgers) {
            assertHolds(cluster.awaitSeal(2, ledgerId), 9);
        }

        assertNodeTwoAloneHolds(ledgers, 9);
    }

    @Test
    void aSealedLedgersWriterIsRefusedEvenIfEveryBookieHasForgottenTheSeal() throws Exception {
        Ledgers.Writer sealed = write(cluster.node(0), 5);
        Ledgers.Writer deleted = write(cluster.node(0), 5);
        cluster.node(1).seal(sealed.id()).join();
        cluster.node(1).delete(deleted.id()).join();

        // Two nodes lose their disks. The third has not fenced the deleted ledger at all.
        cluster.stop(1, 2);
        cluster.wipe(1);
        cluster.wipe(2);
        cluster.start(1, 2);

        assertThatThrownBy(sealed.append(new byte[1])::join).hasMessageContaining("Fenced");
        assertThatThrownBy(deleted.append(new byte[1])::join).hasMessageContaining("Fenced");
        assertHolds(cluster.node(1).seal(sealed.id()).join(), 5);
    }

    @ParameterizedTest
    @EnumSource
    void aStoreWhoseFilesAreAllDamagedIsRefilled(Damage damage) throws Exception {
        List<Long> ledgers = List.of(
                write(cluster.node(0), 60).id(), write(cluster.node(1), 60).id());
        cluster.stop(2);
        for (Path file : cluster.files(2)) {
            damage.applyTo(file);
        }
        cluster.start(2);

        assertNodeTwoAloneHolds(ledgers, 60);
        TestCluster.await(
                "the damaged store is gone",
                () -> Files.notExists(cluster.dataDir(2).resolve("ledgers/damaged")));
    }

    /** The repair leaves the damaged bytes in the file, and each later start meets them again. */
    @ParameterizedTest
    @EnumSource
    void aRepairedCopyStaysWhole(Part damaged) throws Exception {
        long ledgerId = cluster.writeAndClose(30);
        cluster.stop(2);
        cluster.flipBit(2, Samples.storedIds(ledgerId, 10), damaged.offset);
        cluster.start(2);
        cluster.awaitComplete();

        cluster.stop(0, 1, 2);
        cluster.start(2);

        assertHolds(cluster.node(2).seal(ledgerId).join(), 30);
    }

    /** If they denied the entry, they would outvote the only node that has it. */
    @ParameterizedTest
    @EnumSource(names = {"ENTRY_ID", "CHECKSUM"})
    void twoDamagedCopiesOfItsLastEntryDoNotCutALedgerShort(Part damaged) throws Exception {
        long ledgerId = write(cluster.node(0), 10).id();
        cluster.stop(0, 1, 2);
        for (int node : new int[] {0, 1}) {
            cluster.flipBit(node, Samples.storedIds(ledgerId, 10), damaged.offset);
        }

        cluster.start(0, 1);
        assertThatThrownBy(cluster.node(0).seal(ledgerId)::join).hasMessageContaining("cannot be sealed");
        cluster.start(2);

        cluster.awaitComplete();
        cluster.stopAllBut(0);
        assertHolds(cluster.node(0).seal(ledgerId).join(), 10);
    }

    @Test
    void aStoreThatNeverOpensIsRefilled() throws Exception {
        List<Long> ledgers = List.of(write(cluster.node(0), 60).id());
        cluster.stop(2);
        Files.createDirectory(cluster.dataDir(2).resolve("ledgers/store-2/9.journal"));

        cluster.start(2);

        assertNodeTwoAloneHolds(ledgers, 60);
        TestCluster.await(
                "the damaged store is gone",
                () -> Files.notExists(cluster.dataDir(2).resolve("ledgers/damaged")));
    }

    @ParameterizedTest
    @EnumSource
    void damagedEntriesAreNeverReturnedAndAreFetchedAgain(Damage damage) throws Exception {
        List<Long> ledgers = List.of(
                write(cluster.node(0), 60).id(), write(cluster.node(1), 60).id());
        cluster.stop(2);
        cluster.start(2);
        cluster.awaitComplete();

        // The node is running, and reads from its own bookie first.
        List<Path> ledgerFiles = cluster.ledgerFiles(2);
        assertThat(ledgerFiles).isNotEmpty();
        for (Path file : ledgerFiles) {
            damage.applyTo(file);
        }
        ledgers.forEach(ledgerId -> assertHolds(cluster.node(2).seal(ledgerId).join(), 60));

        assertNodeTwoAloneHolds(ledgers, 60);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damageToAnOpenLedgerThatNobodyReadsIsFoundAndRepaired(boolean deleted) throws Exception {
        cluster.awaitComplete();
        long ledgerId = write(cluster.node(0), 10).id();
        if (deleted) {
            Files.delete(cluster.fileOf(2, ledgerId));
        } else {
            cluster.flipBit(2, Samples.storedIds(ledgerId, 5), 32);
        }

        TestCluster.await("the ledger is sealed", () -> cluster.record(ledgerId).isClosed());

        assertNodeTwoAloneHolds(List.of(ledgerId), 10);
    }

    @Test
    void aLedgerWhoseFileNeverOpensIsRepairedInANewStore() throws Exception {
        long ledgerId = cluster.writeAndClose(10);
        cluster.stop(2);
        var _ = cluster.makeUnreadable(cluster.fileOf(2, ledgerId));

        cluster.start(2);

        assertNodeTwoAloneHolds(List.of(ledgerId), 10);
    }

    /** A start of the bookie would seal the open ledger. */
    @Test
    void whatCannotBeDeletedLeavesTheBookieAndOtherDeletionsAlone() throws Exception {
        List<Long> garbage = new ArrayList<>();
        for (int count = 0; count < 6; count++) {
            garbage.add(cluster.writeAndClose(1));
        }
        cluster.awaitComplete();
        Ledgers.Writer writer = write(cluster.node(0), 5);
        List<Long> stuck = garbage.subList(0, 5);
        stuck.forEach(ledgerId -> cluster.node(0).delete(ledgerId).join());
        for (long ledgerId : stuck) {
            Files.deleteIfExists(cluster.fileOf(2, ledgerId));
            Files.createDirectories(cluster.fileOf(2, ledgerId).resolve("within"));
        }

        cluster.node(0).delete(garbage.getLast()).join();
        TestCluster.await("its file is gone", () -> Files.notExists(cluster.fileOf(2, garbage.getLast())));
        try (var _ = cluster.makeUndeletable(cluster.dataDir(2).resolve("ledgers/damaged"))) {
            Thread.sleep(3_000);
            assertHolds(append(writer, 5), 10);
        }
    }

    @Test
    void aFullDiskRefusesWritesButServesReadsAndCarriesOnOnceThereIsRoom() throws Exception {
        Ledgers.Writer writer = write(cluster.node(0), 10);
        Ledgers.Writer idle = write(cluster.node(0), 10);
        cluster.setFull(1, true);

        assertThat(cluster.node(1).copies()).isEqualTo(Copies.DISK_FULL);
        assertThatThrownBy(writer.append(new byte[1])::join).hasMessageContaining("NotEnoughBookies");
        assertThatThrownBy(cluster.node(2).create(Samples.OWNER)::join).hasMessageContaining("NotEnoughBookies");
        cluster.setFull(0, true);
        cluster.setFull(2, true);
        assertHolds(cluster.node(1).seal(idle.id()).join(), 10);

        List.of(0, 1, 2).forEach(node -> cluster.setFull(node, false));
        assertHolds(append(cluster.awaitCreate(0), 10), 10);
        cluster.awaitComplete();
    }

    @Test
    void aStoreThatTheCatalogDoesNotDescribeIsRefusedAndLeftAlone(@TempDir Path otherRoot) throws Exception {
        write(cluster.node(0), 10);
        cluster.stop(2);
        try (TestCluster other = new TestCluster(otherRoot, 3)) {
            Files.move(cluster.dataDir(2), other.dataDir(2));
            List<Path> files = other.files(2);

            assertThatThrownBy(() -> other.open(2)).hasMessageContaining("not in this cluster's catalog");
            assertThat(other.files(2)).isEqualTo(files);
        }
    }

    @Test
    void aNewerStoreIsRefused() throws Exception {
        cluster.stop(2);
        Files.createDirectory(cluster.dataDir(2).resolve("ledgers/store-3"));

        assertThatThrownBy(() -> cluster.open(2)).hasMessageContaining("newer version");
    }

    /** Takes the node at its word that its copies are complete, and removes all others. */
    private void assertNodeTwoAloneHolds(List<Long> ledgers, int entries) throws Exception {
        cluster.awaitComplete();
        cluster.stopAllBut(2);
        ledgers.forEach(ledgerId -> assertHolds(cluster.node(2).seal(ledgerId).join(), entries));
    }
}
