package dev.windlass.cluster.ledgers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.common.primitives.Bytes;
import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.cluster.metadata.ZooKeeperClient;
import dev.windlass.engine.platform.Ledgers;
import dev.windlass.ports.FreePorts;
import io.netty.buffer.ByteBuf;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.versioning.Versioned;
import org.apache.commons.io.FileUtils;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.zookeeper.ZKUtil;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;

/**
 * Real bookies, in this process or in their own, on one real ZooKeeper server. That answers on every voter's port and
 * is on no node's disk, so that these tests see only the faults of bookies.
 */
final class TestCluster implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final long RESERVE_BYTES = 64 << 20;

    private final Path root;
    private final int size;
    private final int firstPort;
    private final Map<Integer, BookKeeperLedgers> nodes = new ConcurrentHashMap<>();
    private final Map<Integer, Process> processes = new ConcurrentHashMap<>();
    private final Set<Integer> full = ConcurrentHashMap.newKeySet();
    private final List<ServerCnxnFactory> listeners = new ArrayList<>();
    private final Catalog catalog;
    private ZooKeeperServer zooKeeper;
    private volatile int zones;
    private Duration giveUpAfter = Duration.ofMillis(300);

    TestCluster(Path root, int size) throws Exception {
        this.root = root;
        this.size = size;
        firstPort = FreePorts.forNodes(size);
        startZooKeeper();
        catalog = new Catalog(config(0));
    }

    /** Runs one node until it is killed, or its parent ends. */
    public static void main(String[] args) throws Exception {
        NodeConfig config = NodeConfig.onLoopback(
                Integer.parseInt(args[0]), Integer.parseInt(args[1]), Integer.parseInt(args[2]), Path.of(args[3]));
        BookKeeperLedgers.start(config).setCatchingUp(false);
        System.out.println("started");
        System.in.readAllBytes();
        Runtime.getRuntime().halt(0);
    }

    static void await(String what, Callable<Boolean> condition) throws Exception {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.call()) {
            assertThat(System.nanoTime() - deadline).as("waiting until " + what).isNegative();
            Thread.sleep(20);
        }
    }

    NodeConfig config(int node) {
        NodeConfig config = NodeConfig.onLoopback(node, size, firstPort, root.resolve("node-" + node));
        if (zones > 0) {
            config.known().setOwnZone("zone-" + node % zones);
        }
        return config;
    }

    Path dataDir(int node) {
        return config(node).dataDir();
    }

    Path temporaryDirectory() {
        return root.resolve("tmp");
    }

    BookKeeperLedgers node(int node) {
        return nodes.get(node);
    }

    Catalog catalog() {
        return catalog;
    }

    LedgerMetadata record(long ledgerId) {
        return catalog.read(ledgerId).join().getValue();
    }

    /** Returns the nodes that hold a ledger's last entries. */
    List<Integer> holders(long ledgerId) {
        return Peers.nodesOf(record(ledgerId).getAllEnsembles().lastEntry().getValue());
    }

    TestCluster givingUpAfter(Duration silence) {
        giveUpAfter = silence;
        return this;
    }

    /** Puts node I in zone I mod {@code count}, from its next start in this process. */
    TestCluster inZones(int count) {
        zones = count;
        return this;
    }

    /** Plays the coordinator, which tells every running node which are down. */
    void announceDown(Integer... down) {
        nodes.values().forEach(node -> node.avoid(Set.of(down)));
    }

    TestCluster startAll() throws Exception {
        start(IntStream.range(0, size).toArray());
        return this;
    }

    /** Starts nodes in this process, all at once. */
    void start(int... ids) throws Exception {
        try (var threads = Executors.newCachedThreadPool()) {
            List<Future<BookKeeperLedgers>> starts = IntStream.of(ids)
                    .mapToObj(node -> threads.submit(() -> nodes.put(node, open(node))))
                    .toList();
            for (Future<BookKeeperLedgers> start : starts) {
                start.get();
            }
        }
    }

    BookKeeperLedgers open(int node) throws IOException, InterruptedException {
        Files.createDirectories(dataDir(node));
        return BookKeeperLedgers.start(
                config(node),
                giveUpAfter,
                new DiskSpace(() -> full.contains(node) ? RESERVE_BYTES - 1 : RESERVE_BYTES, RESERVE_BYTES));
    }

    void stop(int... ids) {
        IntStream.of(ids).mapToObj(nodes::remove).toList().parallelStream().forEach(BookKeeperLedgers::close);
    }

    /** Stops all nodes, and leaves the stores and the catalog as a release did whose bookies took anybody's entries. */
    void stopAsEarlierRelease() throws Exception {
        stop(IntStream.range(0, size).toArray());
        for (int node = 0; node < size; node++) {
            Files.deleteIfExists(dataDir(node).resolve("ledgers/store-2/strays-returned"));
            for (long ledgerId : catalog.currentIndex(node).join().ledgers()) {
                Versioned<LedgerMetadata> record = catalog.read(ledgerId).join();
                Map<String, byte[]> notes = new HashMap<>(record.getValue().getCustomMetadata());
                notes.remove("greeted");
                LedgerMetadata old = LedgerMetadataBuilder.from(record.getValue())
                        .withCustomMetadata(notes)
                        .build();
                catalog.update(old, record.getVersion(), Set.of()).join();
            }
        }
        try (CatalogSession session = new CatalogSession(new ZooKeeperClient(config(0)))) {
            session.run(voter -> {
                        if (voter.exists("/ledgers/strays-returned", false) != null) {
                            ZKUtil.deleteRecursive(voter, "/ledgers/strays-returned");
                        }
                    })
                    .join();
        }
    }

    void stopAllBut(int survivor) {
        stop(nodes.keySet().stream()
                .mapToInt(Integer::intValue)
                .filter(node -> node != survivor)
                .toArray());
    }

    /** Starts nodes as processes of their own, which can be killed and paused. */
    void spawn(int... ids) throws IOException {
        Files.createDirectories(temporaryDirectory());
        for (int node : ids) {
            Files.createDirectories(dataDir(node));
            List<String> command = new ArrayList<>();
            command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
            command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
            command.addAll(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
            command.add("-Djava.io.tmpdir=" + temporaryDirectory());
            command.addAll(List.of("-cp", System.getProperty("java.class.path"), TestCluster.class.getName()));
            Stream.of(node, size, firstPort, dataDir(node)).map(String::valueOf).forEach(command::add);
            processes.put(
                    node,
                    new ProcessBuilder(command)
                            .redirectError(ProcessBuilder.Redirect.INHERIT)
                            .start());
        }
        for (int node : ids) {
            assertThat(processes.get(node).inputReader().readLine()).isEqualTo("started");
        }
    }

    void kill(int... ids) {
        List<Process> killed = IntStream.of(ids).mapToObj(processes::remove).toList();
        killed.forEach(Process::destroyForcibly);
        killed.forEach(process -> process.onExit().join());
    }

    void pause(int node) throws Exception {
        long pid = processes.get(node).pid();
        assertThat(shell("kill -STOP " + pid)).isZero();
        // Until one thread has been scheduled to take the signal, the others go on answering.
        await("node " + node + " has stopped", () -> shell("ps -o state= -p " + pid + " | grep -q T") == 0);
    }

    void resume(int node) throws IOException, InterruptedException {
        assertThat(shell("kill -CONT " + processes.get(node).pid())).isZero();
    }

    private static int shell(String command) throws IOException, InterruptedException {
        return new ProcessBuilder("sh", "-c", command).start().waitFor();
    }

    void setFull(int node, boolean isFull) {
        if (isFull) {
            full.add(node);
        } else {
            full.remove(node);
        }
    }

    void wipe(int node) throws IOException {
        DurableFiles.deleteTree(dataDir(node));
    }

    /** Keeps a share of a stopped node's file of a ledger, or deletes the file if that is 0. */
    void shorten(int node, long ledgerId, double share) throws IOException {
        Path file = fileOf(node, ledgerId);
        if (share == 0) {
            Files.delete(file);
        } else {
            byte[] bytes = Files.readAllBytes(file);
            Files.write(file, Arrays.copyOf(bytes, (int) (share * bytes.length)));
        }
    }

    /** Leaves a running node's memory and files as they were just before it took a ledger's last entry. */
    void forgetLastEntryWhileRunning(int node, long ledgerId) throws Exception {
        LedgerStore store = storeOf(node);
        List<ByteBuf> earlier = new ArrayList<>();
        for (long entryId = 0; entryId < store.highestIdOfRun(ledgerId); entryId++) {
            earlier.add(store.read(ledgerId, entryId));
        }
        // Wait for the checkpoint, since one that is still under way would record the last entry again after it is
        // deleted.
        await("the last entry is in a checkpoint", () -> store.ends().lastEntryOf(ledgerId) == earlier.size());
        store.delete(ledgerId);
        for (ByteBuf entry : earlier) {
            store.restore(entry).join();
            entry.release();
        }
    }

    LedgerStore storeOf(int node) throws ReflectiveOperationException {
        Object run = FieldUtils.readField(FieldUtils.readField(node(node), "supervisor", true), "run", true);
        return ((LocalBookie) FieldUtils.readField(run, "bookie", true)).store();
    }

    /** Flips one bit in a stopped node's ledgers, at some distance from given bytes, and returns the file. */
    Path flipBit(int node, byte[] landmark, int distance) throws IOException {
        for (Path file : ledgerFiles(node)) {
            byte[] bytes = Files.readAllBytes(file);
            int position = Bytes.indexOf(bytes, landmark);
            if (position >= 0) {
                bytes[position + distance] ^= 1;
                return Files.write(file, bytes);
            }
        }
        throw new AssertionError("No ledger of node " + node + " has these bytes");
    }

    /**
     * Makes every new attempt to open a file fail, until the result is closed. The file can still be deleted, as one that the
     * disk fails to read can.
     */
    AutoCloseable makeUnreadable(Path file) throws IOException {
        Path hidden = Files.move(file, Files.createTempDirectory(root, "hidden").resolve("file"));
        // A link can be replaced in one step. A file that is missing for a moment would be another fault.
        Files.createSymbolicLink(file, Files.createDirectory(hidden.resolveSibling("directory")));
        return () -> {
            if (Files.exists(file)) {
                Files.move(hidden, file, StandardCopyOption.ATOMIC_MOVE);
            }
        };
    }

    /** Creates a directory whose contents cannot be deleted, even by root, since their paths are too long. */
    AutoCloseable makeUndeletable(Path directory) throws IOException {
        String levels = ("x".repeat(250) + "/").repeat(10);
        Path lower = root.resolve("lower");
        Path upper = root.resolve("upper");
        Files.createDirectories(lower.resolve(levels));
        Files.move(lower, Files.createDirectories(upper.resolve(levels)).resolve("lower"));
        Files.move(upper, directory);
        return () -> Files.move(directory.resolve(levels).resolve("lower"), lower);
    }

    /** Writes a ledger and waits until it is closed, since sealing an open ledger would store its last entries a second time. */
    long writeAndClose(int entries) throws Exception {
        Ledgers.Writer writer = Samples.write(node(0), entries);
        writer.close();
        await("the ledger is closed", () -> record(writer.id()).isClosed());
        return writer.id();
    }

    /** Makes the first of three nodes write a ledger whose copies lie on those three, and leaves it open. */
    Ledgers.Writer writeOn(int entries, Integer... holders) {
        BookKeeperLedgers first = node(holders[0]);
        first.avoid(Sets.difference(IntStream.range(0, size).boxed().collect(Collectors.toSet()), Set.of(holders)));
        Ledgers.Writer writer = Samples.write(first, entries);
        first.avoid(Set.of());
        assertThat(holders(writer.id())).containsOnly(holders);
        return writer;
    }

    /** Stores an entry on one node only, as if its writer had died while sending it. */
    void storeOnlyOn(int node, long ledgerId, int index) throws Exception {
        Peers peers = new Peers(config(1), Duration.ofMinutes(10), System::nanoTime);
        long entryId = (long) Entries.FIRST_ENTRY_ID + index;
        try (LedgerClient client = new LedgerClient(peers, catalog)) {
            client.store(node, ledgerId, new Entries.Entry(entryId, 0, Samples.entry(ledgerId, index)), entryId - 1)
                    .join();
        }
    }

    /** Copies a node's disk, for {@link #rollBack}. It begins again if a running node renames or deletes a file meanwhile. */
    void backUp(int node) throws Exception {
        Path backup = root.resolve("backup-" + node);
        await("the disk is copied", () -> {
            DurableFiles.deleteTree(backup);
            try (Stream<Path> paths = Files.walk(dataDir(node))) {
                for (Path path : paths.toList()) {
                    Files.copy(path, backup.resolve(dataDir(node).relativize(path)));
                }
                return true;
            } catch (NoSuchFileException | UncheckedIOException _) {
                return false;
            }
        });
    }

    void rollBack(int node) throws IOException {
        wipe(node);
        Files.move(root.resolve("backup-" + node), dataDir(node));
    }

    /** Lists a node's files, also while it deletes some. */
    List<Path> files(int node) {
        return FileUtils.listFiles(dataDir(node).toFile(), null, true).stream()
                .map(File::toPath)
                .sorted()
                .toList();
    }

    Path fileOf(int node, long ledgerId) {
        return dataDir(node).resolve("ledgers/store-2/" + ledgerId + ".ledger");
    }

    List<Path> ledgerFiles(int node) {
        return files(node).stream()
                .filter(file -> file.toString().endsWith(".ledger"))
                .toList();
    }

    boolean hasStored(int node, byte[] landmark) throws IOException {
        for (Path file : ledgerFiles(node)) {
            if (Bytes.indexOf(Files.readAllBytes(file), landmark) >= 0) {
                return true;
            }
        }
        return false;
    }

    /** Creates a ledger, trying again as the engine does. */
    Ledgers.Writer awaitCreate(int node) throws Exception {
        AtomicReference<Ledgers.Writer> created = new AtomicReference<>();
        await("a ledger can be created", () -> {
            created.set(
                    node(node).create(Samples.OWNER).exceptionally(_ -> null).join());
            return created.get() != null;
        });
        return created.get();
    }

    /** Seals a ledger, trying again as the engine does. */
    Ledgers.Reader awaitSeal(int node, long ledgerId) throws Exception {
        AtomicReference<Ledgers.Reader> sealed = new AtomicReference<>();
        await("the ledger can be sealed", () -> {
            sealed.set(node(node).seal(ledgerId).exceptionally(_ -> null).join());
            return sealed.get() != null;
        });
        return sealed.get();
    }

    /** Waits until a node has raised its generation, which a change of its store leads to. */
    void awaitGenerationAbove(int node, long number) throws Exception {
        await(
                "node " + node + " has a new generation",
                () -> catalog.generationOf(node).join() > number);
    }

    /** Makes a stopped node's store look current, like one that is only a moment old. */
    void hideAge(int node) throws IOException {
        for (Path file : files(node)) {
            if (file.getFileName().toString().startsWith("generation.")) {
                Files.delete(file);
            }
        }
    }

    /** Takes a stopped node's disk away, until the result is closed. What the node writes meanwhile is then gone. */
    AutoCloseable unmount(int node) throws IOException {
        Path volume = Files.move(dataDir(node), root.resolve("volume-" + node));
        return () -> {
            wipe(node);
            Files.move(volume, dataDir(node));
        };
    }

    /** Plays an engine that has caught up, and waits for the check that had given way to it. */
    void awaitComplete() throws Exception {
        nodes.values().forEach(node -> node.setCatchingUp(false));
        await(
                "all copies are in place",
                () -> nodes.values().stream().allMatch(node -> node.copies() == Ledgers.Copies.COMPLETE));
    }

    void startZooKeeper() throws IOException, InterruptedException {
        Path directory = Files.createDirectories(root.resolve("zookeeper"));
        zooKeeper = new ZooKeeperServer(directory.toFile(), directory.toFile(), 200);
        for (NodeAddress voter : config(0).voters()) {
            ServerCnxnFactory listener = ServerCnxnFactory.createFactory(
                    new InetSocketAddress(voter.host(), voter.port(Port.ZOOKEEPER_CLIENT)), 0);
            listener.startup(zooKeeper, listeners.isEmpty());
            listeners.add(listener);
        }
    }

    void stopZooKeeper() throws IOException {
        listeners.forEach(ServerCnxnFactory::shutdown);
        listeners.clear();
        zooKeeper.getZKDatabase().close();
    }

    /** Copies the metadata. Closing the result puts the copy back. */
    AutoCloseable backUpZooKeeper() throws IOException, InterruptedException {
        Path directory = root.resolve("zookeeper");
        Path backup = root.resolve("old-zookeeper");
        stopZooKeeper();
        FileUtils.copyDirectory(directory.toFile(), backup.toFile());
        startZooKeeper();
        return () -> {
            stopZooKeeper();
            DurableFiles.deleteTree(directory);
            Files.move(backup, directory);
            startZooKeeper();
        };
    }

    void expireSessions() {
        List.copyOf(zooKeeper.getZKDatabase().getSessions()).forEach(zooKeeper::expire);
    }

    int znodes() {
        return zooKeeper.getZKDatabase().getNodeCount();
    }

    @Override
    public void close() throws IOException {
        kill(processes.keySet().stream().mapToInt(Integer::intValue).toArray());
        stop(nodes.keySet().stream().mapToInt(Integer::intValue).toArray());
        catalog.close();
        stopZooKeeper();
    }
}
