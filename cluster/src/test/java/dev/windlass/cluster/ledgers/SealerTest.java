package dev.windlass.cluster.ledgers;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.apache.bookkeeper.client.BKException.Code;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.ReadEntryCallback;
import org.apache.bookkeeper.versioning.Versioned;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A seal on a real catalog, whose bookies answer in a chosen order. */
@Timeout(120)
class SealerTest {
    private static final long LAST_ENTRY = 3;

    private Runnable lateAnswer = () -> {};

    /** The writer died just after it had moved the ledger to node 0. Since then node 2 has died, and node 1 has restarted. */
    @Test
    void aCopyWithNothingThatAnswersFirstDoesNotMakeTheSealWaitForADeadNode(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            long ledgerId = Samples.write(cluster.node(0), (int) LAST_ENTRY).id();
            Versioned<LedgerMetadata> written = cluster.catalog().read(ledgerId).join();
            LedgerMetadata moved = LedgerMetadataBuilder.from(written.getValue())
                    .newEnsembleEntry(LAST_ENTRY + 1, written.getValue().getEnsembleAt(0))
                    .build();
            Versioned<LedgerMetadata> record = cluster.catalog()
                    .update(moved, written.getVersion(), Set.of())
                    .join();
            Peers peers = new Peers(cluster.config(0), Duration.ZERO, System::nanoTime);
            Sealer sealer = new Sealer(
                    peers, cluster.catalog(), bookies(), (_, _, _, _) -> CompletableFuture.completedFuture(null));

            assertThat(sealer.seal(record).getValue().getLastEntryId()).isEqualTo(LAST_ENTRY);
        }
    }

    private BookieClient bookies() {
        return (BookieClient) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {BookieClient.class}, (_, _, args) -> {
                    read(Peers.nodeOf((BookieId) args[0]), (long) args[1], (long) args[2], (ReadEntryCallback) args[3]);
                    return null;
                });
    }

    /** Node 1 shows its last entry only when it is asked for the next. */
    private void read(int node, long ledgerId, long entryId, ReadEntryCallback callback) {
        if (node == 1 && entryId == BookieProtocol.LAST_ADD_CONFIRMED) {
            lateAnswer = () -> callback.readEntryComplete(Code.OK, ledgerId, entryId, lastEntry(ledgerId), null);
            return;
        }
        if (node == 1) {
            lateAnswer.run();
        }
        int code = switch (node) {
            case 0 -> Code.NoSuchEntryException;
            case 1 -> Code.NoSuchLedgerExistsException;
            default -> Code.BookieHandleNotAvailableException;
        };
        callback.readEntryComplete(code, ledgerId, entryId, null, null);
    }

    private static ByteBuf lastEntry(long ledgerId) {
        ByteBuf entry = Unpooled.copyLong(ledgerId, LAST_ENTRY, LAST_ENTRY - 1, 0);
        CRC32C checksum = new CRC32C();
        checksum.update(entry.nioBuffer());
        return Unpooled.wrappedBuffer(entry, Unpooled.copyInt((int) checksum.getValue()));
    }
}
