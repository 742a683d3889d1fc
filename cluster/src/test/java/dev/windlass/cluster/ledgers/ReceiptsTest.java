package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.append;
import static dev.windlass.cluster.ledgers.Samples.assertHolds;
import static dev.windlass.cluster.ledgers.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.MoreCollectors;
import dev.windlass.engine.platform.LedgerSealed;
import dev.windlass.engine.platform.Ledgers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.versioning.Versioned;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fourth node knows how far each ledger has been confirmed, and its failure stops nothing. */
class ReceiptsTest {
    private static final String KEPT = "the entries that the seal has kept";

    @TempDir
    private Path root;

    /**
     * The notary must keep the receipt either way: if it is killed it finds it in its journal, and if it is stopped, in its file of
     * known ends.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoWholeDisksThatAreAMomentOldDoNotOutvoteAThirdThatStaysAway(boolean isKilled) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 4).givingUpAfter(Duration.ZERO)) {
            cluster.start(0, 1, 2);
            if (isKilled) {
                cluster.spawn(3);
            } else {
                cluster.start(3);
            }
            long ledgerId = confirmWhatTwoDisksThenLose(cluster, withNotary(cluster, 3));
            if (isKilled) {
                cluster.kill(3);
            } else {
                cluster.stop(3);
            }

            cluster.start(3);
            cluster.start(0, 1);
            assertThatThrownBy(cluster.node(0).seal(ledgerId)::join)
                    .hasMessageContainingAll("node 1 has an empty or old disk", "node 2 does not answer");
            cluster.start(2);

            assertHolds(cluster.awaitSeal(0, ledgerId), 12);
        }
    }

    /** Without a fourth node there is no receipt, and only the third copy can tell what the two disks have lost. */
    @Test
    void norDoTheyInAClusterOfThree() throws Exception {
        try (TestCluster cluster =
                new TestCluster(root, 3).givingUpAfter(Duration.ZERO).startAll()) {
            long ledgerId = confirmWhatTwoDisksThenLose(cluster, write(cluster.node(0), 11));

            cluster.start(0, 1);
            cluster.node(0).seal(ledgerId).exceptionally(_ -> null).join();
            cluster.start(2);

            assertThat(cluster.awaitSeal(0, ledgerId).size()).as(KEPT).isEqualTo(12);
        }
    }

    /** Each ledger's file on node 2 ends somewhere else, and the first is gone. */
    @Test
    void besideANotaryTwoCopiesThatHaveRestartedSealWithoutTheThird() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 4).startAll()) {
            List<Long> ledgers =
                    Stream.generate(() -> withNotary(cluster, 3).id()).limit(12).toList();
            cluster.stop(0, 1, 2, 3);
            for (int index = 0; index < ledgers.size(); index++) {
                cluster.shorten(2, ledgers.get(index), (double) index / ledgers.size());
            }

            cluster.start(1, 2, 3);

            for (long ledgerId : ledgers) {
                assertHolds(cluster.awaitSeal(2, ledgerId), 11);
            }
        }
    }

    @Test
    void aReceiptThatASealHasSeenOutlastsItsNotary() throws Exception {
        try (TestCluster cluster =
                new TestCluster(root, 4).givingUpAfter(Duration.ZERO).startAll()) {
            long ledgerId = confirmWhatTwoDisksThenLose(cluster, withNotary(cluster, 3));
            cluster.start(0, 1);
            assertThatThrownBy(cluster.node(0).seal(ledgerId)::join).hasMessageContaining("old disk");

            cluster.stop(3);
            assertThatThrownBy(cluster.node(1).seal(ledgerId)::join).hasMessageContaining("old disk");
            cluster.start(2);

            assertHolds(cluster.awaitSeal(0, ledgerId), 12);
        }
    }

    /** The notary starts last, as after a power cut. All three copies have restarted, so none of them is a witness. */
    @Test
    void copiesThatHaveAllRestartedWaitForTheNotary() throws Exception {
        try (TestCluster cluster =
                new TestCluster(root, 4).givingUpAfter(Duration.ofMinutes(10)).startAll()) {
            long ledgerId = withNotary(cluster, 3).id();
            cluster.stop(3, 0, 1, 2);
            cluster.start(0, 1, 2);
            cluster.announceDown(3);

            assertThatThrownBy(cluster.node(0).seal(ledgerId)::join).hasMessageContaining("node 3 does not answer");
            cluster.start(3);
            cluster.announceDown();

            assertHolds(cluster.awaitSeal(0, ledgerId), 11);
        }
    }

    @Test
    void aNotaryThatCountsAsSlowIsStillHeard() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 4).givingUpAfter(Duration.ofMinutes(10))) {
            cluster.start(0, 1, 2);
            cluster.spawn(3);
            long ledgerId = append(withNotary(cluster, 3), 1).id();
            for (int node = 0; node < 3; node++) {
                cluster.forgetLastEntryWhileRunning(node, ledgerId);
            }
            cluster.node(1).avoidSlow(Set.of(3));

            assertThatThrownBy(cluster.node(1).seal(ledgerId)::join).hasMessageContaining("Put back the disks");
        }
    }

    /** The entry's receipt is in the ledger's record, since the writer named its notary after that entry. */
    @Test
    void aLossOfWhatTheRecordVouchesForStopsTheSealUntilTheOperatorGivesItUp() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 4).startAll()) {
            long ledgerId = cluster.writeOn(11, 0, 1, 2).id();
            TestCluster.await(
                    "the record names a notary",
                    () -> LedgerRecords.notary(cluster.record(ledgerId)).isPresent());
            for (int node = 0; node < 3; node++) {
                cluster.forgetLastEntryWhileRunning(node, ledgerId);
            }
            Path word = cluster.dataDir(0).resolve("ledgers/give-up-end-of-" + ledgerId);

            assertThatThrownBy(cluster.node(0).seal(ledgerId)::join).hasMessageContaining(word.toString());
            Files.createFile(word);

            assertHolds(cluster.awaitSeal(0, ledgerId), 10);
        }
    }

    @Test
    void aLossOnAllThreeCopiesStopsTheSealUntilTheReceiptIsDeleted() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 4).startAll()) {
            long ledgerId = append(withNotary(cluster, 3), 1).id();
            for (int node = 0; node < 3; node++) {
                cluster.forgetLastEntryWhileRunning(node, ledgerId);
            }

            assertThatThrownBy(cluster.node(0).seal(ledgerId)::join).hasMessageContaining("Put back the disks");

            cluster.stop(3);
            Files.delete(endsOf(cluster, 3));
            cluster.start(3);
            assertHolds(cluster.awaitSeal(0, ledgerId), 11);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appendsAndSealsGoOnWhileTheNotaryIsPausedOrKilled(boolean isKilled) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 5)) {
            cluster.spawn(3);
            cluster.start(0, 1, 2, 4);
            Ledgers.Writer busy = withNotary(cluster, 3);
            Ledgers.Writer abandoned = append(withNotary(cluster, 3), 1);

            if (isKilled) {
                cluster.kill(3);
            } else {
                cluster.pause(3);
            }

            assertHolds(cluster.node(1).seal(abandoned.id()).join(), 12);
            append(busy, 10);
            assertThat(LedgerRecords.notary(cluster.record(busy.id()))).contains(4);
            busy.close();
            assertHolds(cluster.awaitSeal(1, busy.id()), 21);
        }
    }

    /**
     * The one surviving copy looks like a disk that was put back from a snapshot. But the last entry has no receipt, so the ledger
     * may end before it.
     */
    @Test
    void oneWitnessStillSealsBeforeAnEntryThatOnlyTwoDeadCopiesGot() throws Exception {
        try (TestCluster cluster =
                new TestCluster(root, 5).givingUpAfter(Duration.ofMinutes(10)).startAll()) {
            long ledgerId = append(withNotary(cluster, 3), 1).id();
            cluster.storeOnlyOn(1, ledgerId, 12);
            cluster.storeOnlyOn(2, ledgerId, 12);
            cluster.stop(1, 2);

            assertHolds(cluster.awaitSeal(4, ledgerId), 12);
        }
    }

    @Test
    void aNotaryThatIsGivenACopyIsReplaced() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 4).startAll()) {
            Ledgers.Writer writer = withNotary(cluster, 3);

            cluster.node(0).avoidSlow(Set.of(2));
            TestCluster.await(
                    "the ledger has moved", () -> cluster.holders(writer.id()).contains(3));
            cluster.node(0).avoidSlow(Set.of());

            TestCluster.await(
                    "the node that was left is the notary",
                    () -> LedgerRecords.notary(cluster.record(append(writer, 1).id()))
                            .filter(node -> node == 2)
                            .isPresent());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void anIdleLedgerGetsANotaryOnceAFourthNodeIsWell(int entries) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 4).startAll()) {
            cluster.announceDown(3);
            long ledgerId = write(cluster.node(0), entries).id();
            cluster.awaitComplete();
            assertThat(LedgerRecords.notary(cluster.record(ledgerId))).isEmpty();

            cluster.announceDown();
            cluster.awaitComplete();

            assertThat(LedgerRecords.notary(cluster.record(ledgerId))).contains(3);
            cluster.stop(2, 0, 1, 3);
            cluster.start(0, 1, 3);
            assertHolds(cluster.awaitSeal(0, ledgerId), entries);
        }
    }

    @Test
    void receiptsNeedNoVoters() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 5).startAll()) {
            Ledgers.Writer writer = write(cluster.node(0), 10);
            int notary = LedgerRecords.notary(cluster.record(writer.id())).orElseThrow();
            assertThat(cluster.holders(writer.id())).doesNotContain(notary);

            cluster.stopZooKeeper();
            append(writer, 10);
            cluster.startZooKeeper();

            assertThat(cluster.storeOf(notary).ends().lastEntryOf(writer.id())).isEqualTo(20);
        }
    }

    /** The copies have the entry when the ledger is sealed, but one of them may lose it afterwards, so the writer must not confirm it. */
    @Test
    void anEntryIsNotConfirmedIfItsReceiptComesAfterASealHasAsked() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 4).startAll()) {
            Ledgers.Writer sealed = withNotary(cluster, 3);
            Versioned<LedgerMetadata> open = cluster.catalog().read(sealed.id()).join();
            LedgerMetadata beingSealed = LedgerMetadataBuilder.from(open.getValue())
                    .withInRecoveryState()
                    .build();
            cluster.catalog().update(beingSealed, open.getVersion(), Set.of()).join();
            var _ = cluster.storeOf(3).ends().fence(sealed.id());

            assertThatThrownBy(sealed.append(new byte[1])::join).hasCauseInstanceOf(LedgerSealed.class);
        }
    }

    @Test
    void theEndsOfClosedAndDeletedLedgersAreForgotten() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 4).startAll()) {
            long open = append(withNotary(cluster, 3), 1).id();
            long closed = append(withNotary(cluster, 3), 1).id();
            cluster.awaitSeal(0, closed);
            KnownEnds ends = cluster.storeOf(3).ends();

            for (int unknown = 0; unknown < StoreUpkeep.ENDS_AT_ONCE - 2; unknown++) {
                ends.note(Entries.FIRST_LEDGER_ID + unknown, 1);
            }

            TestCluster.await(
                    "only the open one is left", () -> ends.ledgerIds().equals(List.of(open)));
        }
    }

    @Test
    void aDamagedFileOfEndsDoesNotKeepTheStoreFromOpening() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            long ledgerId = write(cluster.node(0), 5).id();
            cluster.stop(0, 1, 2);
            for (int node = 0; node < 3; node++) {
                Path ends = endsOf(cluster, node);
                byte[] bytes = Files.readAllBytes(ends);
                bytes[Long.BYTES + 4] ^= 1;
                Files.write(ends, bytes);
            }

            assertHolds(cluster.startAll().awaitSeal(0, ledgerId), 5);
        }
    }

    @Test
    void theReceiptsThatComeDuringAWriteShareTheNext() {
        Queue<Runnable> bursts = new ArrayDeque<>();
        List<CompletableFuture<Void>> writes = new ArrayList<>();
        Receipts receipts = new Receipts(
                (_, _, _, _) -> {
                    writes.add(new CompletableFuture<>());
                    return writes.getLast();
                },
                bursts::add);
        CompletableFuture<Void> first = receipts.leave(3, 100, 1);
        bursts.remove().run();
        List<CompletableFuture<Void>> later = List.of(receipts.leave(3, 101, 1), receipts.leave(3, 102, 1));
        assertThat(bursts).isEmpty();

        writes.getFirst().completeExceptionally(new IllegalStateException("The first write fails"));
        bursts.remove().run();
        assertThat(first).isCompletedExceptionally();
        assertThat(later).noneMatch(CompletableFuture::isDone);
        writes.getLast().complete(null);

        assertThat(later).allMatch(receipt -> receipt.state() == CompletableFuture.State.SUCCESS);
        assertThat(writes).hasSize(2);
    }

    private static Path endsOf(TestCluster cluster, int node) {
        return cluster.files(node).stream()
                .filter(file -> file.toString().endsWith(".ends"))
                .collect(MoreCollectors.onlyElement());
    }

    /** Returns a ledger of eleven entries on nodes 0, 1 and 2, and checks that it has the given notary. */
    private static Ledgers.Writer withNotary(TestCluster cluster, int notary) {
        Ledgers.Writer writer = append(cluster.writeOn(10, 0, 1, 2), 1);
        assertThat(LedgerRecords.notary(cluster.record(writer.id()))).contains(notary);
        return writer;
    }

    /** Confirms one more entry, stops the three nodes with copies, and puts the disks of nodes 0 and 1 back to just before that entry. */
    private static long confirmWhatTwoDisksThenLose(TestCluster cluster, Ledgers.Writer writer) throws Exception {
        cluster.backUp(0);
        cluster.backUp(1);
        append(writer, 1);
        cluster.stop(0, 1, 2);
        for (int node : List.of(0, 1)) {
            cluster.rollBack(node);
            cluster.hideAge(node);
        }
        return writer.id();
    }
}
