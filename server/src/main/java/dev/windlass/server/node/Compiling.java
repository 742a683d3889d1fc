package dev.windlass.server.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;

/**
 * When a node's JVM compiles its code. Most of that runs once for a request, a message or a pass, and takes more time than the loops over
 * links until it is optimised. But thresholds that are low enough for it make a start a third dearer. So they fall only once the node serves
 * and has work. The figures are in journal/decisions/ingest/lukewarm-code.md.
 */
final class Compiling {
    private record Threshold(String flag, long atStart, long atWork) {}

    private static final List<Threshold> THRESHOLDS = List.of(
            new Threshold("Tier3InvocationThreshold", 250, 30),
            new Threshold("Tier3MinInvocationThreshold", 125, 10),
            new Threshold("Tier3BackEdgeThreshold", 60_000, 5_000),
            new Threshold("Tier4InvocationThreshold", 60_000, 6_000));

    /** The interpreter looks at a threshold after every 32 calls. */
    private static final String FREQUENT_LOOKS = "-XX:Tier0InvokeNotifyFreqLog=5";

    /** A method that loops over a batch is optimised whole after a few calls, and not first for each of its loops. */
    private static final List<String> WHOLE_METHODS = List.of(
            "-XX:Tier4MinInvocationThreshold=10",
            "-XX:Tier4CompileThreshold=100000",
            "-XX:Tier4BackEdgeThreshold=2000000");

    /** Halves the time that optimising takes, and loops run as fast. See journal/decisions/loop/compiling-less.md. */
    private static final List<String> LESS_INLINING = List.of("-XX:FreqInlineSize=100", "-XX:InlineSmallCode=1000");

    /** A loaded node uses this much processor time within seconds, and an idle one in a minute or two. */
    private static final Duration SIGN_OF_WORK = Duration.ofSeconds(2);

    /** A smaller node has no room for the further code, and keeps the thresholds of its start. */
    private static final long LEAST_CODE_BYTES = 64 << 20;

    private static final Duration POLL = Duration.ofMillis(500);

    private Compiling() {}

    static List<String> flags(MemoryBudget budget) {
        List<String> flags = new ArrayList<>(WHOLE_METHODS);
        flags.addAll(LESS_INLINING);
        if (budget.codeBytes() >= LEAST_CODE_BYTES) {
            flags.add(FREQUENT_LOOKS);
        }
        for (Threshold threshold : THRESHOLDS) {
            flags.add("-XX:" + threshold.flag() + "=" + threshold.atStart());
        }
        return flags;
    }

    static void hastenOnceAtWork(MemoryBudget budget, BooleanSupplier isServing) {
        if (budget.codeBytes() < LEAST_CODE_BYTES) {
            return;
        }
        Thread.ofPlatform().name("compiling").daemon().start(() -> {
            try {
                awaitWork(isServing);
                hasten();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }

    private static void awaitWork(BooleanSupplier isServing) throws InterruptedException {
        while (!isServing.getAsBoolean()) {
            Thread.sleep(POLL);
        }
        Duration enough = processorTime().plus(SIGN_OF_WORK);
        while (processorTime().compareTo(enough) < 0) {
            Thread.sleep(POLL);
        }
    }

    /** A threshold that the operator has set stays. */
    private static void hasten() {
        try {
            JvmFlags flags = new JvmFlags();
            THRESHOLDS.forEach(threshold -> flags.replace(threshold.flag(), threshold.atStart(), threshold.atWork()));
        } catch (RuntimeException e) {
            LoggerFactory.getLogger(Compiling.class)
                    .info("This JVM will take some minutes longer to reach its full speed: {}", e.toString());
        }
    }

    private static Duration processorTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    }
}
