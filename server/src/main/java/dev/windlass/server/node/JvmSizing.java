package dev.windlass.server.node;

import dev.windlass.text.Sizes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Sizes a JVM for a {@link MemoryBudget}, which must be done before it starts.
 *
 * @param ownFlags the operator's JVM flags, which win
 */
public record JvmSizing(List<String> ownFlags) {
    private static final long LARGE_REGIONS_FROM_BYTES = 192 << 20;
    private static final Pattern MAX_HEAP = Pattern.compile("(?:-Xmx|-XX:MaxHeapSize=)(.*)");
    private static final Pattern FIRST_HEAP = Pattern.compile("(?:-Xms|-XX:(?:Initial|Min)HeapSize=)(.*)");

    /**
     * G1's flags for a large heap. They promote objects early, since what outlives one young collection is mostly
     * input, which outlives the next ones too.
     */
    private static final List<String> LARGE_HEAP_GENERATIONS =
            List.of("-XX:InitiatingHeapOccupancyPercent=65", "-XX:MaxTenuringThreshold=1");

    private static final List<String> SMALL_HEAP_GENERATIONS = List.of(
            // Keep a fifth of the heap for young objects. Pauses that wait for a core miss their time goal, and G1
            // would then shrink that part until it collects after every region.
            "-XX:+UnlockExperimentalVMOptions",
            "-XX:G1NewSizePercent=20",
            // Start marking early: it must end before old objects have filled the four fifths that young ones leave.
            "-XX:InitiatingHeapOccupancyPercent=55",
            // Promote objects later: collections come so often that a pass's short-lived rows outlive several.
            "-XX:MaxTenuringThreshold=4",
            "-XX:SurvivorRatio=2");

    /**
     * Prints the flags for the launcher's {@code node} command, whose arguments these are. It prints none for arguments
     * that are wrong, which the node then reports. It does without the parser of commands, which takes ten times as long.
     */
    public static void main(String[] arguments) {
        JvmSizing sizing = new JvmSizing(List.of(
                System.getenv().getOrDefault("WINDLASS_JAVA_OPTS", "").strip().split("\\s+", -1)));
        try {
            Long total = memoryOption(List.of(arguments)).map(Sizes::parse).orElse(null);
            MemoryBudget budget = sizing.budget(total, MemoryBudget.machineBytes());
            int cores = Runtime.getRuntime().availableProcessors();
            System.out.println(String.join(" ", sizing.flags(budget, budget.heapBytes(), cores)));
        } catch (IOException | IllegalArgumentException _) {
            System.out.println();
        }
    }

    /** Returns the budget for a {@code --memory}, or else for the memory that is available to one node. */
    public MemoryBudget budget(@Nullable Long totalBytes, long availableBytes) {
        long usualHeap =
                MemoryBudget.usualHeap(totalBytes != null ? totalBytes : MemoryBudget.usualTotal(availableBytes));
        long heap = own(MAX_HEAP).orElse(Math.max(usualHeap, own(FIRST_HEAP).orElse(0L)));
        return totalBytes != null ? new MemoryBudget(totalBytes, heap) : MemoryBudget.byDefault(availableBytes, heap);
    }

    /** Tells whether the operator has said with how much heap a JVM starts. */
    public boolean setsFirstHeap() {
        return own(FIRST_HEAP).isPresent();
    }

    /** Returns the flags that go before the operator's. */
    public List<String> flags(MemoryBudget budget, long firstHeapBytes, int cores) {
        List<String> flags = new ArrayList<>();
        flags.add("-Xmx" + Sizes.format(budget.heapBytes()));
        // Set the heap's bounds only if the operator has set none, since a JVM does not start if they contradict each
        // other.
        if (own(MAX_HEAP).isEmpty() && !setsFirstHeap()) {
            flags.add("-Xms" + Sizes.format(Math.min(firstHeapBytes, budget.heapBytes())));
        }
        flags.add("-XX:ActiveProcessorCount=" + budget.cores(cores));
        // Use larger regions. An array of over half a region takes whole ones, and a batch is about as large as the
        // default of 1 MiB.
        flags.add("-XX:G1HeapRegionSize=" + (budget.heapBytes() < LARGE_REGIONS_FROM_BYTES ? "2m" : "4m"));
        if (budget.cores(cores) == 1) {
            // With one core, turn off G1's concurrent refinement, whose thread spins while a collection waits for the
            // core.
            flags.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:-G1UseConcRefinement"));
        }
        // Left to itself G1 marks the heap after every few collections, since passes leave much to its old regions.
        // Each marking also makes every compiled method take a slow path at its next call.
        flags.add("-XX:-G1UseAdaptiveIHOP");
        flags.addAll(budget.heapBytes() < LARGE_REGIONS_FROM_BYTES ? SMALL_HEAP_GENERATIONS : LARGE_HEAP_GENERATIONS);
        flags.add("-XX:ReservedCodeCacheSize=" + Sizes.format(budget.codeBytes()));
        flags.addAll(Compiling.flags(budget));
        // Return free native memory to the system. Otherwise malloc keeps all that the compilers have ever used at
        // once.
        flags.add("-XX:TrimNativeHeapInterval=2000");
        // Limit the JDK's cache of direct buffers. It would keep one for each thread, as large as the thread's largest
        // read or write.
        flags.add("-Djdk.nio.maxCachedBufferSize=262144");
        return flags;
    }

    private Optional<Long> own(Pattern flag) {
        return ownFlags.reversed().stream()
                .map(flag::matcher)
                .filter(Matcher::matches)
                .findFirst()
                .map(matcher -> Sizes.parse(matcher.group(1)));
    }

    private static Optional<String> memoryOption(List<String> arguments) throws IOException {
        Optional<String> given = option(arguments, "--memory");
        Optional<String> file = option(arguments, "--config");
        if (given.isPresent() || file.isEmpty()) {
            return given;
        }
        return Optional.ofNullable(ConfigFile.load(Path.of(file.get())).get("memory"))
                .map(List::getLast);
    }

    private static Optional<String> option(List<String> arguments, String name) {
        int index = arguments.indexOf(name);
        return index >= 0
                ? arguments.stream().skip(index + 1L).findFirst()
                : arguments.stream()
                        .filter(argument -> argument.startsWith(name + "="))
                        .map(argument -> argument.substring(name.length() + 1))
                        .findFirst();
    }
}
