package dev.windlass.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.cluster.disk.ClusterStamp;
import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.cluster.disk.NodeListFile;
import dev.windlass.cluster.host.ClusterPlatform;
import dev.windlass.cluster.ledgers.NodeRegister;
import dev.windlass.engine.host.Platform;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.ports.FreePorts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two clusters have had the same addresses. The earlier one has the longer history, and its directories turn up again. */
@Timeout(180)
class ForeignDirectoryTest {
    private static final String EARLIER = "earlier";
    private static final String LATER = "later";

    private final int firstPort = FreePorts.forNodes(7);
    private final List<Node> running = new ArrayList<>();
    private final Map<String, Integer> lineageChanges = new HashMap<>();

    @TempDir
    private Path root;

    private record Node(NodeConfig config, FutureTask<ClusterPlatform> start, Thread starter) {
        Platform platform() throws Exception {
            return start.get(60, TimeUnit.SECONDS).platform();
        }

        Departure departure() throws Exception {
            return config.known().departure().get(60, TimeUnit.SECONDS);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVoterOnAnotherClustersDirectoryStopsAndNeitherClusterIsHarmed(boolean firstStartAfterUpgrade)
            throws Exception {
        createBoth(5);
        if (firstStartAfterUpgrade) {
            for (int id = 0; id < 5; id++) {
                turnIntoFormat3(EARLIER, id);
                turnIntoFormat3(LATER, id);
            }
        }
        // The earlier cluster also has a list of nodes with a higher version.
        NodeList first = config(EARLIER, 2, 5).known().list();
        new NodeListFile(directory(EARLIER, 2))
                .write(new NodeList(first.cluster(), 7, 0, first.entries(), NodeList.Step.NONE, List.of()));
        Map<Path, Integer> before = fingerprints(directory(EARLIER, 2).resolve("metadata"));

        List<Node> nodes = start(LATER, LATER, EARLIER, LATER, LATER);

        assertOutOfPlace(nodes.get(2));
        startWithout(2, nodes.get(0));
        assertHolds(nodes.get(0), LATER);
        assertThat(nodes.get(0).config().known().list().version()).isZero();
        stop();
        assertThat(fingerprints(directory(EARLIER, 2).resolve("metadata"))).isEqualTo(before);
        assertHolds(start(LATER, LATER, LATER, LATER, LATER).get(2), LATER);
    }

    @Test
    void threeVotersWaitUntilTheRightDirectoryIsBack() throws Exception {
        createBoth(3);

        List<Node> nodes = start(LATER, EARLIER, LATER);
        assertOutOfPlace(nodes.get(1));
        assertThat(nodes.get(0).start()).isNotDone();
        stop(nodes.get(1));

        assertHolds(start(LATER, 1, 3), LATER);
    }

    @Test
    void aVoterThatComesToARunningClusterStops() throws Exception {
        createBoth(5);
        List<Node> others =
                IntStream.range(0, 4).mapToObj(id -> start(LATER, id, 5)).toList();
        startWithout(4, others.getFirst());
        assertHolds(others.getFirst(), LATER);

        assertOutOfPlace(start(EARLIER, 4, 5));

        assertHolds(others.getLast(), LATER);
    }

    @Test
    void anEmptyDiskDoesNotChooseBetweenTwoClusters() throws Exception {
        createBoth(3);

        List<Node> nodes = start(LATER, EARLIER, "empty");
        Thread.sleep(2_000);
        assertThat(nodes).noneMatch(node -> node.start().isDone());
        assertThat(nodes.get(2).config().identity().get()).isEmpty();
        stop(nodes.get(1));

        start(LATER, 1, 3);
        assertHolds(nodes.get(2), LATER);
    }

    @Test
    void emptyVotersDoNotResumeTheClusterOfOneLeftoverDirectory() throws Exception {
        createBoth(3);
        Map<Path, Integer> before = fingerprints(directory(EARLIER, 1).resolve("metadata"));

        List<Node> nodes = start("empty", EARLIER, "empty");

        assertThatThrownBy(nodes.get(1)::platform).hasMessageContaining("nodes [0, 2] have none");
        assertThat(nodes.get(0).config().identity().get()).isEmpty();
        stop();
        assertThat(fingerprints(directory(EARLIER, 1).resolve("metadata"))).isEqualTo(before);
        assertHolds(start(EARLIER, EARLIER, "empty").get(2), EARLIER);
    }

    @Test
    void emptyVotersWaitUntilTheLeftoverDirectoryIsEmptied() throws Exception {
        createBoth(3);
        List<Node> nodes = start("empty", EARLIER, "empty");
        assertThatThrownBy(nodes.get(1)::platform).hasMessageContaining("nodes [0, 2] have none");

        UUID cluster = start("empty", 1, 3).platform().cluster();

        assertThat(nodes.get(0).platform().cluster()).isEqualTo(cluster);
        assertThat(nodes.get(2).platform().cluster()).isEqualTo(cluster);
        assertThat(nodes.get(1).config().identity().get().orElseThrow()).isNotEqualTo(cluster);
    }

    @Test
    void metadataInAnotherClustersDirectoryIsRefusedAndKept() throws Exception {
        createBoth(1);
        Path metadata = directory(LATER, 0).resolve("metadata");
        Path aside = Files.move(metadata, root.resolve("aside"));

        assertThatThrownBy(start(LATER, 0, 1)::platform).hasMessageContaining("no other voter has a whole copy");
        stop();
        DurableFiles.deleteTree(metadata);
        Files.move(directory(EARLIER, 0).resolve("metadata"), metadata);
        Map<Path, Integer> before = fingerprints(metadata);
        assertThatThrownBy(start(LATER, 0, 1)::platform).hasMessageContaining(metadata + " belongs to cluster");
        stop();
        assertThat(fingerprints(metadata)).isEqualTo(before);

        DurableFiles.deleteTree(metadata);
        Files.move(aside, metadata);
        assertHolds(start(LATER, 0, 1), LATER);
    }

    @Test
    void aVoterOnTheDirectoryOfACopyThatHasRunOnStops() throws Exception {
        runOnce("original");
        FileUtils.copyDirectory(
                root.resolve("original").toFile(), root.resolve("copy").toFile());
        runOnce("copy");
        runOnce("copy");
        runOnce("original");
        Map<Path, Integer> before = fingerprints(directory("copy", 2).resolve("metadata"));

        List<Node> nodes = start("original", "original", "copy");

        assertThat(nodes.get(2).departure().exitStatus()).isEqualTo(Departure.STAY_DOWN);
        assertThat(nodes.get(2).departure().reason()).contains("parted from that of nodes [0, 1]");
        assertThat(fingerprints(directory("copy", 2).resolve("metadata"))).isEqualTo(before);
        assertHolds(start("empty", 2, 3), "original");
    }

    /** The new disk's node was started with a list that is not the first, and whose other addresses have been given up since. */
    @Test
    void aVoterOnANewDiskIsToldOfItsClusterThoughAllThePeersThatItKnowsHaveMoved() throws Exception {
        List<NodeAddress> all = config(LATER, 0, 5).nodes();
        List<NodeAddress> present = List.of(all.get(0), all.get(3), all.get(4));
        NodeList agreed = new NodeList(42, 6, 3, NodeList.first(present).entries(), NodeList.Step.NONE, List.of());
        UUID cluster = UUID.randomUUID();
        Path peer = Files.createDirectories(directory(LATER, 1));
        new NodeListFile(peer).write(agreed);
        new ClusterStamp(peer).write(cluster);
        start(new NodeConfig(1, present, peer, "127.0.0.1"));

        NodeConfig renewed = start("empty", 0, 3).config();

        while (renewed.known().list().version() == 0) {
            Thread.sleep(20);
        }
        assertThat(renewed.known().list()).isEqualTo(agreed);
        assertThat(renewed.identity().get()).contains(cluster);
    }

    @Test
    void theListOfACopyThatHasReplacedAVoterDoesNotSpread() throws Exception {
        createBoth(5);
        List<NodeAddress> drilled = new ArrayList<>(config(LATER, 0, 5).nodes());
        drilled.set(4, config(LATER, 0, 6).nodes().getLast());
        new NodeListFile(directory(LATER, 2))
                .write(new NodeList(
                        config(LATER, 2, 5).known().list().cluster(),
                        2,
                        1,
                        NodeList.first(drilled).entries(),
                        NodeList.Step.NONE,
                        List.of()));

        List<Node> nodes = start(LATER, LATER, LATER, LATER, LATER);

        startWithout(2, nodes.get(0));
        Object first = CompletableFuture.anyOf(
                        nodes.get(2).config().known().departure(),
                        nodes.get(4).config().known().departure())
                .get(60, TimeUnit.SECONDS);
        assertThat(((Departure) first).reason()).contains("never agreed on its list");
        for (int id : List.of(0, 1, 3, 4)) {
            assertHolds(nodes.get(id), LATER);
            assertThat(nodes.get(id).config().known().list().version()).isZero();
        }
    }

    @Test
    void aVoterWhoseListIsDamagedTakesThatOfTheOtherTwoAtAStartOfAll() throws Exception {
        createBoth(3);
        NodeList first = config(LATER, 0, 3).known().list();
        NodeList changed = new NodeList(first.cluster(), 1, 1, first.entries(), NodeList.Step.NONE, List.of());
        List<Node> before = start(LATER, LATER, LATER);
        for (Node node : before) {
            node.platform();
        }
        NodeRegister register = before.getFirst().start().get().nodeRegister();
        while (register.read().version() == 0) {
            register.replace(first, changed);
        }
        stop();
        new NodeListFile(directory(LATER, 0)).write(changed);
        new NodeListFile(directory(LATER, 1)).write(changed);
        Files.writeString(directory(LATER, 2).resolve("nodes"), "damaged bytes");

        Node damaged = start(LATER, LATER, LATER).get(2);

        assertHolds(damaged, LATER);
        assertThat(damaged.config().known().list()).isEqualTo(changed);
    }

    @Test
    void aListThatAnEarlierReleaseSavedWithoutItsFormerHostsIsCompleted() throws Exception {
        createBoth(3);
        NodeList first = config(LATER, 0, 3).known().list();
        NodeList agreed = new NodeList(first.cluster(), 1, 1, first.entries(), NodeList.Step.NONE, List.of("gone"));
        List<Node> before = start(LATER, LATER, LATER);
        for (Node node : before) {
            node.platform();
        }
        NodeRegister register = before.getFirst().start().get().nodeRegister();
        while (register.read().version() == 0) {
            register.replace(first, agreed);
        }
        stop();
        new NodeListFile(directory(LATER, 0)).write(agreed);
        new NodeListFile(directory(LATER, 1)).write(agreed);
        new NodeListFile(directory(LATER, 2))
                .write(new NodeList(first.cluster(), 1, 1, first.entries(), NodeList.Step.NONE, List.of()));

        Node upgraded = start(LATER, LATER, LATER).get(2);

        assertHolds(upgraded, LATER);
        KnownNodes known = upgraded.config().known();
        assertThat(known.departure()).isNotDone();
        assertThat(known.list()).isEqualTo(agreed);
        assertThat(known.isConfirmed(agreed)).isTrue();
    }

    /** The lists differ in the address of a voter, or in that of the node itself. */
    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void anEmptyNodeDoesNotServeAClusterThatWasStartedWithAnotherList(int moved) throws Exception {
        for (int id = 0; id < 5; id++) {
            start(LATER, id, 6);
        }
        running.getFirst().platform();
        List<NodeAddress> other = new ArrayList<>(config(LATER, 0, 6).nodes());
        other.set(moved, config(LATER, 0, 7).nodes().getLast());

        Node stray = start(new NodeConfig(5, other, directory("empty", 5), "127.0.0.1"));

        assertThatThrownBy(() -> stray.start().get(8, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        stop(stray);
        start(LATER, 5, 6).platform();
    }

    /** Node 5 does not vote. */
    @ParameterizedTest
    @ValueSource(ints = {2, 5})
    void aSecondMachineWithANodesOptionsDoesNothingWhetherThatNodeRunsOrNot(int id) throws Exception {
        List<Node> nodes = start(LATER, LATER, LATER, LATER, LATER, LATER);
        for (Node node : nodes) {
            node.platform();
        }

        Node twin = start(new NodeConfig(id, config(LATER, id, 6).nodes(), directory("twin", id), "127.0.0.2"));

        assertThatThrownBy(() -> twin.start().get(5, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        stop(nodes.get(id));
        assertThatThrownBy(() -> twin.start().get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        assertThat(directory("twin", id).resolve("ledgers")).doesNotExist();
        start(LATER, id, 6).platform();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplacementOffersToJoinWithAnEmptyVolumeButNotWithAUsedOne(boolean used) throws Exception {
        List<Node> nodes = start(LATER, LATER, LATER);
        for (Node node : nodes) {
            node.platform();
        }
        NodeList first = nodes.getFirst().config().known().list();
        NodeAddress spare = config(LATER, 0, 4).nodes().getLast();
        NodeList replacing = new NodeList(
                first.cluster(),
                1,
                0,
                first.entries(),
                new NodeList.Step(List.of(new NodeList.Newcomer(2, spare)), List.of()),
                List.of());
        NodeRegister register = nodes.getFirst().start().get().nodeRegister();
        while (register.read().version() == 0) {
            register.replace(first, replacing);
        }
        Path ledgers = Files.createDirectories(directory("spare", 2).resolve("ledgers"));
        if (used) {
            new ClusterStamp(ledgers).write(nodes.getFirst().platform().cluster());
        }

        KnownNodes newcomer = start(
                        new NodeConfig(2, replacing.addressesAfterStep(), directory("spare", 2), "127.0.0.1"))
                .config()
                .known();
        while (!newcomer.isWaitingToJoin() && !newcomer.departure().isDone()) {
            Thread.sleep(20);
        }

        if (used) {
            assertThat(newcomer.departure().get().reason()).contains("Start it on an empty one");
            Thread.sleep(2_000);
        }
        assertThat(newcomer.departure().isDone()).isEqualTo(used);
        assertThat(newcomer.isWaitingToJoin()).isEqualTo(!used);
    }

    /** Starts three nodes, and stops them once they have stored the cluster's name and added to its lineage. */
    private void runOnce(String cluster) throws Exception {
        List<Node> nodes = start(cluster, cluster, cluster);
        for (Node node : nodes) {
            node.platform();
        }
        Platform platform = nodes.getFirst().platform();
        Metadata metadata = platform.metadata();
        patiently(() -> platform.ledgers().create("owner").get());
        patiently(() -> metadata.compareAndSet(
                        "name", metadata.version("name").get(), cluster.getBytes(StandardCharsets.UTF_8))
                .get());
        // Each voter adds a link and a beat.
        lineageChanges.putIfAbsent(cluster, lineageChanges.getOrDefault("original", 0));
        int wanted = lineageChanges.getOrDefault(cluster, 0) + 5;
        int changes;
        while ((changes = patiently(() -> metadata.version("lineage").get())) < wanted) {
            Thread.sleep(20);
        }
        stop();
        lineageChanges.put(cluster, changes);
    }

    @AfterEach
    void stop() throws Exception {
        for (Node node : List.copyOf(running)) {
            stop(node);
        }
    }

    private void stop(Node node) throws Exception {
        running.remove(node);
        node.starter().interrupt();
        node.starter().join();
        if (node.start().state() == FutureTask.State.SUCCESS) {
            node.start().resultNow().close();
        }
    }

    /** Each stores its own name in the metadata. A second start puts the earlier one an epoch ahead. */
    private void createBoth(int size) throws Exception {
        for (String cluster : List.of(EARLIER, EARLIER, LATER)) {
            List<Node> nodes = IntStream.range(0, size)
                    .mapToObj(id -> start(cluster, id, size))
                    .toList();
            for (Node node : nodes) {
                node.platform();
            }
            Platform platform = nodes.getFirst().platform();
            patiently(() -> platform.ledgers().create("owner").get());
            patiently(() -> platform.metadata()
                    .compareAndSet("name", Metadata.ABSENT, cluster.getBytes(StandardCharsets.UTF_8))
                    .get());
            stop();
        }
    }

    private static void assertHolds(Node node, String name) throws Exception {
        Platform platform = node.platform();
        assertThat(patiently(() -> platform.metadata().read("name").get())
                        .orElseThrow()
                        .value())
                .asString(StandardCharsets.UTF_8)
                .isEqualTo(name);
        assertThat(node.config().dataDir().resolve("cluster-" + platform.cluster()))
                .exists();
    }

    /** Gives the operator's word, once a node asks for it. */
    private static void startWithout(int voter, Node node) throws Exception {
        String word = "metadata/start-without-node-" + voter;
        while (!node.config().known().votersWait().orElse("").contains("'touch " + word + "'")) {
            Thread.sleep(20);
        }
        Files.createFile(node.config().dataDir().resolve(word));
    }

    private static void assertOutOfPlace(Node node) throws Exception {
        assertThat(node.departure().exitStatus()).isEqualTo(Departure.STAY_DOWN);
        assertThat(node.departure().reason()).contains(node.config().dataDir() + " belongs to cluster");
    }

    /** A call fails while the voters elect a leader, and the engine then repeats it too. */
    private static <T> T patiently(Callable<T> call) throws Exception {
        while (true) {
            try {
                return call.call();
            } catch (ExecutionException _) {
                Thread.sleep(100);
            }
        }
    }

    /** Format 3 differs in the marker's number, and in having no stamp outside the ledgers. */
    private void turnIntoFormat3(String cluster, int id) throws IOException {
        for (Path file : DurableFiles.list(directory(cluster, id))) {
            String name = file.getFileName().toString();
            if (name.startsWith("cluster-")) {
                Files.delete(file);
            } else if (name.startsWith("windlass-format-")) {
                Files.move(file, file.resolveSibling(name.replaceFirst("\\d+", "3")));
            }
        }
    }

    /** Starts a node on each named cluster's directory. */
    private List<Node> start(String... clusterByNode) {
        return IntStream.range(0, clusterByNode.length)
                .mapToObj(id -> start(clusterByNode[id], id, clusterByNode.length))
                .toList();
    }

    private Node start(String cluster, int id, int size) {
        return start(config(cluster, id, size));
    }

    private Node start(NodeConfig config) {
        FutureTask<ClusterPlatform> start =
                new FutureTask<>(() -> ClusterPlatform.start(config, 1 << 20, MemoryAccount.unlimited(), _ -> {}));
        running.add(new Node(config, start, Thread.ofPlatform().daemon().start(start)));
        return running.getLast();
    }

    private NodeConfig config(String cluster, int id, int size) {
        return NodeConfig.onLoopback(id, size, firstPort, directory(cluster, id));
    }

    private Path directory(String cluster, int id) {
        return root.resolve(cluster).resolve("node-" + id);
    }

    private static Map<Path, Integer> fingerprints(Path directory) throws IOException {
        Map<Path, Integer> found = new HashMap<>();
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                found.put(file, Arrays.hashCode(Files.readAllBytes(file)));
            }
        }
        return found;
    }
}
