package dev.windlass.cluster.ledgers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import dev.windlass.engine.platform.Ledgers;
import dev.windlass.ports.FreePorts;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import org.apache.bookkeeper.client.api.BKException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The only bookie is behind a line on which one entry takes longer than a bookie may be silent. */
@Timeout(180)
class SlowLineTest {
    private static final int BYTES_PER_STEP = 16 << 10;
    private static final Duration STEP = Duration.ofMillis(120);

    private TestCluster cluster;
    private ServerSocket line;
    private LedgerClient client;
    private volatile boolean cut;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        cluster = new TestCluster(root, 1).startAll();
        NodeConfig behindLine = NodeConfig.onLoopback(0, 1, FreePorts.forNodes(1), root.resolve("client"));
        line = behindLine.listen(Port.BOOKIE);
        Thread.startVirtualThread(() -> forwardTo(cluster.config(0).listenAddress(Port.BOOKIE)));
        client = new LedgerClient(new Peers(behindLine, Duration.ofMinutes(1), System::nanoTime), cluster.catalog());
    }

    @AfterEach
    void stop() throws IOException {
        client.close();
        line.close();
        cluster.close();
    }

    @Test
    void anEntryIsWrittenAndReadHoweverLongItTakes() {
        byte[] entry = new byte[Ledgers.MAX_ENTRY_BYTES];
        new SplittableRandom(1).nextBytes(entry);
        Ledgers.Writer writer =
                LedgerWriter.create(client, cluster.catalog(), Samples.OWNER).join();

        writer.append(entry).join();

        assertThat(writer.read(0, 1).join()).containsExactly(entry);
    }

    @Test
    void aSilentBookieStillFailsAnAppend() {
        Ledgers.Writer writer =
                LedgerWriter.create(client, cluster.catalog(), Samples.OWNER).join();
        cut = true;

        assertThatThrownBy(writer.append(new byte[1])::join).hasCauseInstanceOf(BKException.class);
    }

    private void forwardTo(InetSocketAddress bookie) {
        try {
            while (true) {
                Socket near = line.accept();
                Socket far = new Socket(bookie.getAddress(), bookie.getPort());
                Thread.startVirtualThread(() -> carry(near, far));
                Thread.startVirtualThread(() -> carry(far, near));
            }
        } catch (IOException _) {
            // The test is over.
        }
    }

    private void carry(Socket from, Socket to) {
        try (from;
                to) {
            byte[] bytes = new byte[BYTES_PER_STEP];
            for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
                if (!cut) {
                    to.getOutputStream().write(bytes, 0, count);
                }
                Thread.sleep(STEP);
            }
        } catch (IOException | InterruptedException _) {
            // One end has hung up.
        }
    }
}
