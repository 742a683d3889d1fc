package dev.windlass.cluster.ledgers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.DirectBuffers;
import dev.windlass.engine.platform.Ledgers;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SurplusAnswersTest {
    private static final int ENTRIES = 60;
    private static final byte[] ENTRY = new byte[512 << 10];

    /** The reads go to the paused bookie first, which answers them after another has, or even after they have timed out. */
    @ParameterizedTest
    @ValueSource(ints = {0, 7_000})
    void lateAnswersToReadsHoldNoMemory(int furtherPauseMillis, @TempDir Path directory) throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 4)) {
            cluster.spawn(1);
            cluster.start(0, 2, 3);
            cluster.node(0).avoid(Set.of(3));
            Ledgers.Writer written = cluster.node(0).create(Samples.OWNER).join();
            IntStream.range(0, ENTRIES).forEach(_ -> written.append(ENTRY).join());
            assertThat(cluster.holders(written.id())).containsExactlyInAnyOrder(0, 1, 2);
            cluster.node(3).avoid(Set.of(0, 2));
            Ledgers.Reader ledger = cluster.node(3).peek(written.id(), ENTRIES).join();
            ledger.read(0, 1).join();
            long before = DirectBuffers.POOL.pinnedDirectMemory();

            cluster.pause(1);
            List<CompletableFuture<List<byte[]>>> reads = IntStream.range(0, ENTRIES)
                    .mapToObj(entry -> ledger.read(entry, entry + 1))
                    .toList();
            reads.forEach(read -> assertThat(read.join()).containsExactly(ENTRY));
            Thread.sleep(furtherPauseMillis);
            cluster.resume(1);
            // Only that bookie is left, and it answers in order.
            cluster.stop(0, 2);
            ledger.read(0, 1).join();

            TestCluster.await(
                    "the answers are freed",
                    () -> DirectBuffers.POOL.pinnedDirectMemory() - before < (long) ENTRY.length * ENTRIES / 2);
        }
    }
}
