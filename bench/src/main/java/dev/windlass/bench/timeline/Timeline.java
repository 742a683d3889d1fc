package dev.windlass.bench.timeline;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/** Prints, for a range of windows on the wall clock, when the nodes reached each step, what they spent their time on, and who was last. */
public final class Timeline {
    private static final int NAMED_STRAGGLERS = 5;

    private record Step(String name, BiFunction<NodeTrace, Long, Optional<Long>> time) {
        static Step knowing(String name, String state) {
            return new Step(name, (node, window) -> node.timeOf(window, state));
        }

        static Step ofLastPass(String name, ToLongFunction<Pass> time) {
            return new Step(name, (node, window) -> node.lastPassOf(window).map(time::applyAsLong));
        }
    }

    private static final List<Step> STEPS = List.of(
            Step.knowing("heard of the close", "closed"),
            Step.knowing("logged all input", "sealed"),
            Step.ofLastPass("began the last pass", Pass::start),
            Step.ofLastPass("passed its last barrier", Pass::loopEnd),
            Step.ofLastPass("finished it", Pass::finishEnd),
            Step.ofLastPass("synced its changes", Pass::end),
            Step.knowing("heard it is published", "published"));

    private final List<NodeTrace> nodes;
    private final long windowMillis;
    private final long firstWindow;
    private final long lastWindow;
    private final List<SharedPass> passes;
    private final Map<NodeTrace, Long> clockLeads = new HashMap<>();

    /** Nodes that ran no pass over these windows are left out. */
    public Timeline(List<NodeTrace> traces, long windowMillis, long firstWindow, long lastWindow) {
        this.windowMillis = windowMillis;
        this.firstWindow = firstWindow;
        this.lastWindow = lastWindow;
        this.passes = SharedPass.allOf(traces).stream()
                .filter(pass -> pass.anyPart().name().lastWindow() >= firstWindow
                        && pass.anyPart().name().lastWindow() <= lastWindow)
                .toList();
        this.nodes = traces.stream()
                .filter(node -> passes.stream().anyMatch(pass -> pass.parts().containsKey(node)))
                .toList();
        if (nodes.isEmpty()) {
            throw new IllegalArgumentException("the logs have no pass over windows " + firstWindow + " to " + lastWindow
                    + ". Were the nodes started with their trace on?");
        }
        nodes.forEach(node -> clockLeads.put(node, clockLeadOf(node)));
    }

    public void print(PrintWriter out) {
        out.printf(
                Locale.ROOT,
                "%d windows, %d nodes, %d passes, %d supersteps%n",
                lastWindow - firstWindow + 1,
                nodes.size(),
                passes.size(),
                passes.stream()
                        .mapToLong(pass -> pass.anyPart().supersteps().size())
                        .sum());
        printSteps(out);
        printActivities(out);
        printStragglers(out);
    }

    /**
     * Estimates how far a node's clock is ahead of the median node's. All nodes pass a barrier at nearly the same moment, so a
     * steady difference there is that of their clocks.
     */
    private long clockLeadOf(NodeTrace node) {
        return Ranks.percentile(
                passes.stream()
                        .flatMapToLong(pass -> Optional.ofNullable(pass.parts().get(node)).stream()
                                .mapToLong(part -> part.loopEnd() - pass.medianLoopEnd())),
                50);
    }

    private void printSteps(PrintWriter out) {
        out.printf("%nms after the window's end, in the median window (and the worst)%n");
        out.printf(Locale.ROOT, "%-26s%18s%18s%18s%n", "", "half of the nodes", "90%", "the last");
        for (Step step : STEPS) {
            List<long[]> windows = LongStream.rangeClosed(firstWindow, lastWindow)
                    .mapToObj(window -> delaysOf(step, window))
                    .filter(delays -> delays.length > 0)
                    .toList();
            if (!windows.isEmpty()) {
                out.printf(
                        Locale.ROOT,
                        "%-26s%18s%18s%18s%n",
                        step.name(),
                        cellOf(windows, 50),
                        cellOf(windows, 90),
                        cellOf(windows, 100));
            }
        }
    }

    private long[] delaysOf(Step step, long window) {
        return nodes.stream()
                .flatMap(node ->
                        step.time().apply(node, window).map(time -> time - clockLeads.getOrDefault(node, 0L)).stream())
                .mapToLong(time -> time - (window + 1) * windowMillis)
                .toArray();
    }

    private static String cellOf(List<long[]> windows, int percentOfNodes) {
        long[] delays = windows.stream()
                .mapToLong(each -> Ranks.percentile(LongStream.of(each), percentOfNodes))
                .toArray();
        return Ranks.percentile(LongStream.of(delays), 50) + " (" + Ranks.percentile(LongStream.of(delays), 100) + ")";
    }

    private void printActivities(PrintWriter out) {
        Map<String, Long> millis = new LinkedHashMap<>();
        for (SharedPass pass : passes) {
            pass.parts().values().forEach(part -> addActivities(pass, part, millis));
        }
        long all = millis.values().stream().mapToLong(Long::longValue).sum();
        double nodeWindows = (double) nodes.size() * (lastWindow - firstWindow + 1);
        out.printf(Locale.ROOT, "%nms in passes, for each node and window: %.0f%n", all / nodeWindows);
        millis.forEach((activity, sum) -> out.printf(
                Locale.ROOT, "%-34s%8.0f%6.0f%%%n", activity, sum / nodeWindows, 100.0 * sum / Math.max(1, all)));
    }

    private static void addActivities(SharedPass pass, Pass part, Map<String, Long> millis) {
        millis.merge("taking input", part.chores().input(), Long::sum);
        for (int index = 0; index < part.supersteps().size(); index++) {
            Pass.Superstep superstep = part.supersteps().get(index);
            long transit = pass.transitAt(index);
            millis.merge("computing supersteps", superstep.computing(), Long::sum);
            millis.merge("waiting for the last node", superstep.waiting() - transit, Long::sum);
            millis.merge("messages under way", transit, Long::sum);
        }
        millis.merge("finishing", part.chores().finish(), Long::sum);
        millis.merge("encoding changes", part.chores().encoding(), Long::sum);
        millis.merge("waiting for the disks", part.chores().sync(), Long::sum);
        millis.merge("waiting for the standbys", part.chores().standbys(), Long::sum);
    }

    private void printStragglers(PrintWriter out) {
        Map<NodeTrace, Long> tails = new LinkedHashMap<>();
        for (SharedPass pass : passes) {
            for (int index = 0; index < pass.anyPart().supersteps().size(); index++) {
                tails.merge(pass.lastAt(index), pass.tailAt(index), Long::sum);
            }
        }
        long all = tails.values().stream().mapToLong(Long::longValue).sum();
        List<Map.Entry<NodeTrace, Long>> worstFirst = new ArrayList<>(tails.entrySet());
        worstFirst.sort(Map.Entry.<NodeTrace, Long>comparingByValue().reversed());
        out.printf("%nlast at the barriers, by its share of the median node's wait for the last%n");
        worstFirst.stream()
                .limit(NAMED_STRAGGLERS)
                .forEach(tail -> out.printf(
                        Locale.ROOT,
                        "%5.0f%%  %s%n",
                        100.0 * tail.getValue() / Math.max(1, all),
                        tail.getKey().name()));
    }
}
