package dev.windlass.bench.run;

import dev.windlass.client.Login;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Where a cluster's nodes answer, and their process ids if they run on this machine. */
public record Target(List<URI> urls, List<Long> pids, Login login) {
    static final String CLUSTER_FILE = "cluster.json";

    /** Reads the folder of {@code windlass cluster}. */
    public static Target read(Path directory) throws IOException {
        JsonNode nodes = listedNodes(directory);
        return new Target(
                nodes.valueStream()
                        .map(node -> URI.create(node.required("url").asString()))
                        .toList(),
                nodes.valueStream().map(node -> node.required("pid").asLong()).toList(),
                Login.toLocalCluster(directory));
    }

    static JsonNode listedNodes(Path directory) throws IOException {
        return JsonMapper.shared()
                .readTree(Files.readString(directory.resolve(CLUSTER_FILE)))
                .required("nodes");
    }

    /** Returns the resident memory, other than files, of the nodes that this machine shows, which only Linux does. */
    long residentBytes() {
        return pids.stream().mapToLong(pid -> statusBytes(pid, "RssAnon:")).sum();
    }

    /** Returns how much of the page cache the same nodes have mapped, which the kernel can take back. */
    long mappedBytes() {
        return pids.stream().mapToLong(pid -> statusBytes(pid, "RssFile:")).sum();
    }

    /** Returns the processor time that the nodes on this machine have used. */
    Duration cpuTime() {
        return pids.stream()
                .flatMap(pid -> ProcessHandle.of(pid).stream())
                .map(Target::cpuTime)
                .reduce(Duration.ZERO, Duration::plus);
    }

    static Duration cpuTime(ProcessHandle process) {
        return process.info().totalCpuDuration().orElse(Duration.ZERO);
    }

    private static long statusBytes(long pid, String name) {
        try (Stream<String> lines = Files.lines(Path.of("/proc", Long.toString(pid), "status"))) {
            return lines.filter(line -> line.startsWith(name))
                    .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException noSuchProcess) {
            return 0;
        }
    }
}
