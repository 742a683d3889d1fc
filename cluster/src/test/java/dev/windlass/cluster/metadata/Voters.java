package dev.windlass.cluster.metadata;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.windlass.cluster.Electorate;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.ports.FreePorts;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.stream.IntStream;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.util.ZxidUtils;

/** Real voters on loopback, in this process or in their own, and the faults that tests give them. */
final class Voters implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final Map<Integer, Embedded> embedded = new HashMap<>();
    private final Map<Integer, Process> processes = new HashMap<>();
    private final List<ZooKeeperMetadata> clients = new ArrayList<>();
    private final List<Session> sessions = new ArrayList<>();
    private final Path root;
    private final int size;
    private final int firstPort;

    Voters(Path root, int size) {
        this.root = root;
        this.size = size;
        this.firstPort = FreePorts.forNodes(size);
    }

    /** Runs one voter until its parent has gone. */
    public static void main(String[] args) throws Exception {
        int[] numbers =
                IntStream.range(0, 3).map(i -> Integer.parseInt(args[i])).toArray();
        try (var _ = Voter.start(NodeConfig.onLoopback(numbers[0], numbers[1], numbers[2], Path.of(args[3])))) {
            System.in.readAllBytes();
        }
    }

    NodeConfig config(int voter) {
        return NodeConfig.onLoopback(voter, size, firstPort, root.resolve("node-" + voter));
    }

    Path disk(int voter) {
        return config(voter).dataDir().resolve("metadata");
    }

    /** Returns where a voter that has its own process logs. */
    Path log(int voter) {
        return root.resolve("node-" + voter + ".log");
    }

    int[] all() {
        return IntStream.range(0, size).toArray();
    }

    /** Returns a client that prefers this voter. */
    Metadata client(int voter) {
        clients.add(new ZooKeeperMetadata(config(voter)));
        return clients.getLast();
    }

    /** Returns a session with this voter and no other. */
    ZooKeeper session(int voter) throws Exception {
        await("a session with voter " + voter, () -> {
            sessions.add(new Session(voter, config(voter).self(), config(voter).identity()));
            return sessions.getLast().opened().get();
        });
        return sessions.getLast().client();
    }

    /** Starts voters in this process, without waiting for them to pass the gate. */
    void start(int... voters) {
        for (int voter : voters) {
            embed(voter, () -> Voter.start(config(voter)));
        }
    }

    void start(NodeConfig[] configs) {
        for (NodeConfig config : configs) {
            embed(config.id(), () -> Voter.start(config));
        }
    }

    /** Starts voters on whatever their disks hold, as ZooKeeper alone would. */
    void startWithoutGate(int... voters) {
        for (int voter : voters) {
            startWithoutGate(voter, config(voter).known().list().electorate());
        }
    }

    /** The same for one voter, which looks for the others at those addresses. */
    void startWithoutGate(int voter, Electorate electorate) {
        ZooKeeperSettings.applyToProcess();
        embed(voter, () -> {
            History history = new History(disk(voter));
            history.restart(history.load(), history.promisedEpoch());
            EmbeddedServer server = EmbeddedServer.start(config(voter), electorate, history);
            return server::shutdown;
        });
    }

    void startProcesses(int... voters) throws IOException {
        for (int voter : voters) {
            List<String> command = new ArrayList<>();
            command.add(ProcessHandle.current().info().command().orElseThrow());
            command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
            command.addAll(List.of("-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
            command.addAll(List.of("-cp", System.getProperty("java.class.path"), Voters.class.getName()));
            command.addAll(List.of(
                    "" + voter, "" + size, "" + firstPort, "" + config(voter).dataDir()));
            processes.put(
                    voter,
                    new ProcessBuilder(command)
                            .redirectErrorStream(true)
                            .redirectOutput(
                                    ProcessBuilder.Redirect.appendTo(log(voter).toFile()))
                            .start());
        }
    }

    boolean passedGate(int voter) {
        return embedded.get(voter).running.isDone();
    }

    /** Returns the tree of a voter in this process. */
    DataTree tree(int voter) throws Exception {
        return server(voter).getActiveServer().getZKDatabase().getDataTree();
    }

    EmbeddedServer server(int voter) throws Exception {
        return Objects.requireNonNull(((Voter) embedded.get(voter).running.get()).server());
    }

    /** Has the writes of a voter in this process hang, until the calling thread closes the result. */
    AutoCloseable hangDisk(int voter) throws Exception {
        HistoryWriter writer = server(voter).writer();
        Lock everyWrite = ((ReadWriteLock) FieldUtils.readDeclaredField(writer, "open", true)).writeLock();
        everyWrite.lock();
        return everyWrite::unlock;
    }

    long pid(int voter) {
        return processes.get(voter).pid();
    }

    /** Kills those that have their own process. Stopping the others writes nothing either. */
    void stop(int... voters) throws Exception {
        for (int voter : voters) {
            if (processes.containsKey(voter)) {
                processes.remove(voter).destroyForcibly().waitFor();
            } else if (embedded.containsKey(voter)) {
                embedded.remove(voter).stop();
            }
        }
    }

    void signal(int voter, String signal) throws Exception {
        run("sh", "-c", "kill -" + signal + " " + pid(voter));
    }

    /** Returns "leader" or "follower", or an empty string for a voter that is no part of a working quorum. */
    String role(int voter) {
        return statistic(voter, "Mode: ");
    }

    /** Returns the number of the leader's election, once there is a leader. */
    long epoch() throws Exception {
        String[] position = {""};
        await("the leader's position", () -> {
            position[0] = statistic(leader(), "Zxid: ");
            return !position[0].isEmpty();
        });
        return ZxidUtils.getEpochFromZxid(Long.decode(position[0]));
    }

    private String statistic(int voter, String label) {
        try (Socket socket = new Socket()) {
            socket.connect(config(voter).listenAddress(Port.ZOOKEEPER_CLIENT), 1_000);
            socket.setSoTimeout(1_000);
            socket.getOutputStream().write("srvr".getBytes(US_ASCII));
            return new String(socket.getInputStream().readAllBytes(), US_ASCII)
                    .lines()
                    .filter(line -> line.startsWith(label))
                    .map(line -> line.substring(label.length()))
                    .findAny()
                    .orElse("");
        } catch (IOException _) {
            return "";
        }
    }

    int leader() throws Exception {
        int[] leader = {0};
        await("a leader", () -> {
            leader[0] = (leader[0] + 1) % size;
            return role(leader[0]).equals("leader");
        });
        return leader[0];
    }

    void awaitServing(int... voters) throws Exception {
        for (int voter : voters) {
            await("voter " + voter + " to serve", () -> {
                if (embedded.containsKey(voter) && passedGate(voter)) {
                    // Throws whatever kept it from starting.
                    embedded.get(voter).running.get();
                }
                return !role(voter).isEmpty();
            });
        }
    }

    static void await(String what, Callable<Boolean> condition) throws Exception {
        long start = System.nanoTime();
        while (!condition.call()) {
            if (System.nanoTime() - start > PATIENCE.toNanos()) {
                throw new AssertionError("Gave up waiting for " + what);
            }
            Thread.sleep(20);
        }
    }

    static void run(String... command) throws Exception {
        if (new ProcessBuilder(command).start().waitFor() != 0) {
            throw new AssertionError("Failed: " + String.join(" ", command));
        }
    }

    @Override
    public void close() {
        clients.forEach(ZooKeeperMetadata::close);
        sessions.forEach(Session::close);
        try {
            stop(all());
        } catch (Exception e) {
            throw new AssertionError(e);
        }
    }

    private void embed(int voter, Callable<AutoCloseable> start) {
        FutureTask<AutoCloseable> running = new FutureTask<>(start);
        embedded.put(voter, new Embedded(running, Thread.ofPlatform().daemon().start(running)));
    }

    private record Embedded(FutureTask<AutoCloseable> running, Thread starter) {
        void stop() throws Exception {
            starter.interrupt();
            starter.join();
            if (running.state() == FutureTask.State.SUCCESS) {
                running.get().close();
            }
        }
    }
}
