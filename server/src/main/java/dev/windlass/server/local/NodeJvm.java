package dev.windlass.server.local;

import com.sun.management.OperatingSystemMXBean;
import dev.windlass.server.Main;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The JVM of a node that shares this machine with others. */
final class NodeJvm {
    /** The rest is for what the JVMs need beside their heaps, and for the page cache. */
    private static final double HEAP_SHARE = 0.6;

    private static final long MIN_HEAP_MIB = 256;

    /** Room for the passes over a busy window. A heap that shrank below it would be collected far more often. */
    private static final long WORKING_HEAP_MIB = 1_024;

    /**
     * G1 grows a heap whenever its pauses seem long, as they do on shared cores, and then lets garbage fill it. These keep
     * the heap within a fifth of what it holds.
     */
    private static final List<String> TIGHT_HEAP =
            List.of("-XX:GCTimeRatio=1", "-XX:MinHeapFreeRatio=10", "-XX:MaxHeapFreeRatio=20");

    /** Every node compiles the same code on the same cores, so only what is really hot is worth optimising. */
    private static final List<String> LATE_OPTIMISING = List.of(
            "-XX:Tier4InvocationThreshold=60000",
            "-XX:Tier4MinInvocationThreshold=6000",
            "-XX:Tier4CompileThreshold=60000");

    private static final Pattern HEAP_FLAG = Pattern.compile("-Xm[sx].*|-XX:.*Heap(Size|FreeRatio)=.*");

    private NodeJvm() {}

    /**
     * Returns a command that runs {@link Main} with this JVM's flags, and with one node's share of the memory and the
     * cores. The JVM sizes its collector and compiler threads from the latter. Flags that set either already win.
     */
    static List<String> command(int localNodes) {
        long memoryMib =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        List<String> inherited = ManagementFactory.getRuntimeMXBean().getInputArguments();
        long heapMib = Math.max(MIN_HEAP_MIB, (long) (memoryMib * HEAP_SHARE / localNodes));
        command.add("-Xmx" + heapMib + "m");
        // A JVM does not start if its bounds contradict each other, so whoever sets one is left to set them all.
        if (inherited.stream().noneMatch(HEAP_FLAG.asMatchPredicate())) {
            command.add("-Xms" + Math.min(WORKING_HEAP_MIB, heapMib / 4) + "m");
            command.addAll(TIGHT_HEAP);
        }
        command.addAll(LATE_OPTIMISING);
        command.add(
                "-XX:ActiveProcessorCount=" + Math.ceilDiv(Runtime.getRuntime().availableProcessors(), localNodes));
        command.addAll(inherited);
        command.addAll(List.of("-cp", classPath(), Main.class.getName()));
        return command;
    }

    /** Absolute, so that the command works from any directory. */
    private static String classPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
