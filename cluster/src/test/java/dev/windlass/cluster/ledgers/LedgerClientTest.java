package dev.windlass.cluster.ledgers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.cluster.Port;
import dev.windlass.engine.platform.Ledgers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.api.ReadHandle;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LedgerClientTest {
    private static final int ENTRIES = 12;

    @Test
    void aReadStaysSmallAfterEveryBookieWasDown(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1).startAll();
                LedgerClient client = new LedgerClient(
                        new Peers(cluster.config(0), Duration.ofMinutes(1), System::nanoTime), cluster.catalog())) {
            Ledgers.Writer writer = cluster.node(0).create(Samples.OWNER).join();
            IntStream.range(0, ENTRIES)
                    .forEach(_ ->
                            writer.append(new byte[Ledgers.MAX_ENTRY_BYTES]).join());
            ReadHandle ledger = client.open(writer.id()).join();

            cluster.stop(0);
            assertThatThrownBy(client.readSome(ledger, 1, ENTRIES, Integer.MAX_VALUE)::join)
                    .hasCauseInstanceOf(BKException.BKBookieHandleNotAvailableException.class);
            cluster.start(0);

            assertThat(client.readSome(ledger, 1, ENTRIES, Integer.MAX_VALUE).join())
                    .hasSize(2);
        }
    }

    @Test
    void everyRequestToASilentBookieFailsThoughSomeAreForTheSameEntry(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1);
                var _ = cluster.config(0).listen(Port.BOOKIE);
                LedgerClient client = new LedgerClient(
                        new Peers(cluster.config(0), Duration.ofMinutes(1), System::nanoTime), cluster.catalog())) {
            List<CompletableFuture<Void>> requests = IntStream.range(0, 3 * ENTRIES)
                    .mapToObj(count -> new Entries.Entry(count % ENTRIES, 0, new byte[0]))
                    .map(entry -> client.store(0, Entries.PROBE_LEDGER_ID, entry, -1))
                    .toList();

            TestCluster.await(
                    "all have failed", () -> requests.stream().allMatch(CompletableFuture::isCompletedExceptionally));
        }
    }

    @Test
    void aReadWithALimitStopsAtTheEntryThatWouldPassIt(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            Ledgers.Writer ledger = cluster.node(0).create(Samples.OWNER).join();
            IntStream.of(10, 20, 500_000, 30)
                    .forEach(bytes -> ledger.append(new byte[bytes]).join());

            assertThat(ledger.readSome(0, 4, 100_000).join()).containsExactly(new byte[10], new byte[20]);
            assertThat(ledger.readSome(2, 4, 100_000).join()).containsExactly(new byte[500_000]);
        }
    }
}
