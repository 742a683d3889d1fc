package dev.windlass.cli;

import static dev.windlass.fixtures.Caller.BINARY;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.TableSpec;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.RunningCluster;
import dev.windlass.server.jobs.JobSpec;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever happens to the files under {@code copies/}, every kept window stays exact. */
class HarmedCopiesIT {
    private static final int NODES = 3;
    private static final int ACCOUNTS = 400_000;
    private static final int LINKS_PER_WINDOW = 25_000;
    private static final long WINDOW_MILLIS = 60_000;

    private enum Harm {
        FLIPPED,
        TORN,
        STALE,
        MISSING
    }

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Integer, Integer> parents = new HashMap<>();
    private final List<Map<Integer, Integer>> labelsByWindow = new ArrayList<>();

    @Test
    void everyKeptWindowIsExactAfterEachKindOfHarm(@TempDir Path directory) throws IOException {
        RunningCluster stopped;
        try (RunningCluster cluster =
                RunningCluster.create(directory, NODES, "--clock", "manual", "--partitions", "3")) {
            // A partition gets its first image once its journal has passed 1 MiB, and these windows write it about two.
            for (int window = 0; window < 6; window++) {
                publishWindow(cluster);
            }
            RunningCluster.await("images and spilled pages", () -> has(directory, "image") && has(directory, "part-"));
            stopped = cluster;
        }
        Map<Path, byte[]> earlier = new HashMap<>();
        for (Path file : copies(directory)) {
            earlier.put(file, Files.readAllBytes(file));
        }
        for (Harm harm : Harm.values()) {
            assertThat(copies(directory)).isNotEmpty();
            for (Path file : copies(directory)) {
                harm(file, harm, earlier);
            }
            try (RunningCluster cluster = stopped.resume()) {
                publishWindow(cluster);
                for (int window = 0; window < labelsByWindow.size(); window++) {
                    assertThat(labels(cluster, window).equals(labelsByWindow.get(window)))
                            .as("window %d is exact with %s files", window, harm)
                            .isTrue();
                }
                RunningCluster.await("new images", () -> has(directory, "image"));
            }
        }
    }

    @Test
    void exportsStayExactWhileTheFilesOfRunningNodesAreHarmed(@TempDir Path directory) throws IOException {
        try (RunningCluster cluster =
                RunningCluster.create(directory, NODES, "--clock", "manual", "--partitions", "3")) {
            for (int window = 0; window < 4; window++) {
                publishWindow(cluster);
            }
            for (boolean cutShort : List.of(false, true)) {
                RunningCluster.await("spilled pages", () -> has(directory, fileOfAccounts()));
                assertThat(labels(cluster, 0).equals(labelsByWindow.get(0))).isTrue();
                for (Path file : copies(directory)) {
                    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                        if (cutShort) {
                            channel.truncate(0);
                        } else {
                            channel.write(ByteBuffer.allocate((int) channel.size()), 0);
                        }
                    } catch (NoSuchFileException _) {
                        // The file's node has just deleted it.
                    }
                }
                for (int window = 0; window < labelsByWindow.size(); window++) {
                    assertThat(labels(cluster, window).equals(labelsByWindow.get(window)))
                            .as("window %d is exact", window)
                            .isTrue();
                }
            }
        }
    }

    private void harm(Path file, Harm harm, Map<Path, byte[]> earlier) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        if (harm == Harm.MISSING || bytes.length == 0) {
            Files.delete(file);
        } else if (harm == Harm.STALE) {
            Files.write(file, earlier.getOrDefault(file, bytes));
        } else if (harm == Harm.TORN) {
            Files.write(file, Arrays.copyOf(bytes, random.nextInt(bytes.length)));
        } else {
            bytes[random.nextInt(bytes.length)] ^= 1;
            Files.write(file, bytes);
        }
    }

    private void publishWindow(RunningCluster cluster) {
        int window = labelsByWindow.size();
        long[] triples = new long[3 * LINKS_PER_WINDOW];
        for (int at = 0; at < triples.length; at += 3) {
            // Ids of one length are in the same order as numbers and as texts.
            int from = ACCOUNTS + random.nextInt(ACCOUNTS);
            int to = ACCOUNTS + random.nextInt(ACCOUNTS);
            triples[at] = from;
            triples[at + 1] = to;
            triples[at + 2] = window * WINDOW_MILLIS;
            parents.put(Math.max(root(from), root(to)), Math.min(root(from), root(to)));
        }
        cluster.ask(0, node -> node.links("batch-" + window, BINARY, Caller.binary(triples)))
                .text();
        cluster.publish(window);
        labelsByWindow.add(List.copyOf(parents.keySet()).stream().collect(toMap(account -> account, this::root)));
    }

    private int root(int account) {
        int root = account;
        while (parents.computeIfAbsent(root, self -> self) != root) {
            root = parents.get(root);
        }
        parents.put(account, root);
        return root;
    }

    private static Map<Integer, Integer> labels(RunningCluster cluster, int window) {
        return cluster.get(window % NODES, "/v1/labels?window=" + window).rowsUnder("account,label").stream()
                .map(row -> row.split(",", 2))
                .collect(toMap(row -> Integer.valueOf(row[0]), row -> Integer.valueOf(row[1])));
    }

    /**
     * Returns the file name of the table of accounts. A table's files are named after its position among all tables, and those that
     * allow removal come last.
     */
    private static String fileOfAccounts() {
        List<String> tables = JobSpec.usual().load().declared(TableSpec.class).stream()
                .sorted(Comparator.comparing(TableSpec::allowsRemoval))
                .map(TableSpec::name)
                .toList();
        return "part-" + tables.indexOf(Forest.ACCOUNTS.name()) + ".";
    }

    private static boolean has(Path directory, String prefix) {
        return copies(directory).stream()
                .anyMatch(file -> file.getFileName().toString().startsWith(prefix));
    }

    /** Uses {@link File}, to which a folder that has just gone is empty. */
    private static List<Path> copies(Path directory) {
        File[] children = directory.toFile().listFiles();
        if (children == null) {
            return directory.toString().contains("/copies/") ? List.of(directory) : List.of();
        }
        return Arrays.stream(children)
                .sorted()
                .flatMap(child -> copies(child.toPath()).stream())
                .toList();
    }
}
