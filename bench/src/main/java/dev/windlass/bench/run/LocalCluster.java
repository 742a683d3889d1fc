package dev.windlass.bench.run;

import dev.windlass.bench.fault.NodeProcesses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A cluster started with {@code windlass cluster} in a new folder. Closing it, or ending the JVM, removes both. */
public final class LocalCluster implements AutoCloseable {
    private static final int PORTS_PER_NODE = 10;
    // Below the ports that systems hand out to outgoing connections.
    private static final int LOWEST_PORT = 10_000;
    private static final int HIGHEST_PORT = 20_000;

    private final Path directory;
    private final Process process;

    /** Starts the cluster in a new folder inside {@code parent}, on ports from {@code port}, or on free ones if 0. */
    public LocalCluster(String launcher, Path parent, int nodes, int port, List<String> options) throws IOException {
        directory = Files.createTempDirectory(Files.createDirectories(parent), "windlass-bench-");
        List<String> command = new ArrayList<>(List.of(launcher, "cluster", "--data", directory.toString()));
        command.addAll(List.of("--nodes", Integer.toString(nodes)));
        command.addAll(List.of("--port", Integer.toString(port == 0 ? freePorts(PORTS_PER_NODE * nodes + 1) : port)));
        command.addAll(options);
        process = new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    public Target awaitStart() throws IOException, InterruptedException {
        while (!Files.exists(directory.resolve(Target.CLUSTER_FILE))) {
            if (process.waitFor(50, TimeUnit.MILLISECONDS)) {
                throw new IOException("'windlass cluster' ended with status " + process.exitValue());
            }
        }
        return Target.read(directory);
    }

    /** Returns the nodes of a cluster that has started. */
    public NodeProcesses processes() throws IOException {
        return new NodeProcesses(Target.listedNodes(directory));
    }

    @Override
    public synchronized void close() {
        process.destroy();
        process.onExit().join();
        if (Files.exists(directory)) {
            try (Stream<Path> files = Files.walk(directory)) {
                for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(file);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private static int freePorts(int count) throws IOException {
        int first = ThreadLocalRandom.current().nextInt(LOWEST_PORT, (LOWEST_PORT + HIGHEST_PORT) / 2);
        for (int port = first; port < HIGHEST_PORT; port++) {
            try {
                new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
            } catch (IOException taken) {
                first = port + 1;
            }
            if (port + 1 - first == count) {
                return first;
            }
        }
        throw new IOException("found no " + count + " free ports in a row: give --port");
    }
}
