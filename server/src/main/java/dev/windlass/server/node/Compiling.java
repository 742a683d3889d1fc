package dev.windlass.server.node;

import java.util.List;
import java.util.stream.Stream;

/**
 * The flags that tell a node's JVM how soon to compile a method. Most of a node's code runs only once for each request, message or
 * pass, and until it is optimised it takes more time than the loops over links. The figures are in
 * journal/decisions/ingest/lukewarm-code.md.
 */
final class Compiling {
    /** Compiles a method after 30 calls, and optimises it after 6,000. That makes a start a little slower, and the work after it faster. */
    private static final List<String> SOON = List.of(
            "-XX:Tier3InvocationThreshold=30",
            "-XX:Tier3MinInvocationThreshold=10",
            "-XX:Tier3BackEdgeThreshold=5000",
            "-XX:Tier4InvocationThreshold=6000",
            // Makes the interpreter check those thresholds every 32 calls (2^5).
            "-XX:Tier0InvokeNotifyFreqLog=5");

    /** Higher thresholds, for a node that has too little memory for all the code that {@link #SOON} would compile. */
    private static final List<String> LATE = List.of(
            "-XX:Tier3InvocationThreshold=250",
            "-XX:Tier3MinInvocationThreshold=125",
            "-XX:Tier3BackEdgeThreshold=60000",
            "-XX:Tier4InvocationThreshold=60000");

    private static final long LEAST_CODE_BYTES_FOR_SOON = 64 << 20;

    /**
     * JVM options with which a method that loops over a batch is optimised as a whole after a few calls, and not first once for each
     * of its loops.
     */
    private static final List<String> WHOLE_METHODS = List.of(
            "-XX:Tier4MinInvocationThreshold=10",
            "-XX:Tier4CompileThreshold=100000",
            "-XX:Tier4BackEdgeThreshold=2000000");

    /** Halves the time that optimising takes, and loops run as fast. See journal/decisions/loop/compiling-less.md. */
    private static final List<String> LESS_INLINING = List.of("-XX:FreqInlineSize=100", "-XX:InlineSmallCode=1000");

    private Compiling() {}

    static List<String> flags(MemoryBudget budget) {
        List<String> thresholds = budget.codeBytes() >= LEAST_CODE_BYTES_FOR_SOON ? SOON : LATE;
        return Stream.of(WHOLE_METHODS, LESS_INLINING, thresholds)
                .flatMap(List::stream)
                .toList();
    }
}
