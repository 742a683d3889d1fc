package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.assertHolds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.platform.Ledgers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every append ends, whatever BookKeeper's client makes of its copies' failures. */
class ForgottenAppendTest {
    @TempDir
    private Path root;

    /** The client would replace the first of the two, and keep the second without sending it anything again. */
    @Test
    void aWriterThatCanReplaceOnlyOneOfTwoFailedCopiesGivesUpItsLedger() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 4).startAll()) {
            Ledgers.Writer writer = cluster.writeOn(10, 0, 1, 2);
            Object handle = handleOf(writer);
            var holders = cluster.record(writer.id()).getEnsembleAt(0);

            MethodUtils.invokeMethod(handle, true, "handleBookieFailure", Map.of(0, holders.get(0), 1, holders.get(1)));

            TestCluster.await("the ledger has changed", () -> {
                var ledger = cluster.record(writer.id());
                return ledger.isClosed() || LedgerRecords.lastNodes(ledger).contains(3);
            });
            assertThat(cluster.holders(writer.id())).containsOnly(0, 1, 2);
            assertHolds(cluster.awaitSeal(1, writer.id()), 10);
        }
    }

    /** A client that believes itself in the middle of a change of bookies confirms nothing. */
    @Test
    void anAppendThatIsNeverConfirmedFailsThoughAllItsNodesAnswer() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            Ledgers.Writer writer = Samples.write(cluster.node(0), 10);
            FieldUtils.writeField(handleOf(writer), "changingEnsemble", true, true);

            List<CompletableFuture<Void>> appends = List.of(writer.append(new byte[1]), writer.append(new byte[2]));

            TestCluster.await("the appends have ended", () -> appends.stream().allMatch(CompletableFuture::isDone));
            appends.forEach(append -> assertThatThrownBy(append::join).hasMessageContaining("was not confirmed"));
            assertThat(writer.append(new byte[1])).isCompletedExceptionally();
            assertThat(cluster.awaitSeal(1, writer.id()).size()).isGreaterThanOrEqualTo(10);
        }
    }

    private static Object handleOf(Ledgers.Writer writer) throws IllegalAccessException {
        return FieldUtils.readDeclaredField(writer, "handle", true);
    }
}
