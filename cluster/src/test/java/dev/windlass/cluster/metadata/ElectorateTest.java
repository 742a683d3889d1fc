package dev.windlass.cluster.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.Port;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.ports.FreePorts;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters here hear of a new list only when the test tells them, as if they had been paused or cut off until then. */
@Timeout(120)
class ElectorateTest {
    private static final byte[] VALUE = "confirmed".getBytes(UTF_8);

    @TempDir
    private Path root;

    private final int firstPort = FreePorts.forNodes(6);
    private final ExecutorService starter = Executors.newCachedThreadPool();
    private final List<Future<Voter>> voters = new ArrayList<>();

    @AfterEach
    void stop() {
        starter.shutdownNow();
        starter.close();
        voters.stream()
                .filter(voter -> voter.state() == Future.State.SUCCESS)
                .forEach(voter -> voter.resultNow().close());
    }

    @Test
    void aReplacedVoterThatRunsOnHasNoVote() throws Exception {
        List<NodeAddress> first = addresses(0, 1, 2, 3, 4);
        List<NodeConfig> old =
                IntStream.range(0, 5).mapToObj(id -> start(id, first)).toList();
        write(old.getFirst());

        NodeList next = after(old.getFirst(), addresses(0, 1, 2, 3, 5));
        old.subList(0, 4).forEach(config -> config.known().adopt(next));
        NodeConfig successor = start(4, next.addresses());
        successor.known().adopt(next);
        voters.getLast().get();
        assertKept(successor);

        for (int index : List.of(2, 3, 5)) {
            voters.get(index).get().close();
        }
        try (ZooKeeperMetadata metadata = new ZooKeeperMetadata(old.getFirst())) {
            for (int attempt = 0; attempt < 3; attempt++) {
                assertThat(metadata.commitBarrier()).isFalse();
            }
        }
    }

    /** ZooKeeper ignores an interrupt while its server shuts down. A voter that went on would vote beside the next one on its disk. */
    @Test
    void aVoterThatIsClosedWhileItStopsItsServerForAChangeStaysStopped() throws Exception {
        List<NodeConfig> old = IntStream.range(0, 3)
                .mapToObj(id -> start(id, addresses(0, 1, 2)))
                .toList();
        write(old.getFirst());

        NodeList next = after(old.getFirst(), addresses(0, 1, 2, 3, 4));
        for (NodeConfig config : old) {
            Voter voter = voters.get(config.id()).get();
            EmbeddedServer server = voter.server();
            config.known().adopt(next);
            while (server.isRunning()) {
                Thread.onSpinWait();
            }
            voter.close();
        }

        assertThat(Thread.getAllStackTraces().keySet())
                .extracting(Thread::getName)
                .doesNotContain("voter");
    }

    /** A write may be on only two of the three, and one of those may have come back with an old disk. */
    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void newVotersWaitForAllOfTheOldOnes(int newSize) throws Exception {
        List<NodeConfig> old = IntStream.range(0, 3)
                .mapToObj(id -> start(id, addresses(0, 1, 2)))
                .toList();
        write(old.getFirst());

        NodeList next =
                after(old.getFirst(), addresses(IntStream.range(0, newSize).toArray()));
        old.subList(0, 2).forEach(config -> config.known().adopt(next));
        IntStream.range(3, newSize)
                .forEach(id -> start(id, next.addresses()).known().adopt(next));
        Thread.sleep(2_000);
        assertThat(voters.getLast()).isNotDone();

        old.get(2).known().adopt(next);
        voters.getLast().get();
        assertKept(old.getFirst());
    }

    private NodeConfig start(int id, List<NodeAddress> nodes) {
        NodeConfig config = new NodeConfig(id, nodes, root.resolve("node-" + voters.size()), "127.0.0.1");
        voters.add(starter.submit(() -> Voter.start(config)));
        return config;
    }

    private void write(NodeConfig config) throws Exception {
        for (Future<Voter> voter : voters) {
            voter.get();
        }
        try (ZooKeeperMetadata metadata = new ZooKeeperMetadata(config)) {
            metadata.awaitQuorum();
            assertThat(metadata.compareAndSet("key", Metadata.ABSENT, VALUE).get())
                    .isTrue();
        }
    }

    private static void assertKept(NodeConfig config) throws Exception {
        try (ZooKeeperMetadata metadata = new ZooKeeperMetadata(config)) {
            metadata.awaitQuorum();
            assertThat(metadata.read("key").get().orElseThrow().value()).isEqualTo(VALUE);
        }
    }

    private static NodeList after(NodeConfig config, List<NodeAddress> nodes) {
        return new NodeList(
                config.known().list().cluster(), 1, 1, NodeList.first(nodes).entries(), NodeList.Step.NONE, List.of());
    }

    private List<NodeAddress> addresses(int... places) {
        return IntStream.of(places)
                .mapToObj(place -> new NodeAddress("127.0.0.1", firstPort + place * Port.PER_NODE))
                .toList();
    }
}
