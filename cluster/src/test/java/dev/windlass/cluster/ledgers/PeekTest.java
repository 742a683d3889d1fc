package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.append;
import static dev.windlass.cluster.ledgers.Samples.assertHolds;
import static dev.windlass.cluster.ledgers.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.platform.Ledgers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby reads an open ledger up to a length that its writer has told it, and the writer notices nothing. */
class PeekTest {
    @TempDir
    Path root;

    /** No bookie has been told that the last entry is confirmed. */
    @Test
    void everyConfirmedEntryIsReadAndTheWriterGoesOn() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            Ledgers.Writer writer = write(cluster.node(0), 20);
            assertHolds(cluster.node(1).peek(writer.id(), 20).join(), 20);
            assertHolds(cluster.node(1).peek(writer.id(), 7).join(), 7);

            append(writer, 20);
            assertHolds(cluster.node(2).peek(writer.id(), 40).join(), 40);
            assertThat(cluster.record(writer.id()).isClosed()).isFalse();
        }
    }

    @Test
    void entriesThatAreNotThereFailTheRead() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            long id = write(cluster.node(0), 5).id();

            assertThatThrownBy(
                            () -> cluster.node(1).peek(id, 6).join().read(0, 6).join())
                    .isInstanceOf(CompletionException.class);
            cluster.node(0).delete(id).join();
            assertThatThrownBy(() -> cluster.node(2).peek(id, 5).join()).isInstanceOf(CompletionException.class);
            // Node 1 remembers where the ledger was, so it finds out when it reads.
            TestCluster.await(
                    "its files are gone",
                    () -> IntStream.range(0, 3).allMatch(node -> Files.notExists(cluster.fileOf(node, id))));
            assertThatThrownBy(
                            () -> cluster.node(1).peek(id, 5).join().read(0, 5).join())
                    .isInstanceOf(CompletionException.class);
        }
    }

    @Test
    void aDeadBookieIsPassedOverAndItsReplacementIsFound() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 5).startAll()) {
            Ledgers.Writer writer = write(cluster.node(0), 20);
            int dead = cluster.holders(writer.id()).stream()
                    .filter(node -> node != 0)
                    .findFirst()
                    .orElseThrow();
            Ledgers standby = cluster.node(dead == 1 ? 2 : 1);

            cluster.stop(dead);
            assertHolds(standby.peek(writer.id(), 20).join(), 20);
            append(writer, 20);
            assertHolds(standby.peek(writer.id(), 40).join(), 40);
        }
    }

    /** The standby's own bookie is the one that it asks first. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldOrEmptyBookieHidesNoEntry(boolean empty) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            Ledgers.Writer writer = write(cluster.node(0), 10);
            // A start of the node would seal the ledger under its writer.
            cluster.backUp(1);
            append(writer, 20);
            cluster.stop(1);
            if (empty) {
                cluster.wipe(1);
            } else {
                cluster.rollBack(1);
            }
            cluster.start(1);

            assertHolds(cluster.node(1).peek(writer.id(), 30).join(), 30);
            assertHolds(cluster.node(2).peek(writer.id(), 30).join(), 30);
        }
    }
}
