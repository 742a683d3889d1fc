package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.append;
import static dev.windlass.cluster.ledgers.Samples.assertHolds;
import static dev.windlass.cluster.ledgers.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.platform.LedgerSealed;
import dev.windlass.engine.platform.Ledgers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The contract of {@link Ledgers}, on a cluster in which no node fails. */
class LedgersTest {
    private static TestCluster cluster;

    @BeforeAll
    static void start(@TempDir Path root) throws Exception {
        cluster = new TestCluster(root, 5).startAll();
    }

    @AfterAll
    static void stop() throws Exception {
        cluster.close();
    }

    @Test
    void aWriterAndAnyOtherNodeReadWhatWasConfirmed() {
        Ledgers.Writer writer = write(cluster.node(0), 5_000);
        assertHolds(writer, 5_000);
        writer.close();

        Ledgers.Reader reader = cluster.node(1).seal(writer.id()).join();
        assertHolds(reader, 5_000);
        assertThat(reader.read(7, 9).join())
                .containsExactly(Samples.entry(writer.id(), 7), Samples.entry(writer.id(), 8));
        assertThat(reader.read(9, 9).join()).isEmpty();
        assertThatThrownBy(reader.read(0, 5_001)::join).hasCauseInstanceOf(IndexOutOfBoundsException.class);
        assertThat(cluster.holders(writer.id())).hasSize(3).doesNotHaveDuplicates();
    }

    @Test
    void anEmptyLedgerSealsAsEmpty() {
        assertHolds(cluster.node(1).seal(write(cluster.node(0), 0).id()).join(), 0);
    }

    @Test
    void entriesMayBeEmptyOrAsLargeAsTheLimitButNoLarger() {
        Ledgers.Writer writer = cluster.node(0).create(Samples.OWNER).join();
        byte[] largest = new byte[Ledgers.MAX_ENTRY_BYTES];
        Arrays.fill(largest, (byte) 7);
        writer.append(new byte[0]).join();
        writer.append(largest).join();

        assertThatThrownBy(writer.append(new byte[largest.length + 1])::join).hasMessageContaining("may have");
        assertThatThrownBy(writer.append(new byte[1])::join).hasMessageContaining("closed");
        Ledgers.Reader reader = cluster.node(1).seal(writer.id()).join();
        assertThat(reader.read(0, reader.size()).join()).containsExactly(new byte[0], largest);
    }

    @Test
    void nodesThatSealALedgerUnderItsWriterAgreeAndKeepAllThatWasConfirmed() {
        for (int round = 0; round < 20; round++) {
            Ledgers.Writer writer = write(cluster.node(0), 3);
            List<CompletableFuture<Ledgers.Reader>> seals = IntStream.range(0, 5)
                    .mapToObj(node -> cluster.node(node).seal(writer.id()))
                    .toList();
            List<CompletableFuture<Boolean>> confirmed = new ArrayList<>();
            do {
                byte[] entry = Samples.entry(writer.id(), 3 + confirmed.size());
                confirmed.add(writer.append(entry).handle((_, failure) -> failure == null));
            } while (confirmed.get(Math.max(0, confirmed.size() - 8)).join());

            List<Boolean> outcomes =
                    confirmed.stream().map(CompletableFuture::join).toList();
            int confirmedAppends = outcomes.indexOf(false);
            assertThat(outcomes.subList(confirmedAppends, outcomes.size())).containsOnly(false);
            int size = seals.getFirst().join().size();
            assertThat(size).isGreaterThanOrEqualTo(3 + confirmedAppends);
            seals.forEach(seal -> assertHolds(seal.join(), size));
        }
    }

    @Test
    void aWriterLearnsThatItsLedgerWasSealed() {
        Ledgers.Writer writer = write(cluster.node(0), 3);
        cluster.node(1).seal(writer.id()).join();

        assertThatThrownBy(writer.append(new byte[1])::join).hasCauseInstanceOf(LedgerSealed.class);
    }

    @Test
    void aDeletedLedgerCannotBeSealedAndCanBeDeletedAgain() {
        long ledgerId = write(cluster.node(0), 3).id();
        cluster.node(1).delete(ledgerId).join();
        cluster.node(2).delete(ledgerId).join();

        assertThatThrownBy(cluster.node(0).seal(ledgerId)::join).matches(Futures::isDeletedLedger);
    }

    @Test
    void anOwnersLedgersAreListedUntilTheyAreDeleted() {
        assertThat(cluster.node(0).ownedBy("first").join()).isEmpty();
        long open = cluster.node(0).create("first").join().id();
        long sealed = cluster.node(1).create("first").join().id();
        long deleted = cluster.node(1).create("first").join().id();
        long other = cluster.node(1).create("second").join().id();
        cluster.node(2).seal(sealed).join();
        cluster.node(2).seal(deleted).join();
        cluster.node(2).delete(deleted).join();

        assertThat(cluster.node(2).ownedBy("first").join()).containsExactlyInAnyOrder(open, sealed);
        assertThat(cluster.node(2).ownedBy("second").join()).containsExactly(other);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aSmallClusterKeepsACopyOnEveryNodeAcrossARestart(int size, @TempDir Path root) throws Exception {
        try (TestCluster small = new TestCluster(root, size).startAll()) {
            long ledgerId =
                    append(small.node(0).create(Samples.OWNER).join(), 50).id();
            assertThat(small.holders(ledgerId)).hasSize(size);
            small.stop(IntStream.range(0, size).toArray());

            small.startAll().awaitComplete();
            assertHolds(small.node(0).seal(ledgerId).join(), 50);
        }
    }
}
