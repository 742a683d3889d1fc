package dev.windlass.cluster.ledgers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeTls;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.ledgers.Entries.Entry;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BookieTlsTest {
    private static final String SECRET = "a link between two accounts";
    private static final int DROPS = 200;

    @TempDir
    Path root;

    /** A paused bookie's kernel still accepts connections, and the client drops them while writers keep calling. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void callsToABookieThatStallsInTheHandshakeAllFailAndNoneIsSentInPlainText(boolean answersInPart) throws Exception {
        Queue<String> received = new ConcurrentLinkedQueue<>();
        try (TestCluster cluster = new TestCluster(root, 1);
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
                ServerSocket bookie = cluster.config(0).listen(Port.BOOKIE);
                LedgerClient client = new LedgerClient(secured(cluster.config(0)), cluster.catalog())) {
            threads.execute(() -> stall(bookie, answersInPart, threads, received));
            CompletableFuture<Void> drops = CompletableFuture.runAsync(
                    () -> {
                        for (int drop = 0; drop < DROPS; drop++) {
                            LockSupport.parkNanos(5_000_000);
                            client.disconnect(0);
                        }
                    },
                    threads);
            List<CompletableFuture<Void>> calls = new ArrayList<>();
            while (!drops.isDone()) {
                calls.add(client.store(0, 1, new Entry(calls.size(), 0, SECRET.getBytes(ISO_8859_1)), -1));
                LockSupport.parkNanos(20_000);
            }
            drops.get();

            TestCluster.await(
                    "every call has failed",
                    () -> calls.stream().allMatch(CompletableFuture::isCompletedExceptionally));
        }
        assertThat(received).isNotEmpty();
        assertThat(received.stream().filter(bytes -> bytes.contains(SECRET)).count())
                .as("connections with entries in plain text")
                .isZero();
    }

    /** Keeps all that each connection brings. */
    private static void stall(
            ServerSocket bookie, boolean answersInPart, ExecutorService threads, Queue<String> received) {
        try {
            while (true) {
                Socket connection = bookie.accept();
                threads.execute(() -> {
                    try (connection) {
                        connection.setSoTimeout(10_000);
                        if (answersInPart && connection.getInputStream().read() >= 0) {
                            connection.getOutputStream().write(new byte[] {0, 0, 0, 0});
                        }
                        received.add(new String(connection.getInputStream().readAllBytes(), ISO_8859_1));
                    } catch (IOException _) {
                        // The client has reset the connection.
                    }
                });
            }
        } catch (IOException _) {
            // The test is over.
        }
    }

    @SuppressWarnings("deprecation") // Its successor is in a library that nothing else needs.
    private Peers secured(NodeConfig plain) throws Exception {
        SelfSignedCertificate own = new SelfSignedCertificate();
        Path authority = own.certificate().toPath();
        Path identity = Files.writeString(
                root.resolve("node.pem"), Files.readString(own.privateKey().toPath()) + Files.readString(authority));
        Optional<NodeTls> tls = Optional.of(NodeTls.load(authority, identity));
        own.delete();
        return new Peers(
                new NodeConfig(0, plain.known(), plain.dataDir(), plain.bindAddress(), tls),
                Duration.ofMinutes(1),
                System::nanoTime);
    }
}
