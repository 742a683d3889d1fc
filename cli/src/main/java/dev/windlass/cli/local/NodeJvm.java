package dev.windlass.cli.local;

import dev.windlass.server.node.JvmSizing;
import dev.windlass.server.node.MemoryBudget;
import dev.windlass.text.Sizes;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The JVM of a node that shares this machine with others. */
final class NodeJvm {
    /**
     * The heap that a node keeps for the passes over a busy window. A heap that shrank below it would be collected
     * far more often.
     */
    private static final long WORKING_HEAP_BYTES = 1 << 30;

    /**
     * The heap that a node gets for each core. With many cores it runs larger passes, and in a small heap all cores would keep
     * waiting while a garbage collection copies their rows.
     */
    private static final long WORKING_HEAP_BYTES_PER_CORE = 256 << 20;

    /**
     * G1 grows a heap whenever its pauses seem long, as they do on shared cores, and then lets garbage fill it. These keep
     * the heap within a fifth of what it holds.
     */
    private static final List<String> TIGHT_HEAP =
            List.of("-XX:GCTimeRatio=1", "-XX:MinHeapFreeRatio=10", "-XX:MaxHeapFreeRatio=20");

    private static final Pattern HEAP_FLAG = Pattern.compile("-Xm[sx].*|-XX:.*Heap(Size|FreeRatio)=.*");

    private final List<String> inherited = ManagementFactory.getRuntimeMXBean().getInputArguments();
    private final JvmSizing sizing = new JvmSizing(inherited);
    private final @Nullable Long memoryBytes;
    private final List<String> nodeOptions;

    NodeJvm() {
        this(null, List.of());
    }

    /** If {@code memoryBytes} is null, the nodes share the machine's memory. */
    NodeJvm(@Nullable Long memoryBytes, List<String> nodeOptions) {
        this.memoryBytes = memoryBytes;
        this.nodeOptions = List.copyOf(nodeOptions);
    }

    /** Returns the budget of each node, or throws an {@link IllegalArgumentException} if that many nodes cannot run here. */
    MemoryBudget checkedBudget(int localNodes) {
        MemoryBudget.requireSmallestFits(MemoryBudget.machineBytes());
        MemoryBudget budget = sizing.budget(memoryBytes, shareOf(localNodes));
        // Heaps that only grow when they must are seldom all full, so they may add up to more than there is.
        return memoryBytes == null && sizing.setsFirstHeap() ? budget.requireHeapFits(shareOf(localNodes)) : budget;
    }

    /**
     * Returns the start of a {@code node} command, with this JVM's flags, and with one node's share of the memory and the
     * cores. The JVM sizes its collector and compiler threads from the latter. Flags that set either already win.
     */
    List<String> command(int localNodes) {
        MemoryBudget budget = sizing.budget(memoryBytes, shareOf(localNodes));
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        int cores = coresOf(localNodes);
        command.addAll(sizing.flags(budget, Math.max(WORKING_HEAP_BYTES, cores * WORKING_HEAP_BYTES_PER_CORE), cores));
        if (inherited.stream().noneMatch(HEAP_FLAG.asMatchPredicate())) {
            command.addAll(TIGHT_HEAP);
        }

        command.addAll(inherited);
        command.addAll(List.of("-cp", classPath(), "dev.windlass.cli.Main"));
        command.addAll(List.of("node", "--memory", Sizes.format(budget.totalBytes())));
        command.addAll(nodeOptions);
        return command;
    }

    /** Returns how many cores each node's loops can use. */
    int loopCores(int localNodes) {
        return MemoryBudget.loopCores(
                coresOf(localNodes),
                sizing.budget(memoryBytes, shareOf(localNodes)).heapBytes());
    }

    private static int coresOf(int localNodes) {
        return Math.ceilDiv(Runtime.getRuntime().availableProcessors(), localNodes);
    }

    private static long shareOf(int localNodes) {
        return MemoryBudget.machineBytes() / localNodes;
    }

    /** Returns the class path with absolute entries, so that the command works from any directory. */
    private static String classPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
