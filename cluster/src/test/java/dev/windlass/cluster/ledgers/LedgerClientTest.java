package dev.windlass.cluster.ledgers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.platform.Ledgers;
import java.nio.file.Path;
import java.time.Duration;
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
