package dev.windlass.bench.run;

import dev.windlass.client.Login;
import dev.windlass.harness.ListedNode;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Where a cluster's nodes answer, and their process ids and data directories if they run on this machine. */
public record Target(List<URI> urls, List<Long> pids, List<Path> dataDirectories, Login login) {

    /** Reads the folder of {@code windlass cluster}. */
    public static Target read(Path directory) throws IOException {
        List<ListedNode> nodes = ListedNode.readAll(directory);
        return new Target(
                nodes.stream().map(ListedNode::url).toList(),
                nodes.stream().map(ListedNode::pid).toList(),
                nodes.stream().map(ListedNode::data).toList(),
                Login.toLocalCluster(directory));
    }

    /** Returns the resident memory, other than files, of the nodes that this machine shows, which only Linux does. */
    long residentBytes() {
        return pids.stream()
                .mapToLong(pid -> 1024 * procValue(pid, "status", "RssAnon:"))
                .sum();
    }

    /** Returns how much of the page cache the nodes' processes have mapped. The kernel can take that memory back. */
    long mappedBytes() {
        return pids.stream()
                .mapToLong(pid -> 1024 * procValue(pid, "status", "RssFile:"))
                .sum();
    }

    /** Returns how many bytes the nodes' processes have written to files, including those deleted before they reached the disk. */
    long writtenBytes() {
        return pids.stream()
                .mapToLong(pid -> procValue(pid, "io", "write_bytes:"))
                .sum();
    }

    /** Returns the size of one folder in all of their data directories. */
    long diskBytes(String folder) {
        return dataDirectories.stream()
                .mapToLong(directory -> sizeOf(directory.resolve(folder).toFile()))
                .sum();
    }

    /** Returns the processor time that the nodes on this machine have used. */
    public Duration cpuTime() {
        return pids.stream()
                .flatMap(pid -> ProcessHandle.of(pid).stream())
                .map(Target::cpuTime)
                .reduce(Duration.ZERO, Duration::plus);
    }

    static Duration cpuTime(ProcessHandle process) {
        return process.info().totalCpuDuration().orElse(Duration.ZERO);
    }

    /**
     * Returns the size of a file or folder. It uses {@link File}, which treats a file that has just been deleted as empty, where
     * {@code Files.walk} would throw.
     */
    private static long sizeOf(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Stream.of(children).mapToLong(Target::sizeOf).sum();
    }

    private static long procValue(long pid, String file, String name) {
        try (Stream<String> lines = Files.lines(Path.of("/proc", Long.toString(pid), file))) {
            return lines.filter(line -> line.startsWith(name))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException noSuchProcess) {
            return 0;
        }
    }
}
