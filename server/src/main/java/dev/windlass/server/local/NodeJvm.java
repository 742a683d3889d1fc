package dev.windlass.server.local;

import com.sun.management.OperatingSystemMXBean;
import dev.windlass.server.Main;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** The JVM of a node that shares this machine with others. */
final class NodeJvm {
    /** The rest is for what the JVMs need beside their heaps, and for the page cache. */
    private static final double HEAP_SHARE = 0.6;

    private static final long MIN_HEAP_MIB = 256;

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
        command.add("-Xmx" + Math.max(MIN_HEAP_MIB, (long) (memoryMib * HEAP_SHARE / localNodes)) + "m");
        command.add(
                "-XX:ActiveProcessorCount=" + Math.ceilDiv(Runtime.getRuntime().availableProcessors(), localNodes));
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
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
